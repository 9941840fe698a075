# Two old disks

## How it showed

The manual listed it as a limit, and an independent test of replication showed it on real processes. Nodes 1 and 2 acknowledged a refund while node 3 was down, and
returned with earlier copies of their disks on rebooted machines. The cluster was healthy, and approved the refund again. Neither the simulator nor the fault suite
had ever restored two disks.

## Cause

Verification is safe while at most one unverified disk is an old copy. It never looked for signs that there were two, so each verified the other.

## The fix

A disk is **suspect** from the moment that anything shows it to be a copy until it is verified. The flag is in the hard state, and a proof admits at most one suspect
disk. With two, the partition waits for `accept-data-loss`, and then starts a new timeline.

| Evidence | Shows |
|---|---|
| A peer has stored a [generation](return-to-previous-machine.md) that the disk lacks | Any copy, also a block-level snapshot, that is older than a restart or a second of writes which that peer saw |
| The inode or creation time of `wal/` differs from the one in the hard state | A copy into a new directory |
| The newest segment was created after its last write | A restore into the old directory that keeps modification times, as `rsync -a` does |

The file system's evidence is ignored if a marker is level with the log. An unverified replica's answer counts only after it has compared generations with all voters.
Otherwise one old disk could use the other's answer just before the third replica exposed it.

One suspect disk is not treated as lost. That would make one old disk beside a power loss wait for an operator, which the promise of one old disk does not allow.

## What cannot be detected

Take two histories. In the first, node 3 goes down, the machines of nodes 1 and 2 lose power, and all three start. In the second, node 3 goes down, both
disks are snapshotted at the block level at that same state, nodes 1 and 2 acknowledge a write, lose power, get their snapshots back, and all three start.
Every disk is then bit for bit the same in both, and no memory is left. A node's behaviour is a function of that state, so any rule that serves after the power
loss also serves after the rollback. Waiting in both would need an operator after every power loss. The same argument covers a snapshot that was
taken before node 3 went down, but after the last generation that it stored, and one detected copy beside one such snapshot.

Only a client knows the difference. Its token names an offset that the partition has not reached, so its read ends with `position_not_reached` until new writes
pass that offset. That was wrong: the next election's skip passed it at once. [The epoch history](../../design/epoch-history.md) corrects this. A token does not stop the partition: tokens are not authenticated, so any reader could then stop all writes with an invented one.

The proof assumes that nothing on the two disks says that the third replica was down. Since 0.4.0 they [record that after 60 s](snapshots-after-a-silent-voter.md).

## Evidence

`OldDiskTest` and `CopyEvidenceTest` have the directed cases, and the simulator's last phase now also restores two disks. With the exchange switched off, the
directed cases and that phase fail. The test's script now gets 503 for the second refund; its control, with one old disk, is healthy and declines it.

In the [model](return-to-previous-machine.md#evidence), with one epoch, two restarts and two copies:

| Disks | Result |
|---|---|
| Two old ones, of which the third replica has stored later generations | No violation in 1.1 million states |
| The same, but an answer counts before its sender has compared with all voters | Two owners of one epoch |
| Any, and the files show every copy | No violation in 0.9 million states |
| Any, with no evidence | Two owners, by the history above |

## Cost

Copying the data directories of two zones to other machines at once now waits for the operator, because it looks exactly like restoring old copies. Move one zone at a
time. Like the generations, this applies from the second feature level on.
