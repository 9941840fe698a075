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

## At peak

`benchmarks/run --rate 250000 --cpus-per-node 7 --poll-idle-cpus --preload --faults ...` on `ff44bcb0`: one run on a machine of 32 CPUs with 0.09% steal and a p99.9 fsync of 4.9 ms. The generator's p99.9 send delay was 1.01 ms,
just above its limit. No answer was wrong, and no request failed. Each cell has every fault of its kind, which is too few for a median.

| Fault | Gap, ms | Late authorizations | From the first suspicion to the last new owner, ms |
|---|---|---|---|
| Kill | 11.9, 13.1 | 110, 201 | 8, 7 |
| Pause of 1 s | 35.9, 38.5 | 7,109, 3,766 | 7, 9 |
| Zone cut, nodes only | 37.4, 38.1 | 3,687, 3,692 | 10, 11 |
| Link slower by 100 ms | 47.9, 55.6 | 4,233, 7,131 | 15, 23 |
| Disk slower by 500 ms | 15.7, 13.2 | 253, 493 | |
| Slow CPU | 12.5, 13.8 | 5,640, 28,997 | |
| Background pauses of 1%, for 5 s | 21.9, 21.1 | 8,357, 9,671 | No election |
| Pause; cut, with ten times the refunds and no preload | 56.8, 36.0; 35.4, 35.8 | 43,158, 3,786; 3,996, 4,271 | |
| Pause, with `failure_timeout: 10ms` and no preload | 23.3, 32.6 | 2,933, 2,681 | |
| Background pauses, with that setting | 470.5 | 69,679 | 42 changes of owner |

The timeout bounds a pause and a cut: 25 of their 37 ms. A margin of 10 ms reaches 23 ms, but costs far more than it saves once nodes pause for 20 ms, so it is a setting. The cause of its gap of 470 ms was not traced.
The first fault of a run made more authorizations late than the next, which suggests code that is still cold.

Each slow link cost two epochs, because the logs grew during the PreVote. A follower now drops the owner's entries for the first 10 ms of it. In the simulator that leaves one epoch; it was not measured at peak.
A slow CPU raises no suspicion, so its partitions move only when the [stall meter](stalls.md) reacts.

An earlier run on a host with 4 to 8% of steal had gaps of 31 to 558 ms, and took up to 33 s to recover: recurring delays had raised the timeouts to between 140 and 500 ms.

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
