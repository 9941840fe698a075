# History index

All times are thread CPU time of `IndexBenchmark` on a shared 32-vCPU EPYC virtual machine with a **load average of 30 to 70**, with Java 25
and ZGC. Variants in one table ran at the same time, once each unless a range is given. No run was made on a quiet machine. Counts of
bytes and reads do not depend on the load.

## Problem

The Bloom filter in front of RocksDB needed 3.5 bytes of memory per record and had to be resident, so the size of the history decided whether a node served. A
prototype showed that Elias-Fano runs with ribbon filters in bit planes remove that limit. It had no answer for hot keys, expiry, concurrency, restarts or
the temporary space of a merge. The targets, at 80 million records in runs of 600,000, were 300 ns per absent key, 150 ns and 25 bytes written per record, and
0.26 reads per absent key at 0.4 bytes of memory per record.

| Result | Target | Measured |
|---|---:|---:|
| Absent key, with hashing, in batches of 64 / 8 / 1 | 300 ns | 303 to 358 / 370 to 429 / 700 to 810 ns |
| Hashing, sorting, writing and merging | 150 ns | 286 to 330 ns: **missed** |
| Bytes written | 25 | 24.6 |
| Absent keys that match with all planes, at 80 million / 1 billion | Well under 0.5% | 0.016% / 0.18% |
| Reads per absent key at 0.4 bytes, 1.07 billion records | 0.26 | 0.20 |

At first, runs above 16 million entries had 12 planes. Raising that limit to 134 million cut the matches at 80 million from 0.046% to 0.016%, and raised
the bytes written from 24.0 to 24.6 and the memory from 1.83 to 2.35 bytes per record. All other figures here, and the billion, were measured before that change.

## Roofline

A query makes 8.0 probes on average, and one in 16 goes on to a second group. A probe reads 1.5 cache lines at a random address, so a key costs 13 lines
and 8.5 TLB misses. In the first version's profile the loop that only loads those lines took 47% of 455 to 560 ns, which is about 17 ns per line. That is the floor for
this layout on this machine. Java has no prefetch instruction, so the arithmetic (hashing, and about 10 ns per probe) adds to it instead of hiding behind it.

A record is hashed once (45 ns with routing bits and buffering) and written 2.9 times (80 to 95 ns each). Half of a write is the filter: 18 ns of elimination,
which mispredicts about one branch per key, and 22 ns of back substitution, which needs at least 5 instructions for each of 16 planes and 1.125 slots. The rest is
spread over sorting or merging, the page code, checksums, system calls and loading the planes. Reaching 150 ns here would need fewer writes, not a faster one.

## Layout and merge width

| Variant | Runs | Absent key in batches of 1 / 8 / 64, ns | Merges, ns | Bytes written |
|---|---:|---:|---:|---:|
| First version: each probe finds its slice and filter | 8.0 | 799 / 564 / 506 | 181 | 24.0 |
| **Per-run work hoisted, probes in one array, 4 planes interleaved** | 8.0 | 790 to 810 / 427 to 429 / 355 to 358 | 172 to 182 | 24.0 |
| Planes not interleaved | 8.0 | 1,255 / 676 / 537 | 174 | 24.0 |
| 2 planes interleaved | 8.0 | 995 / 494 / 393 | 184 | 24.0 |
| 8 planes interleaved | 8.0 | 752 / 445 / 379 | 185 | 24.0 |
| Merges of 4 runs | 5.5 | 633 / 332 / 272 | 263 | 32.3 |
| Merges of 16 runs | 13.2 | 1,172 / 629 / 532 | 96 | 16.5 |

Every replica merges, but only the owner queries, so a node pays the merges plus a third of the query: 354, 295 and 273 ns for widths 4, 8 and 16. The optimum is flat,
and the query runs on the shard thread, so the width stays 8.

One mutable filter for the runs of the lowest tier was not built. By the table, a run costs a query 34 ns, and it would save 2.3 runs, or 26 ns per
record and node. It would add a cache miss per record on every replica, and a scan of those runs at each start.

## Faster filter construction, which failed

A separate micro-benchmark gave these nanoseconds per key, for 16 planes:

| Back substitution | ns | Elimination | ns |
|---|---:|---|---:|
| **4 planes per pass, no branch** | 22 | **One key at a time** | 17 to 18 |
| 8 planes, with a branch for free slots | 20 to 21 | In descending order | 16 to 17 |
| 8 planes, no branch | 26 | Branch-free rounds over 4,096 keys | 15 |
| An array of 16 planes for the auto-vectorizer | 18 to 21 | | |

The array took 13 ns without the random bits that free slots need, which misled at first. The 8-plane branch with precomputed slots was put into the real writer, and
made a run slower (96 against 90 ns). None was kept.

## When to merge into a base run

The design merged into the base run whenever the newer runs reached an eighth of it. Up to 67 million records that wrote 57 bytes and took 616 ns per record,
against 24 bytes and 286 ns for tiers alone. One such merge of 1 billion entries took 30 steps and 73 ns per entry. It buys a third of the reads at equal memory
(the table in `docs/internals/history-index.md`): 0.37 fewer per key at 3.2 bits, 0.044 at 6.6 and 0.009 at 9. A read costs its owner about 100 µs with the switch of
threads, so the extra 330 ns on three replicas pay from 0.01 saved reads. Base merges therefore run only below 9 bits per record, and not for time-ordered ids.

