# A restore deleted events from before the backup's cut

## How it showed

An independent test of backups shortened a retention while `velocity backup` copied files. The restored cluster had the shorter retention, and 1,200 of 1,200
sampled events from before the cut were gone.

## Cause

Each node sent its schema history when a partition was downloaded, and the backup kept the newest. A dropped aggregate was lost in the same way.
A change between the reading of the cut time and the last step of the cut could also be among the backup's log entries.

## Fix

`BackupRun` reads the schema history before the cut time, and stores that. After the last step it reads the revision of each replica that it copies,
and starts over if one is later. The backup so holds a schema that was committed before its cut, and no partition is ahead of it. The command alone
changes, so it also works with nodes of 0.2.0.

The other settings of a backup, the secret's fingerprint and the partition count, never change. A backup that an earlier release took during a change
keeps the later schema: it does not record the revision of its cut.

## Test

`SchemaOfCutTest` failed before the fix.

The first version of the fix used the default read of the schema's progress, which waits for the updates of secondary keys. A review showed that a backlog of those
could then fail a backup. A read of the progress that allows staleness no longer waits for them. `OutboxBacklogTest` makes that read while no update can be delivered, and failed without the node's change.

## Cost

Two more reads per backup. A schema change inside the cut, which lasts milliseconds, uses one of the five attempts.
