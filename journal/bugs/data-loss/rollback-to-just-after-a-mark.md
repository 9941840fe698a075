# A rollback to just after a mark

**Symptom.** A writer takes a mark, two disks are snapshotted, further writes are acknowledged, and the disks are rolled back. `hasForkedSince` of that mark was false.
By its code, the Kafka connector would then commit past the lost records, if the snapshots were newer than its last mark.

**Cause.** The mark itself was kept, and a rollback starts no timeline. Only a mark inside the gap counted.

**Fix.** The gap of any restart of two replicas after the mark counts as a fork. No node can tell an ordinary restart from a rollback.

The client's check of its own offsets would tell them apart. It does not cover another process, or a write that a node has to hash, and an offset beyond the partition's end would look lost at every later mark.

**Tests.** `RolledBackDisksTest.reportsAForkSinceAMarkThatWasKept` failed. `LineageTest` has the boundaries, and an election, which is no fork. The connector itself was not run through a rollback.

**Cost.** After an ordinary restart of two zones, the connector logs one line and sends the records since its last commit again, as duplicates.
