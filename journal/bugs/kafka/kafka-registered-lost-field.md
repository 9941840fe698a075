# A registration kept a field that `--trust-offsets` had dropped

**Found** by an independent test of the connector's [registrations](kafka-offsets-deleted-with-their-topic.md).

**Symptom.** After a restore and one run with `--trust-offsets`, the connector stopped for the lost field again when its topic was replaced.

**Cause.** The first start after the restore registered the columns of the commits, with that field, and a registration is permanent.

**Fix.** `--trust-offsets` registers the cluster's columns. Without it, a registration is not forced while the cluster lacks a field or schema version of the commits.

**Test.** `ConsumerLoopTest.dropsALostFieldPermanentlyAfterOneRunWithTrustedOffsets` failed before.

**Cost.** A group that stopped for a lost field, and whose offsets are then deleted, needs `--trust-offsets` once, also after `schema apply`.

**Elsewhere.** [A new cluster](kafka-group-on-a-new-cluster.md) accepts every registration.
