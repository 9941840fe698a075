# Cooperative connectors exited when their topic was replaced

**Found** as a lead of an independent test, and confirmed with two connectors.

**Symptom.** With `CooperativeStickyAssignor`, a topic of 6 partitions was created again with 2. Both connectors exited with "No more unfilled consumers to be assigned".

**Cause.** A cooperative member keeps its partitions during a rebalance. Kafka's assignor counts those that no longer exist toward the member's share, and then has no member left for the others.

**Fix.** The connector replaces that class by `ExistingPartitionAssignor`, which omits them first. The protocol name stays, so a group can mix releases.

**Test.** `ConsumerLoopTest.assignsAReplacedTopicWithFewerPartitionsCooperatively` failed before.

**Cost.** None.

**Elsewhere.** One connector with the default assignor or with `group.protocol=consumer` ran through such replacements. The eager `StickyAssignor` shares the algorithm, and was not tried.
