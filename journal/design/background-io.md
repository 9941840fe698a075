# Background I/O and the tail

The machine and method are those of [write pacing](write-pacing.md): three nodes of 7 CPUs on one virtual disk, one run per row.

## Problem

Ten-minute runs at 250,000/s had a p99.9 of 46 ms, and short runs 12 ms. The tail came in waves, with compaction, and followed
the bytes read from the disk ([thread placement](thread-placement.md)).

## What delays a log write

`fio` ran three log writers (32 KiB, `O_DIRECT` and `O_DSYNC`, 900 writes/s each) beside one kind of background work, for 7 s,
three times. The first round followed a 16 GiB write, which the host was probably still flushing.

| Background work | p99.9 of a log write, ms |
|---|---|
| None | 12.4, 0.7, 0.8 |
| Cached writes at 450 MiB/s, synced every MiB | 6.2, 2.4, 3.0 |
| Direct writes at 450 MiB/s | 1.5, 1.3, 2.3 |
| Cached sequential reads at 120 MiB/s | 17.2, 12.4, 5.0 |
| Direct sequential reads at 120 MiB/s | 0.8, 1.1, 0.8 |
| Random 8 KiB reads, 2,400/s | 0.8, 1.4, 0.8 |
| Deleting 8 GiB | 22.4, 32.6, 26.1 |

Bandwidth is harmless; the page cache is not. The device's read-ahead is 8 MiB, and one such request occupies its only queue.

## Options

500,000/s for 50 s, with checkpoints of 16 MiB so that compaction runs throughout.

| RocksDB's I/O | Obsolete files shrink by | Log writes over 6 ms | p99.9 ms | Refund p99.9 ms | CPU µs |
|---|---|---:|---:|---:|---:|
| Cached (the hypervisor took 28 CPU seconds) | 8 MiB | 829 | 146.8 | 195 | 22.6 |
| Cached | 1 MiB | 248 | 19.6 | 38 | 21.2 |
| **Direct (chosen)** | 8 MiB | 14 | 13.7 | 29 | 19.1 |
| Direct | 1 MiB | 31 | 14.0 | 30 | 18.9 |

An earlier comparison had called direct I/O's gain noise: its runs were 22 s long and compacted little. Checkpoint transfers and
backups now read directly too. The cost is that the page cache no longer helps lookups, so the block cache is their only cache.
Staggering the partitions' first compactions, which was the planned fix, was not needed.

## What bounds higher rates

With compaction running (checkpoints of 24 or 32 MiB):

| Rate | Variant | Disk reads, writes, MiB/s | Log writes over 12 ms | p99.9 ms |
|---:|---|---|---:|---|
| 800,000 | | 177, 579 | 16 | 31.9 |
| 800,000 | LZ4 | 158, 548 | 241 | 13 to 20 for 20 s, then up to 180 |
| 1,000,000 | | 105, 601 | 2,152 | over 2,000; 1.8% refused |
| 1,000,000 | Data on tmpfs | 0, 0 | 0 | 25.8 (p99 14.6; 0.24% late) |

1. **The shared disk.** A node writes about 200 bytes per event (by the formats: log 80, records 60, window inputs 45, filter 15), and each round of
   compaction reads and writes the 60 again. Three nodes at 1,000,000/s need about 1 GB/s, and this disk stalls from about 700 MiB/s.
   A node with a disk of its own needs a third of that.
2. **Background CPUs.** On tmpfs, checkpoints (0.9 CPUs) and compaction (0.6) waited 2 s per second for the two CPUs that a 7-CPU node
   leaves them. A Java thread that waits there delays a safepoint, and so every shard: 51 of 358 safepoints took over 2 ms.

