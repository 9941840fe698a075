# Kafka's ACLs hide a lost field of another topic

- **Found by** an independent test of [the previous fix](kafka-lost-field-of-another-topic.md).
- **Symptom.** Two connectors of one group read one topic each, as Kafka users that may describe only their own topic. Only the first had read a record with `fee`. After a restore had lost `fee`, the second stored 10 of 10 records without it.
- **Cause.** The brokers omit from a group's offsets the topics that the caller may not describe, and report no error.
- **Why no check finds it.** The restore has erased the field from the cluster, and the only other evidence is in the omitted commits. The second connector gets the same answers as after a restore that lost no field.
- **Fix.** Every connector [waits for an operator](../../design/schema-acceptance.md) after a restore or a loss of the metadata. That replaced the search of other topics' commits, and its tests.
