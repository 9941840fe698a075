# A renewed registration hid a lost field

**Found** by an independent test of the connector's [registrations](kafka-offsets-deleted-with-their-topic.md).

**Symptom.** An accepted data loss erased a field while the connector ran, and its topic was then created again. The next run stored 10 of 10 records without the field.

**Cause.** The periodic renewal forced the group's first registration back into the cluster. Its columns preceded the field, and its existence counted as proof that none was lost.

**Fix.** A renewal is not forced, so a cluster that has lost its registrations refuses it. The group registers at its next assignment, with the columns of all its commits.
Renewing with the connector's own newest columns would miss a field that only another connector has read.

**Test.** `ConsumerLoopTest.renewsNoRegistrationThatADataLossHasErased` failed before.

**Cost.** A connector that runs through a loss of metadata, or through `upgrade finalize` of a restored cluster, is unregistered until its next start or rebalance. If the brokers
delete its offsets before that, it needs one run with `--trust-offsets`.

**Elsewhere.** The other forced registrations take their columns from the commits, or have `--trust-offsets`. Offsets without columns [force none](kafka-registration-by-a-refused-start.md).
