# A partial read accepts a lost token of its missing source

This bug is open.

- **Found by** an independent test of reads after accepted data loss, on real processes.
- **Symptom.** A merchant's partition is down while a source accepts data loss, and returns while that source is down. A partial read accepts the token of a lost event that had been delivered,
  and its totals are not `incomplete`. The answer does count that event, is stale, and names the source as missing. Once the source runs, the token is an `invalid_token` and the totals are labelled.
- **Cause.** A destination learns of a loss only from its source.
- **Test.** `UnnoticedLossTest.refusesTheLostTokenWhileItsSourceIsMissing` is expected to fail.

**No rule can detect it.** The running nodes have the same disks, and get the same messages, as if the source had only stopped. In that history the token is valid, and
[a partial read should accept it](../clients/partial-read-after-a-restart.md). The same holds for a bounded-stale read on a replica that has been cut off since before the loss.
