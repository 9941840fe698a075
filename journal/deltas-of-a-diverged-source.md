# Wrong deltas of a diverged replica stayed in their destinations

- **Found by** a review of the journal's known limits.
- **Symptom.** A replica whose records had diverged was rebuilt, but the totals of secondary keys that it had fed stayed wrong on all their replicas, without a label.
- **Cause.** A destination's owner logs the deltas of the source's replica in its own zone, and nothing told it of that replica's divergence.
- **Fix.** Deltas follow from records, so each digest sample also carries a hash of its interval's records. A quarantined replica whose records no peer has confirmed stores that,
  and `SuspectDeltaReporter` tells every partition until it confirms. Its owner logs the same label as [after accepted data loss](totals-after-data-loss.md).
  A divergence of windows alone labels nothing.
- **Limits.** A replica that restarts between its divergence and the next comparison replays its log correctly, and leaves no evidence.
  If it has sent more deltas than the correct replicas have, the destination skips as many later ones, possibly after the label has ended.
- **Test.** `SuspectDeltasTest`.
- **Cost.** Such totals are `incomplete` until their windows have passed. Before feature level 2, a report waits for the finalization, and every divergence makes one.
