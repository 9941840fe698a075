# The metadata group and rebalancing

The cluster was static: every node and client computed the placement from the configuration. Adding a machine meant a new cluster.
All timings below come from a 32-core machine that ran other builds and clusters at a load average of 26 to 70.

## What the log holds

| Option | Result |
|---|---|
| Commands, applied by every replica | Not built. The planner needs measured load, which only the receiver of the reports has, so the load would have to be logged too, and every release would have to plan identically |
| The whole state, computed by the leader | Chosen. Applying an entry means adopting the higher version. A checkpoint, a peer's copy and a log entry are then the same thing, and a node that is no replica learns the state by the same rule |

The cost is the entry's size: 1.1 KB for 48 partitions and 79 KB for 4,096 with 6,000 planned moves, plus the schemas. The scheduler
batches its changes every 50 ms. The group uses the shared write-ahead log as partition 4096, which gives it the disk verification of
the partitions, and it checkpoints after every entry so that it does not pin log segments.

## Who decides to move

A planner that runs continuously needs damping, and a mistake in it moves gigabytes. Instead a command computes a plan, the plan is
replicated state, and a scheduler works it off from the state and the latest reports. A new leader continues it, `--dry-run` is the same
computation, and nothing can oscillate. The price is that a new hot merchant needs a `rebalance`.

Weights are small integers (4 at the median load, half of it for data), and a move must narrow a gap by 2 more than its weight. With one
partition at 13 times the load and ±10% of noise on all, the first plan moved three replicas per zone and twenty further plans were empty.

A partition moves in one zone at a time. The other two replicas are then a majority of both halves of the joint configuration, so a dead
target can be replaced by another.

## Wrong guesses

**Planning on the metadata thread.** It looked like microseconds of work. In a cold JVM it took longer than the election timeout of
200 ms, so the leader would have been deposed before it could propose, and the client would have repeated the command at the next one.
The tests with 6 and 12 partitions did not show it; timing a large input did. Commands and scheduling now run on another thread.

**Replica sets.** Preferring a move that leads to an existing set gave the minimum when each node is split in two, which is all that the
first tests did. With many new nodes, the first move to each one created a set at random. A second preference, for nodes of equal rank in
their zones, restored the minimum.

| Partitions, nodes | Planning, ms | Sets before | Sets after | Moves before | Moves after |
|---|---|---|---|---|---|
| 48, 3 → 12 | 386 | 25 | 4 | 110 | 114 |
| 288, 3 → 48 | 547 | 259 | 16 | 848 | 857 |
| 768, 12 → 48 | 730 | 112 | 16 | 1,784 | 1,824 |
| 4,096, 24 → 48 | 4,032 | 23 | 16 | 6,178 | 6,178 |
| 4,096, 96 → 192 | 2,316 | 95 | 64 | 6,282 | 6,282 |

Moves include changes of ownership. The times are from one JVM, in this order.

## Shards

The old formula derived the shard from the number of replica sets, so a new node would have changed the shard of every replica. Each
replica now has a slot in the map, and its shard is the slot modulo the node's shard count. Moving whole runs of three partitions would
have emptied half of a node's shards, so single replicas leave the fullest shard. The plan, not the scheduler, chooses slots: the three
zones then get equal ones, and replication needs no hop between threads.

## Starting without a map

The initial map is dangerous after the first move: it would delete replicas that have arrived since. A node without a copy therefore asks
the configured nodes first. It founds a cluster only if none answers, `join` is off, and its disk has no partition outside the initial map.

## Latency during moves

10,000 authorizations per second, 24 partitions, 2 ms between zones. Each cell is the highest p99.9 of a second, in ms.

| Phase | Run 1, from the log | Run 2, 31 checkpoint transfers |
|---|---|---|
| 3 nodes, after the first seconds | 36 | 43 |
| 3 → 6 | 299 | 307 |
| 6 → 12 | 579 | 566 |
| 12 nodes, no move | 118 | 305 |
| 12 → 3 | 531 | 349 |
| Load average | 33 to 63 | 26 to 44 |

Run 2 had 1.6 million authorizations and about 200 MB of state; its three changes made 34, 39 and 54 moves in 11, 18 and 15 s.
Neither run had an error or a violation. Twelve nodes had a median of 18 to 34 ms without any move, so the machine was the limit there.
To separate the move from the cold JVM, a third run added one node (180 ms), drained it (60 ms), added it again warm (108 ms) and drained
another (157 ms); seconds without a move reached 85 ms. That suggests a cold start but is within the noise. The new node owned its first
partition 1.3 s after it began to listen. Keeping ownership away from it for longer was not tried. This needs separate machines.

## Faults

`fault-test` replaced 14 nodes in two runs (seeds 5 and 6, with 3 and 6 nodes): dead ones, and live ones with a kill, a pause or a zone
cut in mid-move. There was no violation. The in-process simulation of the group passed 1,000 seeds with crashes, pauses and 10% loss before
planning moved to its own thread, and 300 after.
