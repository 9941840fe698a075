# Nodes that were restored again trusted an outdated map

**Found** as a lead by a review, and confirmed on three nodes in one process.

**Symptom.** Three restored nodes agree on an incarnation, and node 3 ends before its replicas start. Nodes 1 and 2 acknowledge events, lose their disks, and are restored again.
They take the map of node 3, and all three serve under the same cluster id, without those events and without a warning.

**Cause.** A restored disk counted as lost only if the map said that one of its partitions had served. Any copy of the map can be older than that record.

**Fix.** A restored disk counts as lost unless its process granted the [lock](restore-with-two-zones.md) for that incarnation. An incarnation therefore always waits for all nodes of two zones.
Asking the metadata group instead would not work: the restored nodes can be its majority, and it records a partition only after that has served.

**Test.** `IncarnationTest.countsNodesThatAreRestoredAgainAsLostAlthoughTheOnlyMapIsOutdated` failed before.

**Cost.** A majority of nodes that covers no two zones no longer starts after 10 s. It could serve only the partitions whose three nodes all ran.

**Elsewhere.** A node without a restored disk always starts as lost.

## A reboot of a cluster that was restored into two zones

This lead loses nothing (`IncarnationTest.keepsTheWritesOfTwoRestoredZonesThroughACleanRebootAndAPowerLoss`). A clean reboot resumes by its certificate. After a power loss the partitions wait
for `accept-data-loss`, also once the third zone starts, and then keep every write. That wait is needed: a third node that has never run has the same disk as one that acknowledged writes
with the rebooted node and was restored again, and the rebooted disk may be an old copy.
