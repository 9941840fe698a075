# Restoring two nodes that were started empty did not end the wait

## How it showed

An independent test of the operator's tools restored one node and started two empty. After it had stopped, emptied and restored those two, every partition still waited for `accept-data-loss`.

## Cause

The one restored node founded the incarnation with the locks of the empty ones. Their later disks replaced disks that had run in it.

## Fix

The fix of [another bug](restore-beside-an-outdated-map.md) covers this one: an incarnation waits until all nodes of two zones are restored.

## Test

`IncarnationTest.foundsNoIncarnationUntilOneOfTwoEmptyNodesIsRestored` fails without that condition.
