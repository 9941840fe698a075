# The last refunded event stayed in the manifest after it had expired

- **Found** in a run on real processes after [the rewrite of segments](expired-events-beside-newer-ones.md) was added.
- **How it showed.** After a retention was shortened, the manifests of four of six partitions each kept the whole record of one expired event.
- **Cause.** `KeyStateUpdates` holds an updated event for the decisions in flight, and is part of the checkpoint. Only a later decision evicted it.
- **Fix.** A digest command evicts too, up to the offset of the sample that it carries. The owner had applied that offset, so every later decision would evict the same updates before it reads any.
  No result changes, and so no feature level is needed. An update leaves the table with the second digest command after it, in about 10 s, and the disk with the next checkpoint.
- **Rejected.** Leaving expired events out of a checkpoint would let a restarted replica apply a decision in flight to an older version of the event.
- **Test.** `UpdateEvictionTest.leavesAnExpiredEventOutOfTheCheckpointMetadata` failed before the fix. On three real nodes with 40,000 events and 100 refunds, the text now leaves the checked node's `state/partition-*`.
- **Elsewhere.** The table also holds key state, which never expires. Nor does an outcome, which has its event's id, primary key and mutable values.
- **Cost.** None known.
