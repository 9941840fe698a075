# A backup left one hung node per attempt

- **Found by** an independent test of the operator's tools.
- **Symptom.** With the disks of a zone hung, each of its source nodes cost an attempt and a doubled timeout, so five would fail the backup.
- **Cause.** The timeout of a step was recorded only for the first node that had not answered.
- **Fix.** It is recorded for all of them.
- **Test.** `BackupSourcesTest.leavesEverySourceThatHasNotAnsweredAtTheTimeout` failed before the fix.
- **Cost.** Several sources that are merely slow can be replaced at once, and their partitions are then copied in full.
- **Elsewhere.** Downloads already recorded the failure of each node.
