# A partial read accepts a lost token of its missing source

This is a limit, and no wrong answer: P4 to P6 hold, because the answer counts the event, is stale and names the source. The manual now promises `invalid_token` only while the source is reachable.

- **Found by** an independent test of reads after accepted data loss, on real processes.
- **Symptom.** A merchant's partition is down while a source accepts data loss, and returns while that source is down. A partial read accepts the token of a lost event that had been delivered,
  and its totals are not `incomplete`. The answer does count that event, is stale, and names the source as missing. Once the source runs, the token is an `invalid_token` and the totals are labelled.
- **Cause.** A destination learns of a loss only from its source.
- **Test.** `UnnoticedLossTest` checks that answer, and the refusal after the source returns. Its expected failure, which asked for the impossible refusal, is deleted.

**No rule can detect it.** The running nodes have the same disks, and get the same messages, as if the source had only stopped. In that history the token is valid, and
[a partial read should accept it](../clients/partial-read-after-a-restart.md). The same holds for a bounded-stale read on a replica that has been cut off since before the loss.
