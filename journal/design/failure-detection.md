# Failure detection and the gap of a failover

## Problem

At 250,000/s a kill, a pause or a cut silenced a partition for 95 to 105 ms, and made 13,000 to 18,000 authorizations late. A slow link moved nothing at all, because input still arrived.
The clients of the failed node's zone waited 200 ms for their own timeout. [The earlier design](failover.md) has the timeline: 73 to 83 ms of it were detection.

## What detects a fault

| Option | Verdict |
|---|---|
| The silence of a node on all connections, as before | Misses an owner that sends but hears nothing, or hears late. The simulator did not run it |
| Heartbeats on a thread and a socket of their own | Rejected on paper: they must report each shard's progress, and miss a stalled link between shards |
| The freshness rounds of each partition | Rejected on paper: no new message, but each of 192 partitions would learn its own timeout, and idle ones need two timeouts |
| **A round trip between two shards' loops** | Chosen. One measure covers a pause, either direction of a cut and a slow link. Under load it adds 15 bytes to packets that are sent anyway |

The default margin of 23 ms is the lowest that ignores pauses of 20 ms from the first one on. An adaptive timeout can start lower, but learns only from an election.

**The end of a process** needs no timeout. Linux frees a killed process's memory before it closes the shared descriptor table, so resets came 100 ms late. A thread with a private table
closes it as it ends, without waiting for the memory, unless it is the last thread. That replaced the plan of a watcher process with a robust mutex. `unshare` is forbidden in most containers, and `close_range` is not.

## The timeline

One pause of the owner in the simulator, with 1 ms between zones and syncs of 0.2 to 1 ms. After a reported exit, the same steps start at 1 ms.

| ms | Step |
|---:|---|
| 23.9, 24.1 | Each follower suspects the owner, and sends a PreVote request |
| 25.0 | The better one takes the other's request as its PreVote, and syncs its own vote |
| 25.7, 27.4 | The vote request leaves, and the synced vote |
| 28.4 | It has won, and sends the epoch's first entry |
| 31.2 | That is committed with the former owner's last entries, whose writes are answered. The held writes are logged |
| 34.3 | They are answered |

So the gap is the timeout plus 7 ms, and the backlog ends 3 ms later. Not built: requesting votes before the candidate's own sync, which saves one sync, and counting the former
owner's entries as committed once both survivors have them, which saves 3 ms. Both change the rules on which safety rests.

## What went wrong

| Guess | What showed it wrong | Now |
|---|---|---|
| The followers' logs stand still during a PreVote | An owner that hears nothing goes on appending, so each follower saw its own log as the better one. The split vote waited for the 200 ms timeout | A replica that refuses a vote, which the candidate needs, starts a PreVote at once |
| Two followers that suspect the owner are right | A stall of the whole network made every node suspect both others, and partitions moved when it ended | A suspicion counts only while no other voter has been suspected for 5 ms |
| A resent write may be answered as a duplicate, as after a client's retry | 3 of 2,293 simulator seeds: one call was refused, the other was a duplicate, and yet the write had taken effect | Such an answer becomes `outcome_unknown`, like a refusal |
| Any follower may forward during an election | A replica that was moving away took writes, and was removed before their answers | Only a voter outside a change of voters |
| Sixteen seconds of history suffice | See below | `StallHistory` |

## Machines that stall

The simulator paused each of three nodes for log-normal times with a median of 5.5 ms, up to 380 ms. The cells are changes of owner of three partitions, returns included, in the first minute and in the next four.

| Share of the nodes' time | Without heartbeats | Eight stalls above the recent timeout double it | Eight stalls above 42 ms or that timeout quadruple it (chosen) |
|---|---|---|---|
| 10, 20 and 30% | 4; 8 | 16; 22 | 16; 8 |
| 2, 5 and 10% | 0; 0 | 17; 9 | 16; 2 |
| 0.2, 0.5 and 1% | 0; 0 | 13; 23 | 10; 16, and 6 in the next five |

A noisy cluster so pays about eight elections per node once. The history ends after eight mean intervals without a stall, so a period of overload does not slow failovers for long.

On real nodes that shared two CPUs with the generator, there was no election in 61 s with pauses of 5%, and none in 46 s of overload at 40,000/s.

## Checks

The rules for votes and commits are unchanged; only the moment of a campaign is. The model of [clean reboots](clean-reboot.md) lets any replica campaign in any state, and its six small configurations passed again, with 11 million states.
`SuspicionScheduleTest` enumerates 3,969 schedules of real replicas, and also bounds the time to an owner. It fails without the rule for split votes.
