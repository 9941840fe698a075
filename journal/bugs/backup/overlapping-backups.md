# A slow backup set the recorded backup time back

**Found** by an independent test of the operator's tools.

**Symptom.** A slow backup completed after a later one, and status then called the backup overdue within `--max-age`.

**Cause.** The metadata kept the last report, not the newest cut.

**Fix.** `LastBackup.mergeRecord` keeps the newer cut and its limit, unless that cut is ahead of the leader's wall clock: a time from fast clocks must not hide missing backups. Only the leader evaluates a command and it replicates the resulting state, so replicas of different releases cannot diverge.

**Elsewhere.** No other metadata command carries a time.

**Test.** `OverlappingBackupsTest`, which failed before.

**Cost.** None.
