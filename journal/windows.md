# Window state

## Problem

Every node keeps exact 5-minute totals for 40M cards and 2M merchants: 150M to 600M live entries, in keys of one to 15M
events that arrive out of order. The goals were 120 ns per add, 3.5 GB at 250,000 events/s, 10 GB at 1,000,000/s, no call
over 0.5 ms, and a hot key at no more than twice the cost of an ordinary one.

**The time goal is missed by a factor of two (four with totals), and the 3.5 GB goal by 5%.**

## Method

All figures are from one thread of a shared 32-vCPU EPYC guest (load average 2 to 58), Temurin 25, ZGC. They are single
runs, not alternated repeats. Times vary by 30% and more with the load, so only rows that ran side by side are comparable.
Memory figures do not depend on the load. A time per add covers hashing, prefetching and adding in batches of 32.

```sh
./mvnw -q -Dquick -pl processor -am test-compile
CP=protocol/target/classes:processor/target/classes:processor/target/test-classes:$(find ~/.m2 -name hash4j-0.31.0.jar)
RUN="java -XX:+UseZGC -Xms1g -Xmx1g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -cp $CP"
$RUN com.nivaro.velocity.processor.window.SteadyStateBenchmark 250000 20   # events per second, simulated minutes
$RUN com.nivaro.velocity.processor.window.HotKeyBenchmark
```

Hardware limits, from a C loop over 4 GiB of huge pages (two runs):

| Access | Cost |
|---|---|
| Dependent random load | 310 to 358 ns |
| Independent random loads, 16 / 64 at a time | 37 to 50 / 25 to 33 ns each |
| First touch of a huge page | p50 70 to 94 us, p99 7.5 to 8.2 ms, longest 10 ms |

Two overlapped misses therefore cost 60 to 100 ns before any instruction, and one miss that is not prefetched costs more
than the whole goal. One page fault can take half of the latency limit, so `NativeMemory.refillReserve` takes faults and
unmaps pages on a background thread.

## Layout

- A 32-byte slot (since widened to 40: [background I/O](background-io.md)) holds a key of up to 11 bytes and either one entry or a handle. The table is extendible hashing over
  64 KiB segments, with a skewed hash so that segments split at different times.
- An entry is 8 bytes: a modular time, a count and an amount. A large value takes several entries of equal time, so there
  is one format and nothing wraps.
- Up to 64 entries are an **unsorted** buffer. An add is one store whatever its lateness; a sum is a branch-free scan.
- A full buffer is sorted and merged into a B+ tree with 128-bit suffix sums, which is where equal milliseconds merge.
  A sum at any time visits one node per level. That is O(log n), not O(1), but needs no special case for an idle hot key
  or a very late event.
- Every sum filters by time, so expiry only reclaims memory.

Rejected on paper, not measured:

| Option | Reason |
|---|---|
| Sorted ring per key with running totals | A late insert moves up to 5,000 entries, and a read of an idle hot key skips up to 300,000 |
| One time-ordered log per store, totals in the slot | A read ahead of log time still needs the key's own entries |
| 64-byte slots with five inline entries | The table alone is about 3 GB at 250,000/s |
| Varint entries | About 2 bytes smaller, but no branch-free scan |

## Results

ns per add. Only a partition's owner asks for totals, and only for cards.

| Rate, simulated time | Card | Card with totals | Merchant | Sweep | Memory |
|---|---|---|---|---|---|
| 250,000/s, minutes 6 to 20: best / median / worst | 227 / 286 / 487 | 393 / 479 / 863 | 207 / 262 / 459 | 13 / 18 / 27 | 3.26 GB, level at 3.67 GB |
| 1,000,000/s, minutes 6 / 7 / 8 | 318 / 252 / 252 | 608 / 491 / 503 | 286 / 230 / 235 | 6 / 5 / 6 | 8.74 / 9.10 / 9.39 GB |

Memory rises for 10 minutes after the window has filled, probably because a buffer is resized only when it is full. At
250,000/s it gained another 7% after minute 8; the same growth at 1,000,000/s would end just above 10 GB, which was not run.

| One hot key | Add | Read at a random later time, timer included |
|---|---|---|
| 50 events per ms, 5 minutes | 190 | 496 |
| The same with totals | 475 | 619 |
| 15M events at 1 per ms, with totals | 605 | 1,096 |
| 15M events, **every** add at a random time in the window | 2,620 | 914 |

A later run, on a less loaded machine, added a card with 500 events per second for a whole window: 607 ns per add with totals,
against 591 ns for the hot merchant in that run and 479 ns for an ordinary card above.

The last row is the worst case: each event rewrites its own leaf and that leaf's parents.

Longest call: in minutes with little competing load, the longest batch of 32 adds took 100 to 290 us and the longest sweep
about 100 us. With the machine oversubscribed, both reached 15 to 40 ms, also in the sweep, whose work is constant; the
benchmark cannot separate descheduling from work. At 1,000,000/s minute 8, one of 3.7M batches exceeded 0.5 ms (739 us).
The first minute has tens of slow batches, presumably from compilation and first touches.

## Changes tried

ns per add in minute 2 at 250,000/s: card / card with totals / merchant.

| Change | Before | After | Kept |
|---|---|---|---|
| Directory in one array, a cache of free blocks, tree prefetch, six slots prefetched (together; consecutive runs) | 454 / 596 / 288 | 330 / 482 / 313 | yes |
| Sum in registers instead of an array | 266 / 377 / 245 | 271 / 385 / 248 | yes; no gain here |
| Load both ends of every range in one branch-free loop | 271 / 385 / 248 | 231 / 329 / 221 | yes |
| Prefetch two cache lines of slots, not three or four | 231 / 329 / 221 | 207 / 304 / 189 | yes |
| `sun.misc.Unsafe` instead of `MemorySegment` | 220 / 316 / 200 | 231 / 330 / 216 | later, for [warm-up](warm-up.md) |
| Buffers and leaves of 32 entries, 16 children | 220 / 316 / 200 | 224 / 319 / 237 | no |
| 16 children per node instead of 32 | 220 / 316 / 200 | 217 / 317 / 200 | yes; hot key 258 to 161 |

- The first version assumed that on-heap metadata stays in the cache. It does not: a quarter of the profile was segment
  objects, the directory and slab objects.
- Adjacent cache lines looked free in the C loop. In the store, each extra line was measurable.
- `Unsafe` did not help the cache-missing workload, but the cached hot key went from 258 to 168 ns.
- Shrinking a buffer without hysteresis saved 0.03 GB and cost about 8% in time. An unused ninth of a buffer instead of a
  fifth saved 0.11 GB at minute 12; its time was not compared. Neither is kept.
- The block cache kept recycling blocks of nearly empty huge pages, so memory did not shrink after a peak and a test failed.
  Allocation now prefers the lowest slab and bypasses the cache while less than half of the memory is in use. The cache is
  also the likely reason why the random-lateness key takes 143 MB instead of 99 MB.
- Expiring all keys at once freed a whole segment per call: 22 calls over 0.5 ms for 25M keys. With at most about 128 keys
  per call there were 4 under similar load, and none (longest 363 us) in a quieter run with 29M keys.

## Remaining cost

In the last profile the prefetch loads are about 30% of the store's time and no other method exceeds 7%. A large further
gain needs fewer instructions or fewer misses: a path specialised for one window of two columns, one probe instead of
two, or cached totals for keys with a tree.
