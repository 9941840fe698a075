# Replaced rules served after accepted data loss, while the metadata group was down

**Found** as a lead by a review of [an earlier fix](old-schema-after-accepted-loss.md), and confirmed on six nodes in one process.

**Symptom.** Node 6 misses a schema change. Nodes 4 and 5 lose their disks, and nodes 1 to 3, which hold the metadata group, are down. After `accept-data-loss`, the partitions of nodes 4 to 6
executed requests under the replaced version.

**Cause.** A new timeline waited only for the newest version that its own node knew.

**Fix.** The owner logs the start of a timeline only once a majority of the metadata group has confirmed its state, and its node has that state. Reads wait for that start, and status names the cause.

**Test.** `SchemaAfterLossTest` failed before.

**Cost.** A partition that has lost data serves nothing until the metadata group has a majority. If that group has lost data too, the operator accepts that as well.

**Elsewhere.** A restart in the new timeline needs no confirmation, since the log has the version. If the metadata group itself has lost a version, and every node that has it is dead,
nothing shows that it existed; it is part of the accepted loss.
