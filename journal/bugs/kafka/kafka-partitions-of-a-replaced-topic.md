# Gaps in further partitions of a replaced topic

**Found** by an independent test of the connector.

**Symptom.** A topic is created again, and later gets another partition, whose first records Kafka deletes before they are read. The connector passed them and exited with 0.

**Cause.** [A gap](kafka-positions-and-gaps.md) in a partition without an offset is recognized by the partition count in the group's other commits. The restart of a replaced topic left that count unknown.
A commit for the earlier topic was also ignored, so a replacement with more partitions had the same fault.

**Fix.** A group is older than every partition of a replacement. Its restart records a count of 1, and a commit with another topic id counts as earlier than any partition.

**Test.** `ConsumerLoopTest.startsEveryPartitionOfAReplacedTopicAtZero`; both cases failed before.

**Cost.** None.