LZ4 saved 11% of the record bytes for 0.2 µs per event, so it stays off. A record store without sorting (an append-only file and an
index of 8 bytes per record) would save about 1.5 µs and most compaction I/O. It was not built: key state, lifetime windows and
retention need the garbage collection that RocksDB provides.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Keys of up to 19 bytes inside a 40-byte slot, instead of 11 in 32 | With 17-byte keys, `ApplyBenchmark`'s apply took 1,233, 1,089 and 1,077 ns against 1,193, 1,243 and 1,131, and its sweep 50 against 75 ns |
| The owner looks up 32 writes together, to overlap cache misses | `RecordIndex.findEntry` was 4.6% of a shard's profile, and is under 0.8%; the prefetch of the filter costs 0.8% |
| Inlining limits, compact object headers, AVX2 only, the parallel collector | None beyond noise in `ApplyBenchmark` (1,050 to 1,310 ns); not kept |
| Twice the write rate limits and half the longest pause, at 250,000/s | p50 6.5 instead of 7.6 ms, for 31 instead of 26 µs and a delay line at 78%; not kept |
| `PerMethodTrapLimit=0`, at 800,000/s | Seemed free: shards used 2.74 and 2.64 CPUs with it, 2.77 and 2.67 without. That was wrong: see [failover](failover.md#the-trap-options-removed) |
| Two queues per zone in the lab's delay line | With 2,025 connections at 250,000/s, p99.9 fell from 565 and 926 ms to 19, 21 and 47 ms; the generator was still late. [Removed later](load-generator.md#dividing-the-cpus) |
| The client's and the generator's counters on separate cache lines | Not measured by itself; they were about 16% of a client thread's profile |

## Long runs after the change

A run of 400 s after the window had filled held the limit (16.7 ms). A run of 600 s on a machine with an ordinary CPU weight did
not (43 ms). Its tail has no waves: the mean p99.9 of a second is 19 to 30 ms in every half minute, and bounded-stale reads, which
touch no disk, have a p99.9 of 19 ms. Steal time was not recorded, so the host is the suspected cause and not a proven one.

## What the host adds

The same run, repeated while steal time was 0.1%, still had a p99.9 above 20 ms in 72 of 276 seconds, so steal time was the wrong measure. Tracing showed two things:

- Checkpoints still went through the page cache, at about 80 MB/s of new pages: RocksDB's file writer has options of its own, and window
  segments used a stream. Both now write directly, 256 KiB at a time. The gain was not measured by itself.
- A timer on every CPU found one vCPU stopped for 10 to 26 ms, at multiples of about 1.05 s, also when it ran only the idle poller: 20 times in 30 s,
  in which no disk request took over 8 ms. When that vCPU runs a shard, its requests are late. Without a cluster, spinning threads saw no gap over 7 ms, also
  beside direct writes, page faults or truncation, so the stalls probably grow with the machine's memory in use.

| Commit | 600 s with TLS | p50 ms | p99.9 ms | Steal, CPU seconds |
|---|---|---:|---:|---:|
| `8199399` | [Local answers](local-answers.md), five shards | 5.4 | 25.8 | 51 |
| `d721806` | Four shards | 4.9 | 15.0 | 27 |

A few stalls of about 100 ms per run remain unexplained. The generator's longest send delay is as long, so they may be its own or the host's.

## Short runs that missed

All had the JIT's [trap options](failover.md#the-trap-options-removed). One run each.

| Commit | Run | p99.9 ms |
|---|---|---:|
| `f10b9fe` | 1,000,000/s, directly after the steps of 500,000 and 750,000/s that held | 192 |
| `c5ea85a` | 1,000,000/s from empty state, while the host took 0.7 CPUs | 53 |
| `9fcd192` | 900,000/s on 8-CPU nodes with 4 shards, and with 5; the generator was late | 45; 150 |
| `f10b9fe` | Fraud rules at 250,000/s (150,000/s held at 11.7 ms) | 50 |
| `9fcd192` | Fraud rules at 250,000/s on 8-CPU nodes with 5 shards; the generator was late | 31 |
| `f10b9fe` | 500,000/s on 4-CPU nodes after a surge to 1,000,000/s, of which 593,960/s were answered; the limit did not hold again | 28 to 85 by second |

## What remains in long runs

A block trace during compaction showed about 10,000 requests per second on the shared disk, most of them the three logs' writes and flushes. A discard stopped it for
2 ms per 8 MiB. Expired window segments were deleted whole, which took 4 ms. The
[runs](../../docs/reference/performance.md#long-runs) that missed with 72 connections each had one or two stalls of 110 to 190 ms, between 229 and 284 s into the measurement, while
bounded-stale reads stayed under 50 ms. That is when the second wave of compactions runs, but we did not catch one in a trace.

## Deletions

A traced run of `c86e4a8` with a zone down, 360 s on a full window, had no such stall and held the limit (15.0 ms). Nine seconds had a p99.9 above 22 ms. Three coincided with the deletion of a
free log segment of 64 MiB, which took 14 to 22 ms and stopped log writes for as long. Deleting a window segment took up to 10 ms. Both now shrink 4 MiB at a time, as do RocksDB's
files. The gain was not measured by itself.

A 10-minute run with TLS then missed through one episode of up to 93 ms. A passive monitor of the next run caught a similar one: two nodes deleted their compactions' inputs together, at 512 MiB/s
each, and the disk spent half of its time on discards. Inputs are now deleted at the pace of compaction, about 90 MiB/s. The most discarded in 100 ms fell from 179 MiB with two nodes to 72 MiB with three,
and the slowest authorization of the run with TLS from 93 to 40 ms. Its p99 rose from 8.8 to 9.8 ms. The worst second of a run with 2,025 connections instead had 146 MiB of writes in 100 ms, from an unknown process.

The first trace had 227 gaps of 19 to 44 ms in the timer samples of the CPU that handles the disk's interrupts, but only 12 log writes over 12 ms. We guessed that the host delays only timers,
which spinning shards would avoid. It does not: a spinning thread on that CPU stopped together with a sleeping one. Why the log writes continue is unexplained.

## Rebuilds

The first rebuild that was measured to its end missed the limit for 20 s in a row. Three causes were found, and removed together:

- Ownership returned to each replica as soon as it was current, while its shard was still applying other partitions' backlogs. A node now reports a penalty until all its replicas are current.
- The receiver wrote through the page cache, and allocating those pages was 48% of its threads' time. Transfers and window segments are now written and read directly.
- A sender took 156 ms to reach a safepoint, at the moment when its heap was nearest to the 2 GiB that were committed. We suspect the commit of new pages. The heap now starts at 3 GiB
  with the same soft limit, which costs 1 GiB of memory.

| At 250,000/s, one run each | State before the kill | Seconds of the rebuild above 20 ms | Highest p99.9 of a second, ms |
|---|---|---:|---:|
| Before | 136 s of traffic | 28 of 61 | 224 |
| Before; the host took 45 CPU seconds | 90 s | 36 of 51 | 257 |
| After | 90 s | 7 of 56 | 45 |

The node's own zone had twice as many late requests as the others in the last run, so such a node now forwards no writes either.

## Deleting, overwriting and growing files

A C program played three nodes at 1,000,000/s: three logs of 75 MB/s with a synchronous write every 0.5 ms, beside three writers of 48 MiB files at 75 MB/s.
Two runs of 12 to 20 s each, at a load average under 10, except for the last row.

| Background files | Log write p99 ms | p99.9 ms | Longest ms |
|---|---|---|---|
| None | 1.2, 0.5 | 2.8, 0.7 | 4.8, 2.8 |
| Old ones overwritten | 0.8, 0.8 | 2.0, 1.5 | 4.2, 5.3 |
| New ones, none deleted | 0.8, 0.7 | 1.1, 1.3 | 11.4, 4.3 |
| New ones, old ones deleted 4 MiB at a time | 2.8, 2.3 | 4.9, 4.3 | 9.0, 12.7 |
| The same, 1 MiB at a time | 1.4, 1.6 | 2.4, 3.1 | 21.5, 17.4 |

Growing a file is free on this disk. Deletion costs about 3 ms of p99.9, and smaller steps recover half of that.

## One scheduler

Every kind of background work had a fixed rate, chosen for this disk: too fast for a congested one, and too slow for a rebuild on an idle one. `IoScheduler`
gives each kind a range, and one share of all ranges follows the log's latency. Checkpoints and deletion keep a high minimum, because writes are refused when they fall behind.
