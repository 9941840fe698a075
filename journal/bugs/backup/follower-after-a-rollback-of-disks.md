# The follower reopened archived refunds after a rollback of disks, or joined two histories

**Found by** an independent test of the operator's tools.

**Symptom.** All nodes returned from block-level snapshots, and the archive held ten later refunds. The follower printed that a partition had lost data, took a new base, and so let all ten be approved again.
If the new history had reached the same epoch and a higher index, it noticed nothing and appended that history to the lost one. The cut verified, but lacked about 150 of 600 events.

**Cause.** The follower knew only indexes and epochs, which a rollback uses again, and treated every divergence like a loss that an operator had accepted.

**Fix.** The follower is a [witness](../../design/epoch-history.md#callers-as-witnesses), like a Java client. It checks each partition's highest seen offset at its start, after a failure and at a jump, before it takes any entry. The offsets are stored in the nonce that precedes each report, so the log's format is unchanged.
A lost one stops the partition's decisions and makes a gap. A refund that the rolled-back partition approved before that check may be a repetition, so the follower confirms none until the loss is accepted.

A test of this fix found two faults in it. The follower repeated its report in every barrier, and so undid each acceptance. And a partition skips only past offsets that are a few restarts ahead, so no acceptance covered the offset of older snapshots.
It now reports once, and reports a nearer offset in place of a distant one.

**Tests.** `ArchiveAfterLossTest.stopsDecisionsAfterARollbackOfDisksThatLostAnArchivedRefund` and `PartitionReaderTest`.

**Cost.** One read per partition after a start, a failure or an election. The first follower after one of 0.4.0 has no stored offsets.
