# The log filled the heap

- **Found by** a review of the journal's known limits, and an independent test of leads; both on real nodes with a heap of 512 MiB.
- **Symptom.** One client on 96 partitions ended two nodes with `OutOfMemoryError`. After checkpoints had failed for a while, a node failed at every start.
- **Cause.** The limits were per replica: 8 MiB of applied entries, and 32 MiB of unapplied ones. Recovery loaded every entry after the checkpoints.
  A log that was copied while there was no owner had no limit, and the cache of the log's reader took up to 256 MiB of any heap.
- **Fix.** `LogMemory` divides a third of the heap among the partitions. Durable entries beyond a replica's share leave memory, and `UnappliedEntries` reads them back for apply.
  Recovery keeps a sixth of the heap, and returns the other entries as gaps. The reader's cache takes at most a twelfth.
- **Limit.** Each entry after a checkpoint still takes about 32 bytes of index. [That was bounded later](heap-behind-a-failing-checkpoint.md).
- **Tests.** `LogMemoryTest`, `WalRecoveryTest`. Every simulated restart now leaves some entries on disk.
- **Cost.** With many partitions or a small heap, a lagging follower is served from disk sooner. A node halts if it cannot read back an entry for 10 s; its next start finds the damage.
