# An owner kept its partitions although only its own store was slow

- **Found** together with [the slow lookups of reads](../timeouts/slow-lookups-of-reads.md). No run on real processes is recorded.
- **How it showed.** Writes timed out behind the owner's lookups, or were refused with `checkpoints are behind`, while both followers were healthy.
- **Cause.** A slow fsync of the log and a failed checkpoint caused a handover, but slow lookups and slow checkpoints did not.
- **Fix.** A write's lookup that has run for 300 ms counts as a stall, and checkpoints that are behind count as a shortage.
- **Tests.** `SlowDiskTest.answersWritesWithinTheTimeoutWhileTheOwnersLookupsAreSlow` and `SlowCheckpointTest`. Both fail with the fix reverted.
- **Cost.** More handovers under a burst of I/O. Ownership stays if a follower has a shortage too.
