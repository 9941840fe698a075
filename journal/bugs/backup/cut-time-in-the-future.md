# A backup's cut time was in the future

## How it showed

An independent test of the operator's tools corrected two of three clocks that were 10 minutes fast, and took a backup. Its `cut_time` was 593 s after the command's end.
40 later refunds preceded the restore's `lost_since`, so they were not reconciled, and all were approved again.

## Cause

The command took the `as_of` of reads for cluster time. That is the later of cluster time and log time.

## Fix

`BackupCalls.readClusterTime` limits the lowest `as_of` by `cluster_time_ms`, a new status counter, of the node that answered. Without that counter, as with 0.2.0, the local clock limits it.

A backup that is taken while all clocks are still fast had the same effect, and no node can detect that. The backup's settings now hold the clock of the command's machine,
and `lost_since` is the earlier of the two times. At the first feature level the settings keep the format of 0.2.0, so `cut_time` itself is the earlier one.
If that machine's clock is fast too, no correct time is available.

Pruning and the order of backups use sequence numbers, and accepted data loss reports no time. The backup's age starts at cluster time, so that a slow machine raises no alert.
After a backup under three fast clocks, the overdue report is therefore late by their error, until the next backup.

## Test

The three tests of `CutTimeTest` failed before the fix.

## Cost

One status request to each shard of one node, and 8 bytes in the catalog. A slow clock on the command's machine lengthens the interval to reconcile.
