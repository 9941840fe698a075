# Where the time goes

Each table compares the main job with the least time that its hardware needs, and says what the machines did meanwhile. `benchmarks/profile` gives the shares of a thread's wall time, and `benchmarks/echo` the bare network.

## The question for separate machines

One machine holds 80 GB for three replicas, so it cannot run the main job at its full size: 200 GB per zone, 40 million cards and 250,000 authorizations/s.
At that size, on 12 nodes per zone, where does an authorization's time go, which machines are last, and what do a restart, a lost zone and a rebuild cost?
A test machine has 32 GiB of disk, so 12 nodes per zone is the smallest cluster that holds the state with its log and room for one copy.

That run reached only 182 GB, and preceded the failure detector, the catch-up by records and the concurrent copies. Two questions remain that one machine cannot answer:

- With 200 GB per zone, do checkpoints, a backup, an outage of a zone for 15 minutes, a rebuild and a rebalance keep the limit, and has ownership stopped moving without a fault? That state and one moved replica need 14 nodes per zone.
- Does a power loss of three separate machines under load lose an acknowledged write, now that log and segment files are reused? That needs three nodes and a generator.

## Full size, before the speed work (`71a4b814`)

36 nodes of 4 virtual CPUs and 16 GiB, six generators of 8, 48 partitions, a round trip of 3 ms between zones through tunnels, fsync, no TLS, `wal_size_limit: 2GiB`. One run.
The state was **182 GB per zone, not 200**: each disk had 24 GiB available, and 200 GB would have come within a few hundred MiB of the nodes' reserve. It held 3.2 billion old events with ids of 64 digits, and a full window.
The hypervisor stole 3 to 50% of a node's CPU time (median 11%), and the generators' p99.9 send delay was 2.6 to 12 ms. So this run neither holds nor misses 20 ms. No request failed, and no verified answer was wrong.

| Phase | Took | Limit, and how it was counted | Half done | 90% done | Last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| Store 3.2 billion events; six generators in a closed loop | 1,363 s, or 2.3 million/s | 244 s: 144 CPUs at the 11 µs that an event costs on one machine | 1,310 s | 1,363 s | 1,363 s | Shards: computing 27 to 62%, sockets 17 to 32%, the rest waiting. The kernel and the tunnels took more CPU than the nodes' code | Slower machines: two generators had 20% and 51% steal when sampled. For the first 6 minutes, more work: the first map gave 12 nodes six replicas and 24 nodes three |
| One authorization at 250,000/s, 150 s | Typical 12 to 14 ms; **slowest 1% from 56 to 63 ms**; p99.9 122 to 130 ms | 6.7 ms typical: the median of 36 bare echoes over the four hops (6.4 ms) and one fsync (0.3 ms). The echoes' p99 was 10 to 75 ms, and their p99.9 16 to 114 ms | A node's own p99: 30 ms | 70 ms | 100 ms | Shards of the fastest 32 nodes: computing 28%, sending 14%, receiving 9%, disk 0%, waiting for the tick 33%, for a socket 16%. Within these, 26% in the run queue. Log writer: 54% on the disk | Slower machines. The five last had 18 to 50% steal, and a node's p99 correlates with its steal at 0.78 |
| Zone `c` returns after 120 s; until each of its 12 nodes owns a partition | 58 s | About 6 s: 1 s for a JVM, 2 s to apply 2.5 million missed events at 1 µs each on two shards, and the 3 s for which an owner must keep up | 41 s | 53 s | 58 s | Opening the stores took 6 to 15 s. The rest was not profiled | The two last also had the two slowest openings, 12 and 15 s |
| Rebuild of an emptied node, 15.8 GB in 4 partitions | 227 s, or 70 MB/s | About 60 s: four connections at the rate of one, if the node's tunnel carries that | 113 s | 227 s | 227 s | One partition at a time, from one source, over one connection. Not profiled | Waiting for the earlier partitions |

The nodes' percentiles are upper bounds of histogram buckets. The nodes used 30 cores, about a tenth of it for the profiler, which is 120 µs per authorization against 31 µs on three nodes: at 7,000/s per node nearly all of it is the cost of iterations and packets.

What this run showed, beyond the table:

- **Ownership moved about 20 times a minute without a fault**, for the whole run, and one partition reached epoch 58. Stalls of a shard hand its partitions over, and they return when the stalls end.
- **Bounded-stale reads of merchants lagged** 66 ms at the median and 235 ms at p99.9; those of cards 5 and 76 ms. The target is 100 ms.
- The first map was uneven whenever the partitions were no multiple of three times a zone's nodes. A `rebalance` corrected it in 104 s under the full load. `bfec7571` balances it.
- The loss of a zone, all 12 nodes at once, left one partition silent for 540 ms.

