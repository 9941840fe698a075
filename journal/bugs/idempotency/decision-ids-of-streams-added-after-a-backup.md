# Decision ids of streams that were added after a backup

**Found** by an independent test of clients and restores.

**Symptom.** After a backup, `payouts` is added, and then `deposits`, above it in the file. After the restore the operator applies the latest file, and repeats the lost
guarded appends. A feed consumer saw 40 decision ids for 20 payouts, and so paid each twice.

**Cause.** The id hashed the event's record key, which starts with the stream's number. That follows the order in which streams were added, which the backup does not have.
The record key also has the hash of a sensitive primary key, and a restore accepts another secret while the backup has no sensitive field.

**Fix.**
- A stream that a later schema version adds, in a cluster that began at the second feature level, hashes its name instead. The revision lists those streams, and each stored outcome has a flag, so no acknowledged id
  changes. The streams of version 1 are in every backup, and keep their numbers.
- Any other cluster [goes on numbering](decision-ids-across-feature-levels.md), and each backup records which rule its cluster has (`RestoreOrigin`, `DecisionIdRules`).
- A cluster that was restored with another secret refuses a new stream with a sensitive primary key.

The ids of other decisions follow from the idempotency key alone. Cursors and hash keys already use the stream's name.

**Numbered streams.** A stream that was added before `upgrade finalize` has ids from its number, and a file of that time lists streams in any order.
After a restore of a backup from that time, a version that adds several streams is therefore refused, and the operator adds them in their original order.
`SchemaHistoryTest.takesNoStreamNumbersFromAFileAfterARestoreOfTheFirstLevel` failed before.

**What no rule can detect.** After one backup, a cluster adds `payouts` and then `deposits`, or `deposits` and then `payouts`. The two histories acknowledge different ids, and leave the same backup, file and requests.
An operator who adds `deposits` first is right after one of them and wrong after the other, so a rule that refuses the wrong order refuses the right one too. The same holds if `deposits` is new, and added before the lost stream.
`AppendDecisionIdTest` shows the changed id, as expected to fail.

**A restore by 0.2.0** records no `RestoreOrigin`. An independent test of the operator's tools restored so, upgraded, and then applied the latest file, which was accepted and swapped the ids of two streams.
That stays open as part of the same known issue. The metadata group cannot tell such a cluster from any other upgraded one, where adding two streams at once is plain use. Only the partitions record the restore, and no check was built on them.

**Tests.** `AppendDecisionIdTest`, which failed before, and three cases of `SchemaHistoryTest` for the choice of the rule.

**Cost.** Format 2 of a schema revision, and format 3 of a backup's settings, both only at the second level. The `velocity` command of 0.2.0 can read neither.

**Run.** With the fix, one run of the original case on real nodes saw 20 ids for 20 payouts.

**Since 0.4.0,** [these rules end at feature level 3](decision-ids-of-upgraded-clusters.md), and the tests named here are replaced.
