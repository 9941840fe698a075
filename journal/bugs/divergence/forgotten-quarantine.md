# A restart ended a quarantine, and gave a copy its vote

- **Found by** a review of the journal's known limits, and of a test whose checkpoint interval had been raised to a year.
- **Symptom.** A diverged replica answered again after a restart, and so did a copy of it, for as long as the correct replica was down. Any restart of the copy's node
  let the two overwrite the correct replica. A periodic checkpoint during a dispute made it permanent.
- **Cause.** `DigestComparison` kept its verdict and the copy flag in memory only, a sample did not say that its sender was quarantined, and checkpoints ignored the quarantine.
- **Fix.** Each `ReplicaFlag` is an empty file beside the manifest; `copied` is durable before the copy is committed. A copy that agrees only with a quarantined peer is quarantined too.
  A quarantined replica takes no periodic checkpoint, so a restart replays its log from before the divergence, and the third replica can catch up from that log and decide.
- **Limit.** If the divergence is already in a checkpoint and the third replica has to copy one, nothing shows which state is right. All three wait for the operator.
- **Tests.** `DivergenceTest`, which now has the default checkpoint interval.
- **Cost.** Accepting a copied state takes the deletion of a file, and no longer only a restart. A sample has 1 more byte, and 9 from feature level 2.
