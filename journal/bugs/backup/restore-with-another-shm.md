# The advice to a node without its restore marker led to the same wait

**Found** by an independent test of the recovery fixes.

**Symptom.** `restore` runs with its own `/dev/shm`, and one zone is down. The nodes advised a restore under a new `cluster_id`, and then waited with the same message.

**Cause.** The advice omitted what creates the missing [marker](second-incarnation-of-a-restore.md).

**Fix.** The message and the manual say to restore with the node's user and `/dev/shm`, and to start before a reboot.

**Test.** `RestoredStartTest.advisesARestoreThatCreatesTheMissingMarker`.

**Cost.** None.

**Elsewhere.** The other messages that advise a new `cluster_id` lead to this one if the marker is then missing.
