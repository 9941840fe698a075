# The refusal of an unaccepted restore after data loss

**Found** as a lead by an independent test of restores, and confirmed on six nodes in one process.

**Symptom.** Before `restore accept`, one replica set loses all three disks. After `accept-data-loss` its partitions made decisions, while all others refused them.

**Cause.** Only the partition's own state recorded the restore.

**Fix.** The metadata records `lost_since`. In such a cluster, an owner whose partition has no record of a restore refuses decisions, and `restore accept` logs that record with the acceptance.

**Test.** `IncarnationTest.refusesDecisionsOfAnUnacceptedRestoreAfterAllReplicasWereLost` failed before.

**Cost.** The metadata does not know of the acceptance, so a restored cluster needs `restore accept` again after each loss of all replicas of a partition. Status and the refusal say so.
The command no longer fails for such a partition with the advice to restore every node again. The metadata and the command have one more number, only in clusters that this release restores.

**Elsewhere.** A partition that keeps any checkpoint keeps the refusal, since the first one has it.
