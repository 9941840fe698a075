# Restored nodes with different schema files never started

## How it showed

An independent test of the operator's tools restored two nodes whose `schema` files held versions 1 and 2 of the backup's schema. Both waited for a majority without end.

## Cause

Until a node has a map, the checksum in its `HELLO` covers the configured schema, as `cluster init` requires. The steps by which restored nodes agree on an incarnation used the same checksum, although a restore ignores that file.

## Fix

Those steps send the checksum of the node ids and zones alone, which is accepted only for role `FOUNDING`. It also matches on a node that was started empty.
No release sends these steps. The steps of `cluster init` still cover the schema, the configured `cluster_id` names the backup, and a copy of the map never compared the checksum.

## Test

`IncarnationTest.startsRestoredNodesWhoseSchemaFilesDiffer` failed before the fix.

## Cost

None.
