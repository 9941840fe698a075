# Accepted data loss gave up a survivor whose answers were late

**Found** as a lead by an independent test of the recovery fixes.

**Symptom.** Nodes 1 and 2 lose their disks, and copy the log of node 3 over a slow link. Status advises `accept-data-loss`, and the command gives node 3 up, although it runs and sends.
A learner with the only log was lost in the same way.

**Cause.** A peer counted as silent after one second without an answer for that partition. Answers queue behind copied entries, and wait for the sender's fsync. A learner's first answer was not awaited at all.

**Fix.** A holder of the partition, voter or learner, is silent only if its node has also sent no byte for 5 s. Otherwise the replica waits for it, and status says that it is running.
If it falls silent later, only a repeated command gives it up.

**Test.** `SlowSurvivorTest`; its cases failed before. On real processes behind a proxy of 12 kB/s per connection, 18 of 40 charges were lost before the fix, and none after it.
The simulator uses the rule. Proofs without accepted data loss are unchanged.

**Cost.** A command within 5 s of a holder's stop must be repeated. A running node that cannot answer, as with a hung disk, must be stopped before it can be given up.

## Moves

Two further leads were a survivor beside empty disks after two moves, and a learner that has the best log. A search over 7,713 combinations gave each holder a current, rebooted, empty or old disk, or stopped it, during
and after two moves. With prompt answers, none lost an entry that a running holder had.

It found a hang. If the best log preceded a completed move, its replica waited forever to compare generations with the deleted one, and the others reported `verifying` without naming the command. They now name it;
`namesTheCommandIfTheOnlyLogIsFromBeforeACompletedMove` failed before. Such a partition can need all three zones to run, because the old log does not list the new voter.

## Moves in two zones

**Symptom.** If the best log preceded completed moves in two zones, the partition elected no owner after the command.

**Cause.** Only one of the log's voters still existed, and the other holders took themselves for learners.

**Fix.** After the command, the map's first unverified voter copies the best log, and starts a new timeline in an epoch that is reserved for it. Once every holder has answered in that epoch without a better log, it appends the map's voters,
unless a majority of them is verified.
The others copy that entry, and verification continues as usual. The answers equal a unanimous election: no holder can campaign in that epoch, earlier epochs commit nothing more, and a later owner's log supersedes the entry.
A first attempt appended without that round. Its entry could outrank the writes of an owner that was elected after the last answer.

**Tests.** `SlowSurvivorTest.continuesFromALogThatPrecedesMovesInTwoZones` failed before, and `keepsTheWritesOfAnOwnerThatWasElectedAfterItsLastAnswer` failed with the first attempt.
On real processes, the metadata group had no owner before the fix; after it, the cluster was healthy with 20 of 20 charges.

**Cost.** Every holder must run, if only with an empty directory, and status names the missing ones.

## A holder that an earlier command had verified

**Found** by a review of that rule.

**Symptom.** An earlier command gave the old log up, and left one holder verified with an empty log. When the old log returned, the unverified holders copied it, and the partition elected no owner.

**Cause.** Only the map's first voter replaced the voters, and only beside unverified holders, because a verified one might campaign in the same epoch.

**Fix.** Reserved epochs, described below, exclude that. So the first unverified voter replaces the voters, also beside one verified voter. A verified majority elects an owner by itself.

**Tests.** `electsAnOwnerIfAnEarlierCommandLeftAHolderVerified` and `continuesFromTheOldLogWhicheverHolderIsVerified` failed before. This case was not run on real processes.
In 3,000 random schedules of commands, cuts, reboots and one emptied disk on the real replicas, every group served in the end with all acknowledged writes.

## Model check

A breadth-first search covered three holders, of which one or two have a log from before the moves. Its steps are single answers, copied entries, votes, appends, commits, reboots, emptied disks and a delayed append.
Every unverified replica counts as having received the command, may use any earlier answer of each peer, and may replace the voters beside any number of verified ones. It may give up any peer,
except that an emptied disk does not give up a peer in a new timeline, which the manual forbids. The model has no generations, checkpoints, deleted voters that still run, or further moves.

The invariants: an epoch has at most one owner or one replacement; logs agree up to an equal position; every later owner has each acknowledged entry; and, unless a peer was given up, every owner has each old entry that a holder has.

| Rule | New timelines, campaigns, reboots, emptied disks, delayed appends | Result |
|---|---|---|
| As first built: a million epochs ahead | 3, 2, 1, 0, 0 | An owner and a replacement in one epoch |
| As built | 2, 1, 1, 0, 1 | No violation in 4.3 million states |
| As built, two old logs | 2, 2, 1, 0, 0 | No violation in 15.2 million states |
| As built | 3, 2, 1, 0, 0; 2, 2, 0, 1, 0 | No violation in 53.7 and 44.6 million states |
| Without reserved epochs | 2, 2, 0, 0, 0 | Two replacements in one epoch |
| Without the round of answers in the new epoch | 2, 2, 0, 0, 0 | An acknowledged entry is lost |
| Without the comparison of logs, or with the answer of only one holder | 2, 2, 0, 0, 0 | A survivor's entry is lost |

In the first row, two holders start a timeline of their own and elect an owner in the replacement's epoch. That owner reboots before it has synced an entry, and so answers as unverified with no better log.
Entries that it had sent could then be taken for the replacement's. Each voter now uses its own quarter of the timeline: epoch 250,000, 500,000 or 750,000 in it, which only 250,000 elections could reach.
`replacesVotersInAnEpochThatNoElectionUses` failed before.
