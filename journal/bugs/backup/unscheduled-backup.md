# An unscheduled backup turned off the report of overdue ones

An independent test of backups took a scheduled backup, then one with `--max-age 0s` as the manual advises, and then none. Status stayed healthy.

The metadata has one record of the last backup, and each backup replaced its limit too. `LastBackup.mergeRecord` now keeps the previous limit if the new one is 0.
The manual also gave `0s` as the way to end a schedule; that is now a very long `--max-age`.

`BackupRestoreTest.reportsAnOverdueBackupUntilTheNext` had asserted that `0s` ends the report. It now asserts that the limit stays, that the report returns, and that
a scheduled backup ends it. It failed before the fix. There is no cost in speed or format.
