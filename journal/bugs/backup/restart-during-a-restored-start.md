# A restart of a waiting restored node discarded its disk

**Found** by an independent test of the recovery fixes.

**Symptom.** Node 2 grants its [lock](restore-with-two-zones.md) to node 1, and is restarted before it has fetched the map. Node 3 starts later. All three have intact disks,
and every partition waited for `accept-data-loss`.

**Cause.** Only the grant proves that a node has never served under the new id, and it was in the process's memory.

**Fix.** The lock is stored in the `.restored` marker in tmpfs. That is deleted before the first replica starts, and is no part of a copy of the disk, so the proof still holds.
A restart no longer frees the lock for a second winner either. A node takes its own lock before any other, so that after a restart it knows which attempt to release.

**Test.** `RestoredStartTest.keepsTheDiskOfANodeThatRestartsBetweenItsGrantAndTheFirstMap` failed before. `releasesTheLocksOfARestartedHolderToANodeWithALowerId` covers the release.

**Cost.** Restarting the other nodes does not end the [wait for a stopped holder](stopped-holder-of-a-restore-lock.md).

**Elsewhere.** `cluster init` records its consent in the file `founder`. A node that loses `/dev/shm` between its grant and the map still counts as lost, because its disk equals an old copy.
