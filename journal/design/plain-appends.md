# The shards' cost at 1,000,000/s

## Problem

At 1,000,000 authorizations/s the shards took 9.6 of 14.1 µs, and [the last changes](cost-per-event.md) had not shown there. A cluster on a few shared CPUs could not say why: its figures varied by more than any change.

`PeakBenchmark` runs one real shard of each node and its real stores on one thread, in virtual time, with the batches of that rate and keys that exceed the caches. Equal builds still differed by up to 47% between processes,
because the speed of a virtual CPU follows its neighbors. So two builds ran at once, waited for each other every 30 virtual ms, and then exchanged their CPUs. Stages that were equal in both then agreed within about 5%, and mostly within 1%.
The machine has no counters of cache misses, so they were found in profiles by line.

| Roofline | ns |
|---|---:|
| One random access that nothing overlaps, with nested paging | 290 |
| The same in a loop of 128 independent loads | 25 to 35 |
| An event's random accesses on three replicas: bucket, record and expiry of two keys, and the recent index; 8 filter probes on the owner | 29 × 30 = 870 |
| Parsing, hashing and writing it, by [the earlier count](apply-path.md#roofline) | 3 × 110 |

The profile was flat because of the first row. Small tables and objects that look hot are touched once per iteration, and have left the cache by the next one. The table of latches took 290 ns, the checksums of window pages 276, and the table of those pages 167.

## Changes

Each figure is one paired run of the shards' time on three nodes, in ns. Rows are from different minutes, so only the two figures of a row compare.

| Change | Before | After |
|---|---:|---:|
| Expiry touches a record once, and a read subtracts the few entries after log time by a scan. A page's address and checksum share a line. Latches are taken in batches, in a table that can be prefetched | 9,557 | 9,029 |
| `PlainAppends` and `PlainKey` apply an append and its delta without the general views. Integers and short texts are written by the word, and a follower prefetches its forwarded writes | 8,613 | 7,959 |
| A filter of the keys that expire within 16 ms spares most reads the scan. Overflow buckets and the page table are loaded with their batch | 7,680 | 7,253 |
| A [tick](tick.md) of 1.5 ms instead of 0.75 | 9,029 | 8,063 |

Three paired runs compared `9a70519e` with the code after these changes, at the short tick: 11,920 to 10,127 ns, 9,541 to 7,888, and 11,195 to 9,388. That is **15 to 17% of the shards' time without sockets**.
The later code also had other changes of those hours. Checkpoints changed by +3 to −11%.

By the profiles, the windows went from 3,527 to 3,046 ns in the first row, and the latches from about 290 to 130.

`PlainAppends` is a second path beside `EventApplier`, for streams whose aggregates are all unfiltered counts and sums over exact windows. It handles only the usual form of a command, and `PlainAppendsTest` compares its bytes with those of the general path.

## What failed

| Attempt | Result |
|---|---|
| The scan without a filter | We had estimated 350 ns per read. It took 1,200, most of what the second edge had cost |
| Huge pages for the heap, with `MADV_COLLAPSE` | 0 to 6% in unpaired runs, so we dropped it. A paired run then showed 4 to 6%, and a node now does it during its warm-up |
| No loop optimizations | 24% in an unpaired run, and nothing in a paired one |
| Compact object headers; more inlining; no `dontinline`; Shenandoah | No gain beyond the noise of unpaired runs |
| The parallel collector | 14% in a paired run, but its pauses break the limit |
| Idle CPUs that pause or halt instead of yielding, in case they slow their sibling threads | 8.8 to 9.1 µs on the shards in all three modes, switched every 8 s in one run of a cluster |
| One set of scratch buffers for all partitions of a thread | 8,021 to 7,916 ns in a paired run, which is within its noise |

## What stands in the way

One run of a cluster had the first two changes and the tick of 1.5 ms: 1,000,000/s on tmpfs, three nodes of 7 CPUs and 4 shards, a window of 45 s, a profiler, and 1.2% of steal time. It took **13.7 µs, against a target of 9**.
Its median was 8.8 ms. Its p99.9 was 21 to 109 ms in the intervals of the first 24 s, while memory still grew, and 15 to 20 ms in the later ones. It did not alternate with an earlier commit, so it shows no gain.

| Shards, from the profile of one node times three | ns | Other threads, on all nodes | ns |
|---|---:|---|---:|
| Windows, of which 610 in loops that only load | 2,400 | Checkpoints, with at least 750 in dictionaries and about 500 in writes to tmpfs | 3,000 |
| Decoding and applying appends and deltas | 1,150 | Lookups of refunds | 560 |
| Sockets, waking and parking | 950 | Merges | 470 |
| Admission, latches, filters and forwarding | 900 | The log writer | 290 |
| Packing, unpacking and copies | 600 | All others | 520 |
| Recent records | 500 | | |
| The rest, in classes of under 100 each | 2,000 | | |

The left rows are rounded sums by class. Even with no history store, the shards alone take 9 µs on such a host. These redesigns were not built, because the profile bounds what each can save:

| Redesign | At most | Its cost |
|---|---:|---|
| The log becomes the segment | 2 µs, and about 37 B written | An event takes over 70 B at rest instead of 47. One log serves all partitions, so expiry, erasure, listing and transfers need new designs |
| No objects from the socket to the log entry | 0.5 µs | A second path through deduplication |
| The index of 8 checkpoints stays in memory, and is written once | 0.45 µs, and 9 B | A start, a transfer and a backup must rebuild it |
| No dictionary for merchants | 0.4 µs | About 3 B more per event, for ever |
| Only the owner indexes recent records | 0.2 µs | About 45 ms more in a failover |
| The lookup of a refund resumes instead of restarting | 0.1 µs | Its time is in waking threads and in the reads, not in the repeated steps |

All six together would leave about 10 µs.

Eight files of `workloads/` ran on the result at 60,000/s, and none had a violation. Other work left their four CPUs so short that five did not reach that rate, so their costs do not compare.
With `short-timeouts`, almost no request was answered in time.
