# The tick of a busy shard

## Problem

At 250,000/s a shard ran about 1,800 iterations per second under the [write limit](write-pacing.md), and the loop was self-clocking: CPU that was saved on rows went into more iterations.

## Measurements

Three nodes of 7 CPUs and 4 shards, 12 partitions, a round trip of 2 ms, an fsync of 0.4 ms, from empty state. The settings changed every 4 s within two runs, so each figure is about 3 s; equal
settings differ by up to 15% in CPU. "Early" sends replication messages and submits the log before apply. A node's shards tick together unless stated, and each node has a random phase.

| Tick, µs | Variant | p50 ms | Shards, µs | Log writer, µs |
|---:|---|---|---|---|
| None | The write limit | 5.01, 5.23, 5.26; cold 5.82 | 17.9, 20.5, 17.7; cold 21.0 | 1.8 to 2.3 |
| 600; 800; 1,000 | Each shard has its own phase | 6.06; 6.13; 6.48 | 18.8; 15.6; 14.3 | 2.0 to 2.2 |
| 600; 800 | | 5.33; 5.77 | 17.4; 15.6 | 2.2 |
| 800; 1,000 | Early, each shard has its own phase | 5.42; 5.88 | 15.1; 14.7 | 2.2 |
| 800; 1,000 | Early | 5.40; 5.64 | 15.9; 14.9 | 1.9; 1.6 |
| 600; 700; 800; 1,000; 1,300 | Early, and the log writer waits up to 150 µs for all shards | 4.84; 5.13; 5.45, 5.54; 5.91, 5.61; 6.83, 6.89 | 17.5; 16.5; 16.8, 17.4; 14.5, 14.7; 13.5, 14.0 | 2.1; 1.9; 1.8; 1.5; 1.2 |
| 700; 800; 1,000; 1,300; 1,400; 2,000 | The same, and all nodes have one phase | 4.85; 5.33; 6.46; 6.18; 5.98; 8.10 | 17.9; 16.0; 14.7; 13.7; 13.0; 10.1 | 1.9; 1.7; 1.4; 1.3; 1.2; 0.8 |
| None; 800 | At 750,000/s, early | 5.89, 5.78; 5.65 | 9.7, 9.0; 8.2 | 0.7; 0.6 |

An iteration costs about 118 µs, and the rows about 8.5 µs per authorization. A write waits for a tick four times: at its zone's replica, at the owner, for the fsync, and at its replica again. That is 2.5 ticks on average.

## Decision

A busy shard runs once per 750 µs, sends early, and ticks with the other shards of its node. That is the longest tick that keeps the former median. By the table it saves about 3 µs of 21 at 250,000/s, and 1.2 µs at 750,000/s.

| Option | Verdict |
|---|---|
| Send before apply (`RaftReplica.sendEarly`, `ShardHost.flushReplication`) | Kept: 0.35 to 0.4 ms at equal CPU with 12 partitions, and 1.5 ms with 192. At 2.5 ms of latency per ms of tick, that pays for 150 µs of tick |
| A node's shards tick together | Kept: 0.3 to 0.6 µs less in the log writer. It costs nothing, since a tick is a multiple of the monotonic clock. In the zone lab that also gives all nodes one phase, which was 0.1 ms better at 800 µs and 0.7 ms worse at 1,000 |
| The log writer waits for all shards | Rejected: no change in CPU or latency. We had expected one write per tick instead of two, but its wake-up already takes as long as the shards differ |
| Align the nodes' phases with the link delay | Rejected. It gains 0.9 ms only where the tick just exceeds the delay (1,400 µs here), and 100 µs less loses a third of that |
| Two phases: entries every 1.4 ms, and commits 0.7 ms later | Not built. We estimate 2 µs less at the same median, but only with clocks that agree within 0.1 ms and a round trip near 2 ms |
| Clients read answers without their pause | Not built: 0.25 ms, but each reply of a shard would then pay for waking the client |
| A tick below 20,000 requests and events per second | Rejected. At 20,000/s on 12 shards the median is 3.9 ms, which a tick would raise to about 5. The shards then use 4.2 CPUs, so the loop is still self-clocking there |

A trace of one busy shard showed 3.7 sends, 3.4 receives, 1.5 futex calls, one `epoll_wait` and one reading of the CPU clock per iteration.

Three smaller changes were not measured by themselves. An owner no longer announces a commit that the follower computes itself. Incoming links delay their TCP acknowledgements, which were half
of the time in `recv`. And a replica drops the entries that all peers have, which took the collector from 2.2 to 0.3 µs with 192 partitions.

## A longer tick for a shard that is short of CPU

At 1,000,000/s shards were 71% busy, with 192 partitions 68 to 76%, and with the scorer 70 to 85%. Near saturation the fixed cost of iterations buys no latency, because it adds to the queueing.
`LoadMeter` doubles the tick once a shard has used 80% of its CPU for about a second, and halves it again below 60%. The measure is CPU time and not events, because a scorer's event costs several times as much.
At 250,000/s with 12 partitions shards are 40% busy, so nothing changes there.

| Evidence | Gain |
|---|---|
| The table above, 800 against 1,400 µs with one phase | 3 µs of 16, for 0.65 ms of median latency. A link of 1 ms takes two short ticks or one long one |
| Three engines without sockets, batches of 1,000,000/s, paired runs | 11% of the engine's time |
| Three nodes of one shard with 48 partitions at 50,000/s, on four saturated CPUs, one run each | Shards 32.2 to 29.5 µs |

The first thresholds were 60% and 42%, which was a wrong guess. One run at 1,000,000/s then had the long tick throughout, with shards 74% busy, a window of 45 s, the profiler and 1.2% of steal. Its median was 8.8 ms instead of
about 5.6, and its p99.9 in quiet seconds no better, at 15 to 20 ms. An iteration of 1.1 ms and a link of 1 ms probably take two long ticks per hop. So the long tick is now only for shards that would otherwise come close to saturation.
No alternating runs have compared the two ticks there. Only two lengths exist, so that a node's shards still share every long tick.

## What stands in the way

The target of 22 µs needs shards at about 14 µs with a full window. A later run on a slower host, with an fsync of 0.6 ms and 0.6% of steal time, had 18.2 µs on the shards, 28.1 µs in all and a median of 5.5 ms from empty state.
Each further 100 µs of tick saves about 1 µs and adds 0.25 ms. Of an iteration's 118 µs, about half is in sockets: four sends and four receives, with two peers and two clients. About 30 µs are the log entry on its three replicas.
An fsync that outlasts the tick costs a write a second one, and the tick does not adapt to that.
