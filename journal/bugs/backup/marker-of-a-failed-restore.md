# A failed restore counted as a run of the node

## How it showed

In an independent test of the operator's tools, a restore failed on a full disk and was repeated. The node then reported that it had already run, and waited for the third zone.

## Cause

The restore opens the log, which created the node's marker in `/dev/shm`. Only a successful restore deleted it.

## Fix

The restore opens the log with a temporary marker, so neither a failure nor a kill leaves the node's own. `cluster init` also opens a log before the node runs; there the file `founder` overrides the marker.

## Test

`IncarnationTest.foundsAnIncarnationWithTwoZonesAfterAFailedRestoreIsRepeated` failed before the fix.

## Cost

A killed restore leaves a small file in `/dev/shm` until it is repeated.
