# The benchmark of repeated faults, and its preload

## Problem

Work on failover needs the median and the worst gap of 20 faults of a kind, on a full window, for two builds. The fault suite injects each kind once with random durations, checks
limits, and attributes a late request to the interval in which it ended. Filling the window took 5 minutes of every run.

## Choices

| Question | Choice | Rejected, without building it |
|---|---|---|
| Where it lives | An option of `benchmark`, which calls the suite's injectors | A command of its own, which would repeat the setup and the report of the host and the resources |
| Which fault made a request late | The one during which it was due, in ticks of 100 ms | The time of completion: a timeout ends 2 s later, when the next fault has begun |
| A slow disk | An agent that delays the return of `FileChannel.write` and `force`. Its jar holds its one class, so it runs in nodes of 0.3.0 | The `blkio` controller limits rates instead of adding latency, and needs root and a block device. A preloaded library needs a C compiler |
| A slow CPU | SIGSTOP for 3 ms of every 4 | A CPU quota, which is the same with a longer period |
| Elections | The increase of the partitions' epochs, from the status | The nodes' counters, which a restart resets |
| A full window | Backdated authorizations through the client, as part of the run's history | `benchmarks/preload`: it writes the current build's formats, and its hot keys are not the run's |

The agent does not see I/O through native calls. A fault during which a node made no delayed call therefore fails the run. If the log alone stops using `FileChannel`, the agent must follow it.

**A zone cut was not one event.** It ran `nft` four times, so the first link failed before the last, and failure detection had a head start on the gap. One transaction in the
zone's namespace now drops what comes in, and marks what goes out for its destination to drop. Dropping it on the way out would fail the sender's write instead of losing the packet.

**The preload ends when it has caught up with the clock**, so it needs no estimate of the cluster's rate. It sends about a quarter more events than the window holds at five times the rate.
Its writes are recorded on a clock that is 30 days behind the traffic's, because the start of the traffic is not known yet. Only their order and positions are checked; later answers check their values.

## A first run

Nodes of 0.3.0 with only the first-tier compiler shared four busy CPUs with the generator, at 3,000/s and two faults of a kind. The figures show that each injector has an effect, and nothing about the peak.

| Fault | Gaps, ms | Seconds until the next fault |
|---|---|---|
| None | 18, 19 | 3 |
| Kill; the node's return | 125, 170; 68, 89 | 12 to 14 |
| Planned restart; the node's return | 21, 29; 41, 43 | 12 to 14 |
| Pause of 30 ms; of 10 s | 48; 133 | 1; 15 |
| Zone cut, nodes only | 130, 224 | 8 to 11 |
| One-way cut | 207, 123 | 8 |
| Link slower by 10 ms; by 2 s | 63; 192 | 3; 12 |
| Disk slower by 10 ms; by 2 s | 23; 26 | 3; 7 |
| Slow CPU | 30, 33 | 17 |
| Stall of all disks for 80 ms | 86, 90 | 1 |

Most of the time between faults is the wait for ownership to return. On the same CPUs the preload sent 51,000 events/s.
