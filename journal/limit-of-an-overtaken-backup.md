# A new `--max-age` is lost if an unscheduled backup overtakes it (open)

- **Found by** an independent test of [overlapping backups](overlapping-backups.md).
- **Symptom.** A slow backup had a new limit, and a later one with `--max-age 0s` completed first. The old limit stayed until the next scheduled backup.
- **Cause.** The record does not say whether its limit was inherited.
- **No fix.** Taking the limit of the last report, or the lower one, would let an overtaken backup replace a newer limit. The fix left to try is a flag in the metadata's format.
- **Test.** `OverlappingBackupsTest.takesTheLimitOfAScheduledBackupThatAnUnscheduledOneOvertakes` is expected to fail.
