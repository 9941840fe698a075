# Window state

## Problem

Every node keeps exact 5-minute totals for 40M cards and 2M merchants: 150M to 600M live entries, in keys of one to 15M events that arrive
out of order. Release 0.1.0 kept each key's entries in an unsorted buffer that overflowed into a B+ tree, and summed them on demand. In a
node's profile at 700,000/s that was the largest cost of an authorization, 1,100 ns. With 17-byte keys it also needed 4.1 GiB at 250,000/s
(minute 15) and 11.9 GiB at 1,000,000/s (minute 11, still rising).

The target for one card add, one merchant add, a third of a card total, 0.08 reads and all expiry was 500 ns, with a goal of 300, in about
3 GiB and at most 9 GiB. **At 1,000,000/s the target is met and the goal is not. At 250,000/s the time is about at the target, and worse than
at 1,000,000/s, which it should not be.**

## Method

All figures are from a shared 32-vCPU EPYC guest with a load average of 35 to 100, Temurin 25 and ZGC. Equal code varied by a factor of two,
so a driver loaded several builds into one process and alternated them on one thread after each simulated second. Compare only figures of one
table row or run. Memory does not depend on the load. No figure is from a running node.

`SteadyStateBenchmark` is one shard: 3 of 12 partitions, one of them owned, an entry per millisecond, and 1 KiB of cache evicted per event.

```sh
./mvnw -q -Dquick -pl processor -am test-compile
CP=protocol/target/classes:processor/target/classes:processor/target/test-classes:$(find ~/.m2 -name 'hash4j-*.jar' -o -name 'agrona-2*.jar' | tr '\n' :)
RUN="java -XX:+UseZGC -Xms1g -Xmx1g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -cp $CP"
$RUN com.nivaro.velocity.processor.window.SteadyStateBenchmark 1000000 8   # events per second, simulated minutes
$RUN com.nivaro.velocity.processor.window.HotKeyBenchmark
$RUN com.nivaro.velocity.processor.window.ReplayBenchmark 75000000 7       # events, threads
```

## Roofline

From a C loop over 2 GiB of huge pages, in ns per access:

| Access | Alone | 16 at a time | 64 at a time |
|---|---:|---:|---:|
| One random cache line | 355 | 47 | 46 |
| Two adjacent lines | 436 | 60 | 32 |
| Two separate lines of one page | 421 | 73 | 63 |
| Eight adjacent lines | 530 | 133 | 149 |

A second line of the same page is not free, so cache lines count, not only TLB misses. The chosen design touches four lines per event: an
index bucket, the record, and the record again for each edge. At 25 to 45 ns each, two events per authorization cost 200 to 360 ns, less
whatever hot keys keep in the cache. Each dependent step of a batch also waits one full latency, which is 4 ns per event in the 83 events of
an entry at 1,000,000/s, and 18 ns in the 20 at 250,000/s. That is why the lower rate is slower.

The first touch of a huge page takes up to 10 ms, so `NativeMemory.refillReserve` takes faults on a background thread.

## Options

ns per authorization on a full window. The prototypes of the wheel had one count and one 64-bit sum, and tables that could not grow.

| Design | 1,000,000/s | 250,000/s | GiB at each rate |
|---|---:|---:|---|
| *Separate processes at the same time* | | | |
| Wheel; totals in a 32-byte slot that never moves | 257 | 341 | 7.2, 3.7 |
| Wheel; slots can move, and expiry probes by a 32-bit tag | 343 | 404 | 7.2, 3.7 |
| Wheel; an index refers to records that never move | 365 | 300 | 5.8, 2.3 |
| 0.1.0 | | 580 | |
| Ring buffer per key (commit 5e6868cd) | | 738 | 7.5, 3.0 |
| *Alternated, three intervals of 20 s* | | | |
| 0.1.0 | 709, 453, 461 | 454, 415, 520 | |
| Ring buffer per key | | 474, 436, 558 | |
| Wheel with an index | 336, 218, 226 | 299, 275, 344 | |
| Sorted runs with two edges, first version | 583, 343, 364 | 463, 418, 525 | 7.9, 3.3 |

**The ring buffer was a wrong guess.** It had 6-byte entries that overwrote expired ones, up to 512 per key, and a branch-free index. By its
count of cache lines it should have matched the wheel. It was slower than 0.1.0: a fifth of its time went into rebuilding rings as keys grew,
and totals scanned whole rings. Cached totals in that ring were not built; they would have removed only the second cost.

