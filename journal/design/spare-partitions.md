# Spare partitions

The partition count cannot change, so a cluster that is to grow starts with many replicas on each shard. The target is 192 partitions at 25% more CPU than 12.

## Problem

`Shard.poll` polled every replica in every iteration, and each poll ran the replica's checkpoints, comparison and expiry. 192 partitions saturated two shards per node at 20,000/s.
That was the idle cost. Under load there is a second one. At 250,000/s a partition gets one event per millisecond, so nearly every event has a log entry of its own, and its
delta a run of its own. Each of the three replicas then loads about 200 cache lines of its object graph for one event. `ClusterBenchmark`, where one core's cache holds
all replicas, took 17.6 µs per authorization and node with 192 partitions and 2.4 with 12. Its profile is flat: the top frames are the first access to some object.

## Decisions

| Change | Why |
|---|---|
| `PollSchedule`: a shard polls the replicas with input or a due deadline | A lookup of a replica wakes it, so a new kind of input cannot forget to. A missed wake-up costs at most one heartbeat interval |
| Periodic work runs every 0.3 ms × the shard's replicas, and page verification every 2 ms × that number | One budget per shard. Each replica is smaller in proportion, so a pass over all pages takes as long as before |
| Heartbeats fall due at common instants | The groups of a shard share wake-ups and packets |
| `EntryPacer`: at most 5,000 entries/s per shard, for which an owner waits up to 4 ms | It bounds the second cost. With one owner per shard it never acts |
| A round of proofs at most every 24 µs × partitions, instead of 8 | A round costs every partition eight messages, as much as an entry |

## Measurements

Three nodes of 7 CPUs and 4 shards, 250,000/s from empty state, 4 s per row within one run for each partition count, all with `PollSchedule`. CPU is that of the shards.
The [tick](tick.md) is 800 µs where it is on.

| Partitions | Tick | Entries/s per shard; µs of round interval per partition | p50 ms | Shards, µs |
|---:|---|---|---:|---:|
| 12 | Off | | 5.0 to 5.3 | 17.7 to 20.5 |
| 12 | On | | 5.4 to 5.5 | 15.9 to 17.4 |
| 48 | Off | No limit; 8 | 5.2 | 26.6 |
| 48 | Off | 5,000; 24 | 5.2 | 25.7 |
| 48 | On | 5,000; 24 | 5.6 | 21.6 |
| 48 | On | 2,500; 48 | 6.0 | 19.6 |
| 192 | Off | No limit; 8 | 6.3 | 39.6 |
| 192 | Off | 5,000; 24 | 7.3 | 34.6 |
| 192 | On | No limit; 8 | 6.2 | 37.3 |
| 192 | On | 5,000; 24 | 7.2 | 29.7 |
| 192 | On | 2,500; 48 | 9.1 | 28.4 |

With the final settings, one run each of 8 to 10 s from empty state, on a slower host:

| Rate | Partitions | CPU µs: all threads; shards | p50; p99.9 ms |
|---:|---:|---|---|
| 20,000/s | 12 | 283; 212 | 3.9; 7.0 |
| | 192 | 358; 278 (**26% more**) | 4.1; 19.8 |
| 250,000/s | 12 | 28.1; 18.2 | 5.5; 24 |
| | 192 | 42.3; 32.7 (**50% more**) | 7.6; 36 |

The generator was late in both runs at 250,000/s, with 0.6% of steal time.

## What stands in the way

With 48 replicas on a shard, apply is half of the engine's time, replication 15%, delta streams 8% and periodic work 6%, with no frame above 3%. An entry of three events gives its prefetch nothing to overlap, and a run of one
delta pays the whole header. Halving the entry limit again saved 1.3 µs for 1.9 ms. The target therefore needs several partitions to share one log and one state until they move, which is a split in all but name.

A later pair of profiles at 250,000/s, 10 s from empty state, divides the difference. The run with 192 partitions had 3.3% of steal and the other 1.0%, which inflates it.

