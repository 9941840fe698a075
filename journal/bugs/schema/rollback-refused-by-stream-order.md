# A rollback that the order of its streams made invalid

**Found** by an independent test of the [rule for that order](../idempotency/decision-ids-across-feature-levels.md).

**Symptom.** Release 0.2.0 adds `payouts`, and then `logins` above it. After `upgrade finalize`, a version lists them in the required order.
`schema rollback` then exited with "list the streams ... in this order", and the bad version stayed.

**Cause.** `RollbackText` kept the order of the earlier file.

**Fix.** Where the cluster requires it, the rollback sorts the added streams by id. The node and the command share `StreamOrder`.

**Test.** `SchemaHistoryTest.rollsBackToAVersionWithAnOrderFromTheFirstLevel` failed before. It has an earlier file with all streams, and one that lacks a stream.

**Cost.** Such a rollback loses the file's comments.

**Elsewhere.** `--schema-version` and the cancellation of a pending version use the same text.