The wheel's totals are free, but the prototypes avoid its problems:

| Problem | Solution |
|---|---|
| Entries refer to slots, so the table cannot grow | Entries refer to records by a 30-bit id. Only the `KeyIndex` splits and merges, 64 KiB at a time |
| A list per millisecond wastes memory at low rates and in long windows | `ExpiryQueue` appends to a buffer, radix-sorts up to 4,096 entries into a run, and merges runs with a heap. Any rate, lateness or future time works alike |
| A read ahead of log time scans all entries in between: 83,000 for each second that a replica lags | A record has a second set of totals, whose **read edge** follows the clock. It can move back. One reversible edge was rejected on paper: guarded appends and reads on a lagging replica would move it back and forth |
| 128-bit sums | A value is three signed digits of up to 29 bits, each with its own table that exists only while needed. 64-bit totals then cannot overflow |
| Keys that stay active pin their pages after a peak | Such a key gets a new record in a low page, and its totals add up both until the old one has expired |
| Log time jumps | Edges move in slices of 1,024 entries. A table whose events have all expired is freed at once |
| Log time is set back | `TableClock` already keeps the cutoff above every freed event, and an edge is only a set of cursors, so nothing else is needed |

These cost 35 to 40% over the prototype with an index, and 1 to 2 GiB for 64-byte records and time markers.

**Hashing.** Keys that are keyed hashes are hashed again, because clients have that key and can send any 16 bytes. The hash is now Polymur,
whose collision bound is proven, with a random seed per replica; it takes about 8 ns. Keys are compared in full.

## Results

ns per authorization on a full window, alternated, in four consecutive intervals of 20 s, with reads prefetched in groups:

| Rate | 0.1.0 | Now | Memory |
|---|---|---|---|
| 1,000,000/s | 587, 591, 507, 483 | 411, 400, 326, 312 | 7.9 GiB and level, against 10.2 and rising |
| 250,000/s | 830, 672, 653, 590 | 683, 548, 522, 475 | 3.3 GiB and level, against 3.7 and rising |

In the last interval at 1,000,000/s, a card with totals took 157 ns instead of 366, another card 132 instead of 200, and a merchant 111
instead of 171. Reads took 60 ns per authorization instead of 49, since they move the read edge. Before the window is full, nothing expires:
222 ns instead of 431.

| Change | Own gain |
|---|---|
| Reuse the ids that prefetching found; read the key's words once; one loop over columns (together) | From 1.55 to 1.39 times the prototype with an index at 250,000/s, and from 1.6 to 1.35 at 1,000,000/s. The benchmark lost its rare large amounts in the same step |
| Move edges every 8 ms unless totals need them | 501 to 477 and 447 to 423 ns at 250,000/s; none at 1,000,000/s |
| Snapshot passes read records in sequence | With `fraud-rules.yaml`, the sweep fell from 1,054 to 289 ns per event |
| Prefetch the records of new keys; open an inline entry without a search (together) | None measurable: apply took 4,847 and 4,793 ns with `fraud-rules.yaml` |

`ApplyBenchmark owner 4000000 21 fraud-rules` gave the last two rows. Its apply is spread over 11 tables; no method has over 6%. The next
step there is one record per key for all tables of a key name, instead of a lookup in each.

One hot key with 50 events per ms takes 120 to 150 ns per add, with or without totals, and 130 MB. Equal milliseconds are no longer merged.
A read of it on an idle partition takes 360 ns, which includes moving the edge over 15 events.

Filling the windows with 75M events on 7 threads took 50.0, 38.8 and 41.2 s of CPU time with the generator and page faults, against 42.3,
55.6 and 55.6 s. That is 6 to 7 s on 7 CPUs of this loaded machine, without reading and decoding the inputs.

## Limits

- A request that arrives after a jump of time, and before the sweep has caught up, moves the edge itself. A step of 30 s over 1.5M entries
  took 27 and 125 ms. Scanning instead would be cheaper for one request, but not for the hundreds that wait with it. Per-key storage had no such step.
  A [restore](restart.md#decisions) takes the step before its replica serves.
- Values beyond 2^28 cost a second or third record and entry, and only the first is prefetched.
- A table holds at most 32 GiB of records.

## Changes tried in 0.1.0

These are for the per-key design, with 9-byte keys in batches of 32. ns per add in minute 2 at 250,000/s: card / card with totals / merchant.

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
