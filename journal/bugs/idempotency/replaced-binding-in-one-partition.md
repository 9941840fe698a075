# A delayed decision took effect under another card's binding

**Found** by an independent test of [the check of bindings after a loss](decisions-across-a-data-loss.md) on real processes.

**Symptom.** A call binds its key for card A, an accepted loss takes the binding, and another call binds the key for card B of the same partition. A's second step took effect, and the retries of both calls got `identity_conflict`.

**Cause.** `BindingRenewal` compared only the partition that the binding names. A read of a binding does not return its fingerprint.

**Fix.** If the partition of the idempotency key has lost data, the node always repeats the `BIND`, which compares the fingerprint.

**Test.** `MetadataLossTest.refusesADelayedDecisionWhoseKeyIsBoundToAnotherCardOfItsPartition` failed before. The finder's script and its control pass on real processes.

**Cost.** Each decision whose idempotency key is in such a partition takes one more read and one more write, permanently. Throughput was not measured.

**Elsewhere.** `KeptOutcomeCheck` compares the stream and the primary key. The renewal reads only the unquoted spelling, so the partition still suffices there if the lost binding was a quoted one of release 0.1.0 and the unquoted spelling's partition has lost nothing. That case was not run.
