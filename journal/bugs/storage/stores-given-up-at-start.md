# Replicas gave up their stores before they had a copy

- **Found by** an independent review of the code, and an independent test of damaged files.
- **Symptom.** A clean restart emptied a partition on all replicas: after [an exception in replay](../schema/replay-of-added-filters.md), or with one different
  bad page on each. Status offered only `accept-data-loss`, after which idempotency keys took effect again.
- **Causes.**
  - An exception of a scan's consumer, or in decoding a checkpoint, counted as damage.
  - A start reset a store that had any damage, or a marker of it, without knowing that a peer was intact. The reset also discarded the log after the checkpoint.
  - A copy replaced the store before it was loaded, and a second reset deleted the files of the first.
- **Fix.**
  - `ScanVisitor` and `UndecodableContentException` separate a consumer's exception from damage.
  - A marked store is verified at the start, and serves its intact pages.
  - A replica whose checkpoint does not load stays at that checkpoint's position with an empty state (`RestoredCheckpoint.loadFailure`). It keeps its files, its log and its vote,
    applies and answers nothing, and gets a repair without waiting for the third replica. It may win an election, because it can be the only holder
    of committed entries, and then hands over. Every start tries its files again.
  - `PartitionStore.installReceived` loads a copy before it commits it. A copy that fails is discarded, so the next attempt can use another source.
  - Only an unreadable manifest, or a damaged store of 0.1.0, is still reset, since its position is unknown. `QuarantinedStores` keeps the files of every reset. An empty replica takes them back
    once their manifest is readable, which also recovers the stores that 0.2.0 has reset, up to their last checkpoint.
- **Elsewhere.** The log's recovery took an unreadable last group for a torn tail; see [its entry](unreadable-log-tail.md). A restore already failed instead of resetting.
- **Limit.** If the pages that a start must read are damaged on all three replicas, the partition waits, although each event may be intact somewhere.
  Replicas write different files, so no page can be copied on its own.
- **Tests.** `UnloadableCheckpointTest`, `PartitionStoreTest`, `CheckpointTransferTest`, `DiskFailureTest`.
- **Cost.** A start reads a marked store up to its first bad page. A replica without its state keeps the node's log from shrinking until it is repaired.
