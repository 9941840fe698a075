# Restored nodes did not say that they waited for the holder of a lock

**Found** by an independent test of the recovery fixes.

**Symptom.** Node 1 takes the [lock](restore-with-two-zones.md) of node 2 and stops. Nodes 2 and 3 said that they waited for two whole zones, which were running.

**Cause.** Only the holder releases a lock, and no message mentioned it.

**Fix.** The locked node names the holder and the remedy: start it, or restore under a new `cluster_id`. The other restored nodes repeat that message, and a locked node locks no others.

**Why the wait stays.** A silent holder may have stored its map, and its port is closed while it loads checkpoints. After a timeout there could be two incarnations, which refuse each other,
and an attempt that fails after replacing some grants would make those intact disks count as lost.

**Test.** `RestoredStartTest.namesTheStoppedHolderOfALockOnEveryNodeAndContinuesWhenItReturns` failed before.

**Cost.** If the holder is permanently lost between its lock and the others' fetch of the map, the restore must be repeated.

**Elsewhere.** `cluster init` has no lock.

**Open.** `RestoredStartTest.startsTwoZonesWhileTheHolderOfALockIsStopped` is expected to fail: two whole zones still wait after 15 s, although a node without the lock is passed over after 10 s.
