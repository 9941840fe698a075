# A backfill ran far below its documented rate

- **Found** by one run of the fault suite on a busy machine (`--seed 2701 --rate 100000 --duration 10m --shards 3`): beside a backup and a node replacement, 2.8 million events were left after 214 s.
- **Cause.** After each batch of 256 events, the shard paused for twice the batch's whole duration. The normal latency of a commit so counted as load: by that rule, batches of 9 ms allow one partition 9,500 events/s, and batches of 20 ms 4,300.
- **Fix.** Only the duration beyond 20 ms counts. The same batches allow 25,600 and 12,800 events/s.
- **Test.** `BackfillPacerTest`; three cases fail with the fix reverted. One of them replaces an expectation of the old rule.
- **Cost.** A backfill takes up to three times as much of a moderately loaded shard.
- **Not shown.** The original run was not repeated, so this explains a slow backfill, but does not prove that that one was only slow.
  A run of 100 s at 20,000/s passed, with one backfill beside a backup and a pause, but not beside a move.