## One machine, before the speed work (`0ab4acb4`)

32 virtual CPUs with 0.04% steal, three nodes of 7 CPUs and 4 shards, 12 partitions, a round trip of 2 ms, one shared disk, a full window and no older history. One run of each. The three nodes differ by under 6 points in every share, so there is no last machine.

| Rate | Typical; slowest 1%; p99.9 | Limit, and how it was counted | A shard's time | The log writer's time | Why the slowest were slow |
|---|---|---|---|---|---|
| 250,000/s, 45 s | 5.3; 7.1; 9.5 ms, at 31 µs of CPU | 2.6 ms: one round trip and one fsync. About 6 µs of CPU: the prototype of the bare path, and its list of omissions | Computing 23%, sending 9%, receiving 5%, **waiting for the tick 62%** | 97% on the disk, of which 10% in the run queue | The worst second had an fsync of 14 ms in the independent probe |
| 1,000,000/s, 100 s after 300 s | 11; 607; 2,000 ms, at 13.8 µs; **missed**, with 683,000 errors | The same. The disk: 420 MiB/s were written, and it stalls from about 700 | Computing 57%, sending 9%, receiving 5%, waiting for the tick 29% | 93% on the disk | Waiting for the disk, and one stall on the CPU; see below |

At 1,000,000/s the quiet intervals had a median of 6.3 ms and a p99.9 of 12 ms. Three things broke the limit:

1. From second 50 on, about every 35 s, the probe's fsync rose from 2 ms to 20 to 70 ms for several seconds. We had expected no trouble before expiry.
2. At the first expiry, requests failed for several seconds although the probe's fsync took 1 to 5 ms.
3. From second 350 on, the file system's discards rose from 40 to 250 MiB/s and took up to 35% of the time. The probe reached 290 ms. The disk still had 23 GB free, so a full disk is not the cause.

So the machines mostly wait at 250,000/s, for ticks, and the work there is in coordination. At 1,000,000/s the tail is the disk's.

## One machine, after the tick, the window records and the failure detector (`2f0c2f31`)

The same machine type, one run of each, and the shares of one node over 8 s. Attaching the profiler makes the JIT compile again, which disturbed the scorer's run. The full size has not been run again.

| Run | Typical; slowest 1%; p99.9 | Limit | A shard's time | The log writer's time | Why the slowest were slow |
|---|---|---|---|---|---|
| 250,000/s, 45 s | 5.1; 7.1; 13.4 ms, at 25.2 µs | 2.6 ms and about 6 µs, as above | Computing 21%, sockets 9%, waiting for the tick 52%, for a socket 18% | 45% on the disk | The three worst seconds had fsyncs of 4 to 6 ms in the probe, which explains only a part of their 21 to 26 ms |
| 1,000,000/s on tmpfs, window of 90 s, 40 s | 5.6; 8.7; 15.5 ms, at 14.1 µs. The generator was late | 2 ms and about 6 µs | Computing 62%, sockets 11%, waiting 27% | 3% on the disk | Not traced. The first expiry no longer failed a request |
| The scorer at 100,000/s, 500,000 cards, 20 s | 12; 59; 90 ms, at 125 µs. It saturates at 226,000/s and 75 µs | 2.6 ms, and about 41 µs by the design's roofline | Computing 40%, sockets 7%, waiting 53%. Within these, 21% in the run queue | 54% on the disk | [Two unpinned shards often shared one CPU](../design/feature-sets.md#the-tail) |

What stands in the way:

- **The scorer computes.** At saturation the shards take 63 of its 75 µs, since all three replicas evaluate the features that a retry needs. The `periodic` threads took another 5.7 µs, for the page faults of growing memory.
- **At 1,000,000/s the shards cost 9.6 µs, exactly as before**, so the changes to rows have not shown at that rate. With the disk taken away the limit holds; on the shared disk it does not.
- **At 250,000/s the machines still wait.** The typical request takes twice the limit.

## Full size, after the concurrent copies (`66cad7c6`)

42 nodes of 4 virtual CPUs and 16 GiB, six generators of 8, 56 partitions, a round trip of 2 ms between zones through tunnels, fsync, no TLS, `wal_size_limit: 2GiB`. One run.
`e5af385d` stored 3.6 billion events, which is **201 GB per zone**, at about 2.4 million/s. The state was 223 GB at the end. The hypervisor stole a median of 13% of a node's CPU time, and 61% of node 8's.
The generators' p99.9 send delay was 2 to 21 ms. **No phase kept the limit**, which is the echo's p99.9 plus 10 ms. The cells give the range of the six generators. 22 of their 24 audits found no violation, and two were ended before their result.

