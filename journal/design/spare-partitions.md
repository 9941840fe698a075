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
