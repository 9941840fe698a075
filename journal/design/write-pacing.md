# Write pacing

All runs: a 32-vCPU AMD EPYC virtual machine that ran nothing else, zone lab at 2 ms, `workloads/peak.yaml` from empty state,
12 to 20 s measured, **one run per row**. Latencies are of authorizations, in ms.

## Problem

The design said "batching follows load, with no fixed linger": every thread writes as soon as it has output, and batches grow
when it is busy. At the `baseline` commit that gave a p50 of 330 to 350 ms at 250,000/s, on nodes that had CPUs to spare.

The per-thread CPU times showed why. A thread with spare time spends it on smaller writes, so every thread ran at its maximum
packet rate at any load. Two thirds of the clients' CPU was system time, and the three threads of the lab's delay line used 2.7
to 2.8 cores, which is their limit. A packet costs 10 to 15 µs at each of three places, and a request about 1 µs. The same
cluster used 55 µs of CPU per authorization at 250,000/s and 12 to 14 µs when it was offered 1,000,000/s.

## Roofline of one authorization at 1,000,000/s

| Resource | Per authorization | Limit | Used |
|---|---|---|---|
| Shard CPU, per node | 3.1 µs: apply 53% (windows 22%, record 7%), sockets 14%, validation and lookup 14% | 4 shards | 77% |
| Dependent cache misses, per node | about 2 each for card, merchant and record, overlapped in groups of 32 | | part of the above |
| Checkpoints and compaction, per node | 0.6 to 0.9 µs, and about 1.1 µs more once compactions run | 2 CPUs | 35% to 90% |
| Log | about 0.15 µs; 3,000 to 5,000 context switches of the writer per second | one disk for three nodes | |
| Packets between zones | about 0.15, from the write limits below | about 450,000/s in the lab | delay line at 60% |
| Latency | two round trips and one fsync: 4.7 ms | | p50 9.2 ms |

## Options

| Option | Verdict |
|---|---|
| A fixed linger | Not built. It delays a lone request by the full amount, and a sequential caller pays it on every call. |
| One connection per node, on I/O threads | Not built. The 64 client connections are a given, so it saves only the packets between nodes, and adds two thread hops. |
| A limit on each thread's rate of writes | Chosen. After n writes the loop sleeps until n × 100 µs (client: 83 µs) have passed since it last resumed, at most 1 ms. An idle loop and a saturated one never sleep. |

The sleep is `parkNanos`, not a wait on the sockets, so packets, log completions and other shards do not wake the thread.
Context switches of a node's shards fell from 21,000 to 8,000 per second.

| Change, each on top of the previous | Rate | p50 | p99.9 | CPU µs |
|---|---|---|---|---|
| `baseline`, 6 shards | 250,000 | 353 | 2,327 | 55 |
| Pacing, 4 shards | 250,000 | 8.4 | 110 | 31 |
| The same | 1,000,000 | 12.0 | 61 | 14.7 |
| Fewer writes (6,000/s per shard, 8,000/s per client); not kept | 1,000,000 | 13.8 | 71 | 14.2 |
| Reno instead of BBR in the lab, batched wake-ups in the delay line, a pre-touched 2 GB heap | 250,000 | 7.9 | 15.2 | 25 |

The last three changes were measured together, so their separate gains are unknown. The kernel's default congestion control
turned out to be BBR, which paces bursts; we had assumed CUBIC.

## Cost

Pacing adds about 3 ms to the median, over the six hops of a request: 7.4 to 7.9 ms at 250,000/s against a floor of 4.7 ms and a
goal of 5.5 ms. The limits were set for the lab, whose delay line pays for every packet. Higher limits on real network cards have
not been tried.

A default read of a secondary key crosses about nine paced hops. Sending deltas and proof requests every 1 ms instead of 2 ms,
together with hedging such reads after 25 ms instead of 6 ms, took its p50 from 13.6 to 12.5 ms and its p99.9 from 22.1 to 20.9 ms.
