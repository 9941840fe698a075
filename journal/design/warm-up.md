# Cold nodes and catch-up

Three nodes of 7 CPUs in the zone lab at 250,000/s, one run per figure. The host's noise varied between runs by more than a factor of two in p99.9.

## Problem

A new cluster whose load rose to 250,000/s within 8 s was overloaded from 30,000/s on. After a restart the limit was missed for 5 to 9 s, and a
rebuild or drain tripled the tail. We had blamed the return of ownership to a node whose JIT was still compiling. That was mostly wrong.

## Off-heap access before C2

In the first 22 s of a new node, 48% of the shards' samples were in interpreted or C1 code, and 43% of those under `MemorySegment` accessors. C1 inlines
their many layers together with profile counters that all threads share. Their shared type profiles also deoptimized the callers.

| Access | Failed requests during the ramp | Worst second's p99.9 ms |
|---|---|---|
| `MemorySegment` | 259,508 (the machine's first run), 1,233 | over 2,000 twice |
| Agrona's `UnsafeApi` (chosen) | 0 in 18 runs | 50 to 557; median 77 |

The CPU time of a warm node did not change beyond noise. The cost is one dependency and an `--add-exports` option. A varint decoder with local
variables was not measured by itself. Generational Shenandoah, tried because its heap can use huge pages here, took 9.8 cores instead of 7.3, with
a p99 of 33 ms instead of 12.

## Clients and a replica that catches up

A probe of loop iterations showed that the late requests came before any ownership returned. A shard that was catching up took 40 to 200 ms per
iteration to refuse a write, and a linear ramp had by then sent it 1% of the writes again. The ramp had also started when the connection was lost, so it
was far advanced when the node listened.

| Ramp | p99.9 ms by second, from when the node listens |
|---|---|
| Linear | 286, 104, 60, 47, 52, 48, 46, 42, 61, 16 |
| Fourth power | 326, 28, 34, 16, 18, 13, 16, 19, 38, 18 |

The ramp now also stays at zero while the connection is down. Its duration follows that of the failures, so that one refusal does not cost 10 s of
forwarding. [Performance](../../docs/reference/performance.md#failures) has the result.

## The log reader's read-ahead

During a rebuild the healthy shards never stalled, but log writes took up to 32 ms. A block trace showed requests of megabytes from the log reader:
sealed segments were the last large files read through the page cache. Partitions are interleaved, so direct reads alone would read a segment once for
each. `SegmentCache` keeps 256 MiB of blocks for 30 s. New segments are now zeroed 256 KiB at a time instead of 1 MiB, which was measured together with it.

| While a replica reads the log | Log writes over 4 ms, per second | Longest, ms |
|---|---:|---:|
| Rebuild, page cache | 23 to 77 | 26 |
| Rebuild, direct; a larger state, so with checkpoint copies too | 0 to 8 | 11 |
| Drain, page cache | 111 to 128 | 32 |
| Drain, direct | 6 to 47 | 8 |

## Moves

A drain of three of six nodes, each with one shard, at 100,000/s. The faster disk did not help there, because two learners applied 64 KiB each per iteration
of a shard that also served.

| Change, each on top of the previous | p99.9 ms by second | Longest gap ms |
|---|---|---:|
| Page cache, two runs | 38, 34, 30, 60, 38, 23; and 48, 50, 113, 38, 28 | |
| Direct log reads | 35, 63, 86, 43, 63, 25, 31, 27 | |
| Steps of 8 KiB, which grow with the time between polls; the host took 145 CPU seconds | 35, 69, 76, 116, 86, 71, 57, 35 | |
| The same, on a quieter host | 24, 24, 29, 130, 35, 86, 28 | 125 |
| A handover or promotion only to a replica at the end of the log | 20, 32, 21, 50, 23, 26, 27 | 19 |

A replica used to qualify with 2 MiB still to apply or 100 ms of log still to receive, and a handover stops writes until it has both. Six nodes share one disk and have
two CPUs each for checkpoints, copies and the log writer, which we suspect of the rest. The last three rows also had 256 KiB in flight per learner. That was
restored to 512 KiB, without a new drain measurement, because a review showed that it could not keep up over long round trips.

## All changes together

A ramp to 750,000/s within 8 s on a new cluster, the two commits alternately, on a busy host:

| Commit | Failed requests during the ramp | Then: p50 ms | p99.9 ms | Cores of all nodes |
|---|---|---|---|---|
| `d721806` | 886,732; 377,142; 1,239,741 | 7.9, 9.9, 7.5 | 46, 43, 49 | 12.6, 13.3, 13.0 |
| `c86e4a8` | 0; 0; 5,243 | 7.0, 7.3, 10.5 | 60, 47, 40 | 12.1, 12.2, 13.2 |

One ramp to 1,000,000/s with five shards, after the first changes, still failed 4 million requests, and its seconds then had a p99.9 of 30 to 208 ms.

## A warm-up at start

**Problem.** A node that returned or joined ran the owner's code, and that of elections and copies, for the first time under real traffic. In one test, new nodes joined with 60% of the authorizations late,
and the same nodes with 0.5% once they were warm.

| Design | Result |
|---|---|
| The JDK's ahead-of-time cache with profiles, trained on the traffic and faults below | It works with ZGC, and has 49 MB. It holds no compiled code, so a method is still compiled only once it runs. At 250,000/s, the second in which ownership returned had 3.7% and 1.3% late, in two returns. It also needs a training run for each JDK build and class path |
| Engines with simulated hosts, as in the simulator | Rejected on paper: other classes behind the same interfaces spoil the type profiles, and the sockets and the log stay cold |
| A warm-up beside the running node | Rejected on paper: it takes CPUs and memory from a node that votes, and shares the pinned CPUs |
| Three real nodes inside the process, before recovery | **Chosen** |

The cache was made with `-XX:AOTCacheOutput` on a node that ran the warm-up, and used with `-XX:AOTCache` and `-Dvelocity.warmUpSeconds=0`. It needs no code.

### What the first versions missed

| Finding | Change |
|---|---|
| The optimizing compiler needed over 43 CPU seconds, and has two threads on 7 CPUs. No warm-up ended within its first limit of 15 s | Five threads, and a limit of 30 s |
| It compiled the apply path again inside each of its callers, in units of up to a second. One rare branch discards such a unit | `dontinline` for methods that run once per iteration, message or event: 32 CPU seconds. `ClusterBenchmark` took 2,567 and 3,667 ns with it, beside 2,674 and 3,816 ns without, on busy CPUs |
| No replica ever needed the owner's disk or a checkpoint | The temporary nodes keep 16 MiB of heap for their logs, and 2 MiB on disk |
| A slow machine then copied checkpoints for ever, because the log had moved on each time | The traffic yields while a step takes over 1 s |
| No owner lasted the 5 s until a comparison of states. A cold one blocked a shard on all three replicas for 16 to 19 ms | Comparisons every 300 ms |
| Cold code and repeated pauses raise the failure timeout, so only the election timeout deposed an owner | The peers are told to suspect the paused node |

In the 3 minutes after a warm-up, with four pauses and four disk stalls, the shards of two nodes had about 55 and 65 deoptimizations. A third, whose warm-up had failed halfway, had about 115.

The first schema change of a process delayed requests by 70 to 150 ms. A recording showed 40 ms of CPU time in the iteration that applied it, partly for linking lambdas, and then about 80 deoptimizations in 2 s, on every node at once.
The warm-up now adds an aggregate to every key, backfills it and drops it.

### Who gets one

It costs about 20 s and 70 CPU seconds, so it is off where a peak is impossible: below 4 CPUs or 1 GiB of heap, without the optimizing compiler, and in local clusters that share their CPUs, which include those of the tests.
A node also skips it while a peer is down, because a partition may be waiting. After a restart of all nodes, the first two therefore stay cold until their next start.
The limit is a system property and no setting, because release 0.3.0 refuses an unknown setting, and one benchmark starts both.

### What was measured

The gain of the finished warm-up is not in this entry: the one quiet run with an early version hit its timeout. Without one, but with the ahead-of-time cache, a planned stop at 250,000/s made 963 authorizations late,
0.4% of its second. With the early version, a drain of three of six nodes of 4 CPUs at 150,000/s made 54,431 late, with a gap of 154 ms whose cause is unknown.

Nodes of one CPU on a busy machine gave no usable latency, but their CPU times showed what remains. A returning node that applies a backlog on all its replicas has iterations of 50 to 90 ms even when it is warm, and up to 196 ms when it
is cold. Each replica's step grows with the time between polls, so the steps of six replicas drive each other to the maximum. The shard is settling meanwhile. One budget per shard would bound its iterations.

### Not done

The HTTP routes and an application's own client are not warmed up. Neither is the expiry of whole files under a retention.
