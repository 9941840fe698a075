# A new `--max-age` was lost if an unscheduled backup overtook it

- **Found by** an independent test of [overlapping backups](overlapping-backups.md).
- **Symptom.** A slow backup had a new limit, and a later one with `--max-age 0s` completed first. The old limit stayed until the next scheduled backup.
- **Cause.** The record did not say which backup its limit came from.
- **Fix.** `LastBackup` has the cut time of that backup, and the limit of the newest such cut wins. A flag would not order two overtaken backups.
- **Tests.** `OverlappingBackupsTest.takesTheLimitOfAScheduledBackupThatAnUnscheduledOneOvertakes` failed before. `storesTheCutTimeOfTheLimitFromTheSecondFeatureLevel` covers the encoding at both levels.
- **Cost.** One more member at the end of the metadata, so the fix needs feature level 2.
- **Elsewhere.** The record has no other inherited value.
