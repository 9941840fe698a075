# After accepted data loss, requests were executed under a replaced schema version

- **Found** by an independent test of six nodes with lost disks.
- **How it showed.** Writes that waited for `node accept-data-loss` were answered with the aggregates and rules of version 1, long after that version had been replaced.
- **Cause.** An empty partition starts at version 1. Its new owner resumed the deferred writes before its first poll had noticed the newer version.
- **Fix.** An owner begins with the newest version that its shard knows as its target, so writes wait until that version is applied.
  An independent test of that fix found that waiting reads still got the replaced aggregates, without a label. `SchemaBarrier` now holds the reads of a new timeline in the same way.
- **Test.** `MetadataLossTest.executesTheRequestsThatWaitForAnEmptyPartitionUnderTheNewestSchema` failed without each of the two fixes.
- **Elsewhere.** The same path serves a partition that had no quorum during a schema change, and one that returns from an old disk. Updates of secondary keys are a separate path, in `DeltaReceiver`.
- **Cost.** One commit before the first write of an owner whose schema is behind. An owner that is elected within 250 ms of a schema change logs it without the usual delay.