| Shards, µs per authorization | 12 partitions | 192 |
|---|---:|---:|
| Apply | 6.2 | 15.6 |
| Proposals and early sends | 1.3 | 3.8 |
| Replication: messages received, and polls without apply | 0.6 | 3.1 |
| Delta streams and their rounds | 0.7 | 2.6 |
| Requests and reads | 1.1 | 2.4 |
| Sockets | 3.4 | 3.3 |
| All | 18.0 | 37.3 |

We had planned heartbeats, acknowledgements and proofs per pair of shards. All replication messages and all delta rounds together are 4.4 of the 19.3 µs, so that cannot reach 25%, and it was not built.
Half of the difference is in apply, where each event writes to the cold end of its partition's buffers and each delta to the state of its own pair of partitions.

What did help is a cheaper miss. ZGC's heap is shared memory, which gets no huge pages by default, and under nested paging a miss of the TLB costs several memory accesses. `HeapPages` collapses the heap during the warm-up, which takes 3 s per GiB on a busy machine.
The pages stay huge across collections. `ClusterBenchmark` with 48 replicas per shard, four simultaneous runs on a loaded machine, with the heap on a tmpfs of huge pages:

| Heap | µs per authorization and node |
|---|---:|
| ZGC | 22.7 |
| **ZGC on huge pages** | 20.7 |
| The same with compact headers, not adopted for 2% | 20.2 |
| The serial collector on huge pages, whose pauses rule it out | 18.8 |

Real nodes with 192 partitions, huge pages and compact headers took 38.9 µs in all and 32.5 on the shards, against 27.1 and 19.0 for 12 partitions with neither and under the profiler: still **43% more**.
The [longer tick](tick.md#a-longer-tick-for-a-shard-that-is-short-of-cpu) would save a few more microseconds for up to 3 ms, but those shards were too little busy to get it.

So the count has two defaults. The shipped `node.yaml` has 48, because a real cluster cannot change it. Local clusters keep shards × nodes, and so do the published figures.
A shard's replicas share the memory of eight checkpoints; its cost in merges was not measured.

## Checks

The simulator has at most four partitions, so its owners never reach the entry limit. We ran 150 seeds of `--moves --schema-changes` once with a limit of 50 entries/s and periodic work every 7 ms per replica. No safety invariant failed.
One seed timed out waiting for a schema switch, while its owner was still logging the digests that advance log time. A fault test of real nodes with 48 partitions verified every answer through one kill, but the machine was too busy for its other faults to start.

## Growing

```
export VELOCITY_NODE_JAVA_OPTIONS="-Xms384m -Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
bin/velocity cluster start --directory D --partitions 48 --shards 1 --cpus-per-node 0
bin/velocity load --directory D --rate 3000 --duration 80s --set connection_count=9 &
sleep 10; bin/velocity node add --directory D --count 45
```

On 32 CPUs the cluster had 48 nodes and no remaining move after 26 s, and was healthy. The load had no violation and one `no_quorum` in 240,662 authorizations. A fifth of them were late: the nodes were cold, and 45 JVMs started on the same CPUs.

The first map gave nodes whole runs of three partitions, so 48 partitions on 12 nodes per zone were 6 replicas on some and 3 on others, and a node with three replicas had all on one shard. Nodes now differ by at most one replica.

## Scale-out

Nodes of 2 shards with an owner on each, the hot merchant, six clients, unpinned on one machine of 32 CPUs, 8 s from empty state, one run each:

| Nodes | Rate | CPU µs without the compiler: all threads; shards | CPUs of the busiest node; mean |
|---:|---:|---|---|
| 3 | 125,000/s | 32.6; 21.5 | 1.65; 1.49 |
| 12 | 500,000/s | 36.4; 24.6 | 2.17; 1.73 |

That is 90% of linear for all nodes together and **76% for the busiest**, whose figure includes its compiler. The larger run filled the machine, with 2.2% of steal time and a median of 18 ms, so it is weak evidence.
By count, the hot merchant adds only 15% to the deltas of its nodes, which is 3% of their CPU. Each shard also exchanges deltas with three more nodes.
