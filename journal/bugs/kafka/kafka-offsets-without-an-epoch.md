# The connector missed a truncation at an offset without a leader epoch

**Found** by a review of the connector, and confirmed with three brokers.

**Symptom.** A connector of 0.2.0 committed offset 1000, and its successor ran without a new record. An unclean election then truncated the partition while it was stopped. The next run skipped 990 of 1,400 records.

**Cause.** The [check for truncation](kafka-positions-and-gaps.md) needs the leader epoch in the commit. Offsets of 0.2.0 and of a reset have none, and got one only with the partition's next record.

**Fix.** At an assignment, such an offset gets the partition's current epoch, unless it is beyond the end and so already known to be truncated.

**Test.** `ConsumerLoopTest.addsTheCurrentLeaderEpochToAnOffsetWithoutOne` failed before.

**Cost.** That assignment waits for the partition's leader.

**Open.** A truncation between the last commit of 0.2.0 and the first start of its successor is still missed if the partition has grown past the offset again: that commit is the same as one after the truncation.
Only reading every topic again at the upgrade would cover it. That was not built, because it repeats all dead letters and adds one for each expired event. `detectsATruncationBeforeItsFirstStartAtAnOffsetOfTheEarlierFormat` is expected to fail.

**Elsewhere.** A group's start and a rewind to the earliest offset have no epoch either, but no record below them can be replaced.
