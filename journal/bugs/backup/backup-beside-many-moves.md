# A backup failed while nodes were added

**Found** by an independent test of the operator's tools.

**Symptom.** While 48 partitions spread from three nodes to six, `velocity backup` ended with `node id=3 holds no replica of partition=32`. No node had failed.

**Cause.** Each completed move of a source used one of the five attempts. It also counted as a failure of that node, whose other partitions were then copied in full from another.

**Fix.** An attempt during which a newer map has taken a source's replica counts for neither. Avoiding such sources would not suffice, because a plan can move all three replicas of a partition.

**Test.** `BackupSourcesTest.keepsASourceWhoseOtherPartitionsMoveAway`.

**Cost.** A backup can last as long as the moves do.

**Elsewhere.** A schema change during the cut still uses an attempt; a cut takes seconds.
