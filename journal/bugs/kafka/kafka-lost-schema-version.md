# The Kafka connector and a lost widened range

**Found** by an independent test of the connectors.

**Symptom.** A version that widened `max` was lost in a restore, and the connector started before it was applied again. It dead-lettered 50 of 100 acknowledged records, and exited with 0.

**Cause.** The [digest in a commit](kafka-fields-after-a-restore.md) covered only the names of the columns. A client knows no ranges or retention.

**Fix.** The digest has the highest schema version that the group has used. A record that was converted under a lower one, and that the cluster refuses, stops the connector instead of being dead-lettered, whatever the version had changed.

**Test.** `ConsumerLoopTest.deadLettersNothingWhileASchemaVersionOfTheGroupIsLost` failed before.

**Cost.** If one `schema apply` replaces several lost versions, the next refused record needs `--trust-offsets` once. An operator who applies as many other versions as were lost ends the check.
