# An unreadable manifest discarded the partition's intact log

- **Found by** an independent test of disk faults.
- **Symptom.** The manifest was unreadable for one start on three nodes, or on two while the third lagged. After its repair, 20 of 20 acknowledged events since the checkpoint were gone.
- **Cause.** The reset store has index 0, so recovery took the entries for a gap, recorded an empty log and recycled their segments. Two reset replicas also copied the lagging third, which deleted the files that they had set aside.
- **Fix.** While a store is set aside, each preamble repeats the real end of its log, and no segment is recycled. The replica copies from no peer that is behind that end, unless an operator accepts the loss. Status names the manifest.
- **Test.** `StorageFailureTest.keepsTheLogsOfTwoUnreadableManifestsBesideALaggingReplica`. Both cases lose no event on real nodes.
- **Cost.** The node's log cannot shrink until a copy has arrived. A replica that has run as lost stays so, because it may have answered peers in that role.
  After two or three repairs the partition therefore still needs `accept-data-loss`, which continues from the complete log.
- **Elsewhere.** A store of 0.1.0 that is too damaged to migrate is set aside by the same code.
