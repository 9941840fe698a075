# A fenced connector exited with `group.protocol=consumer`

- **Found by** an independent test that paused a connector with a full pipeline for longer than its session timeout.
- **Symptom.** Exit status 1 with `No current assignment for partition`, or `The coordinator is not aware of this member`. Nothing was lost.
- **Cause.** In this protocol a background thread clears the assignment, some time after `poll` has called `onPartitionsLost`. The loop passed the consumer's own `assignment()` and `paused()` back to it, and either could be outdated by then.
  A lookup of committed offsets carries the member id, and fails with an error that Kafka does not mark as retriable.
- **Fix.** The loop pauses and resumes only the partitions that its listener has been told of. It repeats a lookup that fails for an unknown or outdated member.
- **Rejected.** Catching `IllegalStateException`, which the connector also throws to stop at a gap.
- **Tests.** `ConsumerLoopTest.pausesAndResumesNoPartitionThatItHasLost` and `continuesAfterTheCoordinatorHasForgottenItsMember` failed before.
- **Cost.** None.
