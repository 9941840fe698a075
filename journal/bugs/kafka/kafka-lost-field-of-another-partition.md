# After a restore, one connector of a group dropped a lost field

**Found** by an independent test of the clients and connectors.

**Symptom.** Two connectors had one partition each, and only the first had read a record since `fee` was added. After a restore had lost `fee`, the first stopped, and the second stored 10 records without it.

**Cause.** The [check](kafka-fields-after-a-restore.md) used only the columns in a partition's own commit, and an idle connector does not update those.

**Fix.** An assigned partition takes the most columns and the highest schema version in the group's commits of all subscribed topics. `--trust-offsets` now replaces them at the assignment,
and not at the first record, because the commit of an idle connector would otherwise keep stopping the others.

**Tests.** `ConsumerLoopTest.detectsALostFieldThatOnlyAnotherConsumerOfTheGroupHasRead` and `dropsALostFieldAlsoIfTheRunThatTrustsOffsetsReadsNoRecord` failed before.

**Cost.** To give a field up, the run with `--trust-offsets` must cover all partitions of the group.

**Elsewhere.** The [lost schema version](kafka-lost-schema-version.md) had the same gap, and has the same fix.
