# Wrong deltas of a diverged replica stayed in their destinations

- **Found by** a review of the journal's known limits.
- **Symptom.** A replica whose records had diverged was rebuilt, but the totals of secondary keys that it had fed stayed wrong on all their replicas, without a label.
- **Cause.** A destination's owner logs the deltas of the source's replica in its own zone, and nothing told it of that replica's divergence.
- **Fix.** Deltas follow from records, so each digest sample also carries a hash of its interval's records. A quarantined replica whose records no peer has confirmed stores that,
  and `SuspectDeltaReporter` tells every partition until it confirms. Its owner logs the same label as [after accepted data loss](../data-loss/totals-after-data-loss.md).
  A divergence of windows alone labels nothing.
- **Test.** `SuspectDeltasTest`.
- **Cost.** Such totals are `incomplete` until their windows have passed. Before feature level 2, a report waits for the finalization, and every divergence makes one.

## A restart before the comparison, and extra deltas

- **Found by** a review of that fix.
- **Symptom.** A replica that restarted between its divergence and the next comparison replayed its log correctly, and nothing was labelled.
  If it had sent more deltas than the correct replicas, the destination skipped as many later ones, possibly after the label had ended.
- **Cause.** The only evidence was in the memory of the diverged replica, and its digest did not cover its deltas.
- **Fix.** A source keeps a running checksum per destination, which is part of its digest. Each run carries the value before and after it, and the destination stores the latter.
  A run that does not continue the stored value labels the totals when it is applied. For a pair without further runs, `ChecksumComparison` sends the stored value to the source,
  which reports every mismatch. A destination's sequence number never goes back, because trims and notices rely on that.
- **Test.** `SuspectDeltasTest` and `DeltaChecksumTest`. No interface of a real node makes it diverge, so real nodes were only checked for false labels.
- **Cost.** It needs feature level 2. A run has 8 more bytes in the outbox, in messages and in the destination's log, and a checkpoint has 8 more per partition.
  Each pair exchanges one message per 500 ms, or per 20 ms × `partition_count`. The label of a mismatch is renewed until the destination accepts another run of that source.
