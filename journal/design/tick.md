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
