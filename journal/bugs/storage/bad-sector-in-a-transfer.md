# A bad sector on the owner kept a replica from catching up

- **Found by** an independent test of disk faults.
- **Symptom.** One sector of an old segment gave `EIO`. About 190 transfers failed in 45 s, and the owner reported no damage.
- **Cause.** A sender verified its store only if the receiver had found a wrong checksum, and not if its own read had failed.
- **Fix.** `PartitionStore.runSend` verifies the store after a device error too, for transfers and backups. The snapshot of such a transfer is not kept, and a receiver deletes an incoming file that it cannot read.
- **Test.** `CheckpointTransferTest.recordsDamageAndDropsTheSnapshotWhenTheSenderCannotReadAFile`. On real nodes, the owner is repaired after one failed transfer. The changes to backups and to the receiver have no test of their own.
- **Cost.** One read of the store after such an error.
