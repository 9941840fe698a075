# Stalls of one node

## Problem

A node that is stopped for 30 ms and runs for 20 ms in turn never misses an election timeout, so it kept its partitions. It also kept
forwarding its zone's writes. More than half of all authorizations therefore passed through it.

## Options

| Signal | Verdict |
|---|---|
| The length of a shard's iterations | Rejected on paper: overload lengthens them on every node, and a handover then adds work |
| The lateness of one timer thread per node | Rejected on paper: it misses one stalled CPU under a pinned shard |
| Steal time from the kernel | Rejected on paper: it misses quotas, signals and safepoints |
| Elapsed time, less the thread's CPU time and the sleep that it asked for | **Chosen.** It costs one system call per iteration, and an idle shard wakes every 10 ms |

An owner hands over above 25%, to a follower under 12%. The gap keeps ownership still on a machine that is busy everywhere.

## Result

`fault-test --rate 20000 --duration 20s --faults throttle --shards 1 --seed 5`, one run each, at a load average of 60 to 100.

| Stall meter | Late requests during the first 10 s of throttling | Longest gap ms |
|---|---:|---:|
| Off | 50,074 | 41 |
| On | 6,834 | 43 |

A node that loses 5% of its time stays an owner. Its requests wait for each stall, because a write has no second attempt until it fails.