## Deferring merges during a peak, which was deleted

The policy could defer merges of over 16 million entries until an index had 24 runs, but nothing ever asked it to; commit `b91e4216` still has that code. By the figures above,
deferring a tier saves a node about 80 ns per record, and the 8 further runs that it leaves on average cost its shards 90 ns, and more reads under a small budget, just at the peak. On a disk
that is always congested, a signal from `IoScheduler` would hold every index at that limit. That scheduler already slows merges to 32 MiB/s. This is a calculation; no run compared them.

## Planes for time-ordered ids

With UUIDv7 ids a node loaded every plane, although only the keys of decisions and of key state reach the filters.

| Option | Verdict |
|---|---|
| Weight a run's planes by its share of keys without a UUIDv7 | Not built. Every run has some, so the same queries reach all old runs, and equal weights change no plan. A guarded append also queries key state that it does not store, and replayed old ids fall inside the ranges; stored keys show neither |
| Count the probes of each filter | Not built. A follower has none, so it would take over without planes |
| **Measure the share of probes on the whole node, and omit a plane per halving** | Chosen |

In `FilterCacheTest`, a run keeps 12 of 16 planes if one query in 24 lacks a UUIDv7, and 8 at one in 1,024. It was not measured on a node.
Filters of only the keys without a UUIDv7 would be about 40 times smaller for `peak.yaml`, but an entry does not say which kind it is, so that needs a new format.

## Skew

In the prototype, entries that overflow a page move to the next. A key whose state changes in each checkpoint for 120 days has 1.3 million entries, which
would push about 2,000 pages of its neighbors away from home. They cannot be dropped, because equal fingerprints may be different keys. So only the newest entry is in the
main pages, and the others are in a history file. With 100,000 versions of one key beside 20,000 others, an absent key costs under 1.05 reads without filters.
The routing bits are the fingerprint's lowest, so one card with most events leaves the order uniform, at the price of 44 effective bits for that card.

The number of distinct live fingerprints is then unknown before a merge. The writer buffers the first 65,536 and sizes the pages and the filter from their density,
which needs no second pass.

A single range of UUIDv7 times would be spoiled for ever by one future-dated id, and keeping the widest gaps would let 16 such ids close the gap after the present. Gaps are
ranked by their width relative to their distance from the largest range instead.

## Blocking reads or io_uring

Random direct 4 KiB reads of a 1 GiB file in a separate program, as process CPU time, over three alternating rounds:

| Batch | Blocking, one thread: µs of CPU per read | Blocking, a thread per read | `io_uring` | µs per batch, in the same order |
|---:|---:|---:|---:|---|
| 1 | 31 to 36 | 103 to 123 | 31 to 34 | 92 to 120; 188 to 268; 76 to 115 |
| 4 | 26 to 31 | 78 to 93 | 10 to 13 | 281 to 438; 289 to 379; 123 to 167 |
| 16 | 24 to 31 | 64 to 70 | 5 to 7 | 1,344 to 1,770; 551 to 649; 238 to 352 |

The cost is the sleep and the notification of the virtual disk, which a batch shares; a single read gains nothing. At 0.2 reads per authorization, blocking reads
alone would take 6 of the 10 µs that the whole cluster has. So `io_uring` is kept, through the foreign function API. It is only a shortcut: any read that it does
not complete is repeated by the blocking path, which reports the errors and is the only path on other platforms and simulated file systems.

Through the index, a read took 31 to 34, 15 and 11 µs in batches of 1, 4 and 16. Decoding only the requested entries of a page then gave 9.2 to 9.4 µs instead of 11.1 to 12.4.

## Lookups of refunds

In a node at 500,000/s, the lookup threads took 540 ns per authorization, against a budget of 100. Nearly all of it was refunds of old charges: each woke a thread,
and slept in two reads. Their batches had one key, so `io_uring` did nothing for them. One thread now collects the lookups of all partitions' decisions for 3 ms. A
separate program sent lookups of stored events at random times, in three alternating rounds:

| Lookups per second | Pool: µs of CPU each; mean latency | Batches |
|---:|---|---|
| 1,200 | 174 to 188; 0.5 to 0.9 ms | 95 to 100; 2.5 to 3.4 ms |
| 2,400 (a node at 1,000,000/s) | 151 to 163; 0.4 to 0.7 ms | 58 to 72; 3.4 to 3.7 ms |

That would be about 150 ns per authorization at 1,000,000/s; it was not measured in a cluster. A lookup crosses the index, a segment and sometimes a dictionary on disk.
Instead of a state machine in each, `DeferredReads` runs the blocking code until it lacks a block, and again once the batch has read it. Every failure, and whatever
exceeds a queue of 64, goes to the pool as before.

## Memory

Queries read the planes inside a critical section of HdrHistogram's `WriterReaderPhaser`, which is wait-free for them; the thread that unloads waits. A try-lock would
have turned each resize into false matches. The allocator used to round a block up to huge pages, which would have hidden about 1 MiB per filter from the budget, so it now
maps the exact size. Complete filters of 1 MiB or more are still rounded up, and charged for it.