| Phase at 250,000/s | Typical; slowest 1%; p99.9, ms | Limit: the bare echo's median; p99.9 | What the machines did | Why the last were last |
|---|---|---|---|---|
| Steady, 90 s on a full window | 15 to 24; 47 to 91; **127 to 176** | 9 to 14; 39 to 76 | A typical node: 14% in user code, 27% in the kernel, 5% in interrupts, the rest idle or stolen | A node's p99.9 was 30 to 50 ms below 5% of steal, and up to 300 ms above 30%. An echo crosses two nodes, and the requests all 42 |
| Start of all nodes after a kill, without load | Half listened after 17 s, 90% after 24 s, the last after 58 s | About 3 s: a JVM, and 0.34 GiB of windows at 3 CPU s/GiB | Windows took 7 to 14 CPU s/GiB | Four nodes ran a warm-up, probably because the others already served |
| Rebuild of node 22, 14.9 GB | 15 to 36; 150 to 306; **435 to 679** | 8 to 20; 28 to 119 | 31 s of warm-up, then **40 MB/s** under load. Two partitions were done after 178 s, and the others after 351 s, mostly without load | Its partitions now needed node 8 for every commit, so the pacer slowed the copies. The last two came from node 8 at 20 MB/s, while the other source was idle |
| Zone `a` down for 15 minutes | One generator, until the disks were short: 16 ms typical, and 153 ms as the median second's p99.9 | 6; 40 | The loss of the zone delayed requests by up to 1.2 s. After 700 s, the other nodes began to reach their disk reserve, and refused **28 million writes** as `overloaded` | Our sizing: the growth during the run and the retained log left less than the reserve of 7 GiB, on disks of 24 GiB |
| Return of that zone | Half of its nodes had their copies after 60 s, 90% after 96 s, the last after 121 s | About 10 s for 1 GB per node | 31 s of warm-up. 54 replicas copied about 260 MB each | Two replicas copied all 4 GB, because the sender did not confirm their digest |
| The first 70 s of a backup, 285 MiB/s, within a run of 210 s | 15 to 19; 68 to 83; 156 to 160, without the generator on the backup's machine, which had 1,575 | 7 to 27; 26 to 270 | No machine had room for the rest | Not traced |

A drain was refused, as it should be, because no node of the zone had room for a replica. So the rebalance is not measured.

What stands in the way at this size:

- **These machines.** A commit needs two of three replicas, so one slow node is hidden only while both of its peers are up. The test cannot separate the product's tail from the steal.
- **Bounded-stale reads of merchants lag** 72 to 81 ms at the median and 313 to 324 ms at p99.9, against a target of 100 ms. Such a read follows all 56 sources, and so the slowest. Reads of cards lag 6 and 77 to 85 ms.
- **Ownership still moves** about 18 times a minute without a fault, as before.
- A copy does not change to a faster source, and the pacer cannot tell a slow peer from delays that the copy causes.
- The warm-up costs a returning node 30 s on 4 CPUs.

## One machine, after generated code and plain appends (`cbc771b7`)

The same machine type with at most 0.1% steal, one run of each, with a valid generator and without a profiler. The shares come from profiled runs of slightly older commits, in [generated code](../design/generated-code.md) and [plain appends](../design/plain-appends.md).
A run at 250,000/s met 14% steal and did not finish, so that row was not repeated.

| Run | Typical; p99.9 | Limit | Where the CPU goes | Why the slowest were slow |
|---|---|---|---|---|
| 1,000,000/s on tmpfs, window of 90 s, 40 s | 6.7; 14.4 ms, at 11.8 µs. The limit held | 2 ms and about 6 µs | Shards 65%, checkpoints 22% | Not traced |
| The scorer at 200,000/s on tmpfs, 300,000 cards, 20 s | 7.1; 34 ms, at 71 µs | 2 ms and about 41 µs | Shards 77%, of which apply takes 79%; checkpoints 13% | Not traced. Five pinned shards are about 80% busy |
| 600 clients at 250,000/s, nodes of 5 CPUs, 15 s | 9.6; 59 ms, at 35 µs | 2.6 ms | Not profiled | Not traced |

The scorer's tail at low rates was not computation: unpinned shards shared CPUs. What stands in its way now is apply, whose profile is flat. At 1,000,000/s it is the latency of memory, and on the shared disk the host's writeback.

After [further work on apply](../design/scorer-apply.md#on-three-nodes), the scorer held the limit at 160,000/s and took 60.5 µs at 250,000/s, where no shard seems to be saturated and the queue is not traced.
