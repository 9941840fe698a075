# After a restore, the connector of another topic dropped a lost field

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Two connectors of one group read one topic each, and only the first had read a record with `fee`. After a restore had lost `fee`, the second stored 10 of 10 records without it.
- **Cause.** [The check](kafka-lost-field-of-another-partition.md) read only the commits of the connector's own subscription.
- **Fix.** At an assignment it also lists all of the group's offsets, and [checks against their columns](kafka-trusted-runs-in-turn.md) if the cluster lacks a field or schema version of them. The listing needs no further Kafka permission, and [omits topics that the connector may not describe](kafka-lost-field-of-a-hidden-topic.md).
- **Test.** `ConsumerLoopTest.detectsALostFieldThatTheGroupHasReadOnlyInATopicOfAnotherSubscription` failed before.
- **Cost.** One request for each assignment. To give a field up, also delete the group's offsets in topics that it no longer reads.
- **Elsewhere.** A registration uses the same columns. Another group of the same stream leaves no evidence that this one can read.
