# Accepted data loss gave up a survivor whose answers were late

**Found** as a lead by an independent test of the recovery fixes.

**Symptom.** Nodes 1 and 2 lose their disks, and copy the log of node 3 over a slow link. Status advises `accept-data-loss`, and the command gives node 3 up, although it runs and sends.
A learner with the only log was lost in the same way.

**Cause.** A peer counted as silent after one second without an answer for that partition. Answers queue behind copied entries, and wait for the sender's fsync. A learner's first answer was not awaited at all.

**Fix.** A holder of the partition, voter or learner, is silent only if its node has also sent no byte for 5 s. Otherwise the replica waits for it, and status says that it is running.
If it falls silent later, only a repeated command gives it up.

**Test.** `SlowSurvivorTest`; its cases failed before. On real processes behind a proxy of 12 kB/s per connection, 18 of 40 charges were lost before the fix, and none after it.
The simulator uses the rule. The model has no accepted data loss, and proofs without it are unchanged.

**Cost.** A command within 5 s of a holder's stop must be repeated. A running node that cannot answer, as with a hung disk, must be stopped before it can be given up.

## Moves

Two further leads were a survivor beside empty disks after two moves, and a learner that has the best log. A search over 7,713 combinations gave each holder a current, rebooted, empty or old disk, or stopped it, during
and after two moves. With prompt answers, none lost an entry that a running holder had.

It found a hang. If the best log preceded a completed move, its replica waited forever to compare generations with the deleted one, and the others reported `verifying` without naming the command. They now name it;
`namesTheCommandIfTheOnlyLogIsFromBeforeACompletedMove` failed before. Such a partition can need all three zones to run, because the old log does not list the new voter.

## Moves in two zones

**Symptom.** If the best log preceded completed moves in two zones, the partition elected no owner after the command.

**Cause.** Only one of the log's voters still existed, and the other holders took themselves for learners.

**Fix.** After the command, the map's first voter copies the best log, and starts a new timeline. Once every holder has answered in that epoch, unverified and without a better log, it appends the map's voters.
The others copy that entry, and verification continues as usual. The answers equal a unanimous election: no holder has campaigned in that epoch, earlier epochs commit nothing more, and a later owner's log supersedes the entry.
A first attempt appended without that round. Its entry could outrank the writes of an owner that was elected after the last answer.

**Tests.** `SlowSurvivorTest.continuesFromALogThatPrecedesMovesInTwoZones` failed before, and `keepsTheWritesOfAnOwnerThatWasElectedAfterItsLastAnswer` failed with the first attempt.
On real processes, the metadata group had no owner before the fix; after it, the cluster was healthy with 20 of 20 charges. The model has no accepted data loss, and so does not cover this rule.

**Cost.** Every holder must run, if only with an empty directory, and status names the missing ones. The replacement also waits while a holder is verified, as after an earlier command that gave this log up;
the command on the other holders then does not help, and that log's disk must be emptied.
`SlowSurvivorTest.electsAnOwnerIfAnEarlierCommandLeftAHolderVerified` shows this open case, and is marked `@ExpectedToFail`.
