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

By the profiles, the windows went from 3,527 to 3,046 ns in the first row, and the latches from about 290 to 130.

`PlainAppends` is a second path beside `EventApplier`, for streams whose aggregates are all unfiltered counts and sums over exact windows. It handles only the usual form of a command, and `PlainAppendsTest` compares its bytes with those of the general path.

## What failed

| Attempt | Result |
|---|---|
| The scan without a filter | We had estimated 350 ns per read. It took 1,200, most of what the second edge had cost |
| Huge pages for the heap, with `MADV_COLLAPSE` | 0 to 6% in unpaired runs, and 5 s more at start for 1.5 GiB |
| No loop optimizations | 24% in an unpaired run, and nothing in a paired one |
| Compact object headers; more inlining; no `dontinline`; Shenandoah | No gain beyond the noise of unpaired runs |
| The parallel collector | 6 to 15% in unpaired runs, but its pauses break the limit |
| Idle CPUs that pause or halt instead of yielding, in case they slow their sibling threads | 8.8 to 9.1 µs on the shards in all three modes, switched every 8 s in one run of a cluster |
