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

## Machines that stay noisy

On 36 separate machines with 11% of steal time, ownership moved about 20 times a minute without a fault. The nodes' logs showed the holds: a partition left its preferred owner,
returned after 14 or 44 s, and often left again within 10 s. The preferred owner qualified in any 3 s under 25%, however much quieter the current owner was.

| Option | Verdict |
|---|---|
| Longer holds | Tried earlier. They also delay the return after a stall that has ended |
| The limit of 12% for the preferred owner too | Tried earlier. Ownership then does not return while all machines are busy |
| That limit only after a handover for stalls, and only while the replica's average of 30 s exceeds the owner's by over 4 points | **Chosen.** It takes three unused bits of the penalty |

In `OwnershipTest`, one node stalls for 15% of the time with bursts of 35% every 20 s, and its peers for 4%. Ten minutes had 22 epochs before, and 4 after. The machines were not measured again.

## A stall that ownership causes

With a hold of at most 40 s, a node that stalls only while it owns a partition lost and regained it every 43 s, for ever. That is a cycle which sustains itself. The holds are now 10, 40, 40, 40, 160 and 640 s, and
advance only if the stall returns within 30 s of the last hold. In `OwnershipTest` such a node causes 12 epochs in 15 minutes, where the 43 s cycle gives about 42, and then two in 11 minutes.

A hold of 160 s [was once a defect](../bugs/replication/ownership-on-busy-machines.md), because it came with the third stall. The price now is that a node which has stalled on five returns in a row, and then recovers,
waits up to 11 minutes for its partitions. The test of that defect is unchanged apart from its name, which had promised a minute after any number of stalls.
