# An archive, or a second target, hid an overdue backup

## How it showed

An independent test of the manual let a schedule with `--max-age 5s` lapse, and started `backup --follow`. The problem disappeared, and the limit became 26 hours.

## Cause

The metadata had one record of the last backup, and every base of an archive replaced it. So did a backup to any other target.

## Fix

A base is not recorded; an archive has `--max-lag`. From feature level 4, `BackupSchedules` also keeps a record for each target, and nodes report the one that is due first.

A record for every target would report each one-off copy as overdue a day later. So a target gets one with its second backup, or with a `--max-age` other than the default.
A target that is gone can take no last backup, so `--max-age 36500d` on any target also ends the schedules that are overdue.

## Test

`BackupScheduleTest`.

## Cost

A section of the metadata, of at most 32 targets. A cluster that has only an archive reports the last base of 0.4.0 as overdue once, and a schedule that uses a new directory each time must keep the default `--max-age`.
