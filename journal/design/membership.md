# Membership changes

## Problem

A replica must move to another node while the partition serves. Every commit has to stay in two zones although one zone holds two
replicas for a while. Nodes get the cluster map at different times, a deleted replica looks like a lost disk, and the
[verification of a disk](disk-verification.md) asks "every other voter", a set that now changes and may include a dead node.

## Design

- **The owner derives each step** from its log and the map: wait until the learners keep up, commit the joint configuration, commit the
  final one. Nothing records a move's progress, so any later owner continues it. A joint configuration always ends in its new half; a
  changed target is a further move.
- **A configuration carries the target's version,** and an owner ignores a target that is not newer. A cancelled move also commits its
  version, with the same voters. Only then may the abandoned target delete its replica: until then a stale owner could still promote it.
- **Learners are not logged.** The owner replicates to every holder in the map. The old replica thus becomes a learner, and serves its
  zone's reads until the map drops it, however long the metadata group is down.
- **An owner that leaves hands over inside the joint configuration,** so an owner is always a voter of its latest configuration.
- **Reads of a learner, and of a voter while joint,** are proven by the owner's next round. They cost two round trips instead of one.

## What the first design missed

All of these came from reasoning, not from failing seeds.

| Case | Rule |
|---|---|
| A learner that replaces a dead node cannot hear from every voter | The owner verifies it alone, after a freshness round that starts after the nonce, if its committed latest configuration lacks that voter |
| The final configuration reaches only outgoing voters, and the owner crashes. They refuse votes for shorter logs and cannot campaign | Learners get only committed entries, and a log copy serves only durable ones |
| A candidate of the previous or next configuration holds a vote or acknowledgement that a wiped voter has forgotten. It is not asked, so it never drops it | If any answer's map shows a change, the voter moves to the next epoch and collects the answers again. That costs one election for a reboot during a move |
| Only the wiped owner knew of the move, so no answer shows it | The owner enters the joint configuration only when a quorum has the map |
| A replica restored from an old copy asks voters that have since deleted their replicas | Answers carry the last completed version, and an earlier configuration proves nothing |
| A node is promoted, and then acts on an older map that tells it to delete its replica | A learner is promoted only once it reports the target version |
| Two followers with different maps each think that they outrank the other, and neither grants a PreVote | A candidate states its rank, and node ids break ties |

One came from reading the transfer code afterwards. The replica in the learner's zone can have a checkpoint older than the owner's first
entry, and a second copy is not incremental, as I had assumed. Every replica now takes a checkpoint when the target changes, and the owner
names the lowest index that its log continues. That fix had a defect of its own, which only a real cluster showed: an owner that got the
map last released its log up to its own new checkpoint, so 1 of 6 partitions was refused by both followers for 4 s and then copied from the
owner. The owner now releases nothing more from the moment that it has a learner.

## Considered, not built

| Option | Why not |
|---|---|
| Add the new voter, then remove the old one | Four voters need three for a commit, so with a dead node being replaced, every commit would wait for the newest replica |
| Learners in the log | Two more entries per move, and a removal step that must wait for the map anyway |
| Letting a removed voter campaign until its removal is committed | Verification would have to hear from it, and it may be dead |
| Leaving a joint configuration toward its old half on a cancel | It saves one short move, and doubles the cases |

## Evidence

40,000 simulator seeds with moves passed: 176,615 completed moves, 168,181 targets set on a moving partition, 16,744 destroyed nodes and
40,444 wiped or restored disks. Another 30,000 passed after the last change to log retention.

Node 1 of three local nodes with 6 partitions was replaced under 15,000 events/s, on a machine whose load average was 28 to 68 on 32
cores, so the gaps are noisy. No run had an error, an unknown outcome or a violation. The longest gap without an acknowledgement was 214 ms
in the first run, in which one partition went through three epochs for a reason that was not found, 88 ms in the second, and 181 ms in the
third. The third had the retention fix, and copied all 6 checkpoints from the same zone at the first attempt.

## Injected defects

Each row changes one expression in `raft` and runs seeds 1 to 4,000 with `--moves`; a run stops at about 10 failures.

| Defect | First failing seed | Invariant |
|---|---|---|
| Any two voters commit, also those of one zone | 19 | `P2_DURABLE_IN_TWO_ZONES` |
| No joint configuration | 43 | `P6_ONE_OWNER_PER_EPOCH` |
| Quorums ignore the outgoing half | 925 (2 of 4,000) | `P6_ONE_OWNER_PER_EPOCH`, `LIVENESS` |
| An older target is obeyed | 1,012 (4 of 4,000) | `LIVENESS` |
| Learners get uncommitted entries | 1,376 (2 of 4,000) | `LIVENESS` |
| A move counts as complete while joint | 6 | `LIVENESS` |
| A learner is never verified by the owner | 1 | `LIVENESS` |

Six defects passed all 4,000 seeds: a learner's read proven in one round trip, no new epoch in verification, a learner verified without a
round, trust in a superseded configuration, promotion without the map, and a configuration that survives truncation. The random faults
are therefore weak evidence for those rules. Each now has a directed test in `MembershipTest` or `MoveScenariosTest`; with all six
injected together, those six tests failed.

## Limits

- A copy converges only if it ends before the owner's log reaches its size limit, 8 GiB by default. Otherwise it starts again in full.
  A long copy at 250,000 events/s was not measured.
- While a dead node is still a voter, a reboot of another voter waits for the operator, as it does without a move.
