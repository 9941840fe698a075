# Kafka's ACLs hide a lost field of another topic (open)

- **Found by** an independent test of [the previous fix](kafka-lost-field-of-another-topic.md).
- **Symptom.** Two connectors of one group read one topic each, as Kafka users that may describe only their own topic. Only the first had read a record with `fee`. After a restore had lost `fee`, the second stored 10 of 10 records without it.
- **Cause.** The brokers omit from a group's offsets the topics that the caller may not describe, and report no error.
- **Why it is open.** The restore has erased the field from the cluster, and the only other evidence is in the omitted commits. The second connector gets the same answers as after a restore that lost no field, so no check can tell the two apart.
  It would have to stop after every restore or data loss, at least under ACLs, which gives up [resuming without an operator](../../design/kafka-resume.md). That was not implemented.
- **Test.** `ConsumerLoopTest.detectsALostFieldThatTheGroupHasReadOnlyInATopicThatItMayNotDescribe` is expected to fail.
- **Workaround.** Grant every connector `Describe` on all of the group's topics, or apply the latest schema before starting the connectors.
