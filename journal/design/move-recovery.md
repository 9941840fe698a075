# Moves that cannot complete

## Problem

Release 0.1.0 had three ways to lose availability through a routine operation, each shown on real processes.

- A drain to disks that were too small filled them, and 80 to 100% of appends were refused. The planner knew no sizes, and
  each copy checked only that it alone fitted into all the free space, reserve included. A cancellation had to wait for
  the running move, which could not finish.
- A move's target died, and then a node of another zone. The first move could be redirected only while both other zones
  were up, and the repair could start only once the first move had ended.
- A paused checkpoint source stopped appends for 39 s.

## Design

- **Every report carries the disk:** free space, reserves, the log's remaining growth, and the size of each partition,
  sampled together. `NodeSpace` subtracts what is still on its way to a node. The planner, the scheduler and the check of
  `node drain` all use it.
- **Three thresholds.** A move is taken back when the target would refuse writes. A repair starts with half a reserve
  more than that, and any other move with a whole reserve and the log's growth. The gap prevents a loop of starts and
  cancellations. With the larger margin, a node could not replace a well-filled one of its own size.
- **Taking a move back has no precondition.** It only restores the old target, and the partition's log confirms it.
- **A repair waits for no other move.** The replication layer already changed several zones in one joint configuration.
- **An address that a command replaces is recorded,** and no longer overrides the map from a configuration file.

## Considered, not built

| Option | Why not |
|---|---|
| Only a check at the receiver | The move would stay running and block its partition, and the operator would get no refusal. It remains as a second check |
| Take a move to a dead node back only when it blocks a repair | It saves a partial copy after a long restart, but keeps a state that every other rule must handle |
| Let the map always override the configuration | A whole cluster could no longer change its addresses while it is stopped |
| Refuse a new address for an original node | Moving one machine would need a full copy under a new id |
| Let a voter copy from a follower when the owner's disk hangs | After accepted data loss, a follower can hold a checkpoint of the abandoned timeline. An owner with a stalled log hands over anyway |

## The hung source

All runs copied 6 partitions on a 32-core machine that other work kept at a load average of 20 to 130, so they are not comparable in detail.

| Step | Appends refused for | Cause in the log |
|---|---|---|
| A watchdog on the running fetch | 36.7 s (755 MiB) | A queued fetch started after its source had fallen silent. The watchdog ignored such peers, so it waited 30 s |
| Queued fetches fail at once; no rate limit while writes wait; loading on another thread | 7.8 s (288 MiB) | The source was replaced after 1.0 s. Two copies at a time then took 2 s each, in three rounds |
| Up to eight urgent copies at once | 9.2 s (246 MiB) and 7.0 s (262 MiB) | In the first run the source was replaced within about 1.2 s. The copies took 4.3 s and 1.7 s in all, and about 5 s followed the last one |

The goal of 5 s without appends was not met in any run. After the copies, a JVM that has just started rebuilds the windows and
applies the rest of the log, and the last two runs had a load average above 120. Those phases were not timed, and no run had an idle machine.

## Evidence

`MoveRecoveryTest` runs the real commands, planner and scheduler over simulated partitions. With the earlier scheduler, and
a cancellation that does nothing, 21 of 60 seeds failed: 20 started a move that did not fit, and one never finished its moves.

Seeds 1 to 7,950 passed, before the check of memory was added, which the simulator does not model: 59,195 started moves,
1,479 destroyed targets, 10,092 other destroyed nodes, 2,494 full targets and 2,278 refused drains. The operator had to plan again 4 times.

On real processes, a new node with a volume of 170 MiB took 2 of its 6 replicas. `status` then named it, all probe appends were
accepted, a drain onto it was refused, and `rebalance --cancel` made the cluster healthy.

One earlier failure, seed 155, was the test's: a node filled and died between two reports, and the check used a capacity
that it had never reported. The check now uses the last reported one.

## Limits

- A joint configuration needs two voters of each half. If the target and a voter of another zone die within those
  milliseconds, the partition waits for one of them: the two may have committed writes that no other replica has.
- A partition's size is that of its checkpoint. Changes that are still in memory count only once they are written.
- A replica's memory is estimated as the mean of its node. The estimate therefore stops no repair, and takes no running move back:
  a partition far above the mean would start and stop for ever. Such a target needs `rebalance --cancel` or a drain.
