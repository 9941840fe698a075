# A stopped connector did not log that its topic was replaced

**Found** by an independent test of the connector's [registrations](kafka-offsets-deleted-with-their-topic.md).

**Symptom.** A topic with 50 unread records was deleted and created again. The next run read the new topic, and logged nothing.

**Cause.** Only a commit with another topic id caused the log line, and the brokers had deleted the commits.

**Fix.** The connector also logs a registration with another topic id, if the group has no offset in the topic.

**Test.** `ConsumerLoopTest.logsOnceThatATopicWasReplacedBetweenTwoRuns` failed before.

**Cost.** The registration keeps the first id, so the line is repeated if the offsets in the new topic expire.

**Elsewhere.** Truncations and rewinds after a data loss are logged by `ConsumerPositions.seekPartitions`, also at a start.
