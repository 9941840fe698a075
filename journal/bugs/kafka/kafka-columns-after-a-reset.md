# A reset turned off the connector's check of added fields

**Found** by an independent test of the clients and connectors.

**Symptom.** A field got the name of an ignored object member, and the group's offsets were reset. The connector dead-lettered 500 of 500 records instead of stopping.

**Cause.** The group's initial columns are in the commit's metadata, which a reset clears. The present columns then counted as the initial ones.

**Fix.** A partition without columns takes them from another partition's commit. If none has them and the offset has no mark, the connector commits that they are unknown,
and [checks](kafka-added-field-limits.md) every optional field that `--map` does not name.

**Tests.** `ConsumerLoopTest.checksAnAddedFieldAfterAResetOrAReplacedTopic` and `checksAnAddedFieldInAPartitionThatTheGroupHasNotRead` failed before.

**Cost.** In a group that was reset, or that comes from 0.1.0, a stray invalid value stops the connector if it is the first of its optional field since then. `--map FIELD=value.FIELD` ends that.

**Elsewhere.** A replaced topic lost the columns too, and a consumer that had only new partitions never had them; both are fixed. A group of 0.2.0 begins with the columns of its next record,
so that an upgrade adds no stop. A group whose offsets have expired, or [were deleted with their topic](kafka-offsets-deleted-with-their-topic.md), takes them from its registration in the cluster.
