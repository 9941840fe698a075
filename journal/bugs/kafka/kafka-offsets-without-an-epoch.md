# The connector missed a truncation at an offset without a leader epoch

**Found** by a review of the connector, and confirmed with three brokers.

**Symptom.** A connector of 0.2.0 committed offset 1000, and its successor ran without a new record. An unclean election then truncated the partition while it was stopped. The next run skipped 990 of 1,400 records.

**Cause.** The [check for truncation](kafka-positions-and-gaps.md) needs the leader epoch in the commit. Offsets of 0.2.0 and of a reset have none, and got one only with the partition's next record.

**Fix.** At an assignment, such an offset gets the partition's current epoch, unless it is beyond the end and so already known to be truncated.

**Test.** `ConsumerLoopTest.addsTheCurrentLeaderEpochToAnOffsetWithoutOne` failed before.

**Cost.** That assignment waits for the partition's leader.

**Commits of 0.2.0.** A truncation between the last of them and the first start of its successor was still missed if the partition had grown past the offset again: that commit is the same as one after the truncation.
Reading every topic again would cover it, but repeats all dead letters and adds one for each expired event. Since 0.4.0 the connector stops at such a commit until the group is reset or `--trust-offsets` is given,
which costs one run by an operator. It no longer reads that commit's marks. `stopsAtACommitOfTheEarlierFormatUntilAResetOrARunWithTrustedOffsets` failed before.
An offset of 0.1.0 has no metadata, so it cannot be told from a reset, and is taken for one.

**Elsewhere.** A group's start and a rewind to the earliest offset have no epoch either, but no record below them can be replaced.
