# A transient device error stopped merges until a restart

- **Found by** a review of the handling of I/O errors.
- **Symptom.** One file of a partition was unreadable for a moment on all three nodes. All replicas stayed damaged, so none merged its index or rewrote segments with expired events.
- **Cause.** Only a copy or a start cleared damage, and a copy needs an intact owner and two current peers. A filter that had failed to load also kept its failure.
- **Fix.** While all recorded damage consists of device errors, the scrub verifies the replica's files every 10 s, and clears the damage once all are intact. A wrong checksum still needs a copy.
- **Test.** `StorageFailureTest.clearsTheDamageAfterATransientDeviceErrorOnAllReplicas` failed before the fix. `StoreFailureTest` covers the merges.
- **Cost.** A replica with a bad sector reads its files at the scrub's rate until it is repaired, also if the periodic scrub is off.
- **Elsewhere.** `ENOSPC` is no damage: a checkpoint is repeated every second, and maintenance after the next checkpoint (`StoreFailureTest`). Checkpoints, which delete expired segments, never depended on the damage.
  A checkpoint that a start cannot load still needs a copy or another start.
