# A backfill ran far below its documented rate

- **Found** by one run of the fault suite on a busy machine (`--seed 2701 --rate 100000 --duration 10m --shards 3`): beside a backup and a node replacement, 2.8 million events were left after 214 s.
- **Cause.** After each batch of 256 events, the shard paused for twice the batch's whole duration. The normal latency of a commit so counted as load: by that rule, batches of 9 ms allow one partition 9,500 events/s, and batches of 20 ms 4,300.
- **Fix.** Only the duration beyond 20 ms counts. The same batches allow 25,600 and 12,800 events/s.
- **Test.** `BackfillPacerTest`; three cases fail with the fix reverted. One of them replaces an expectation of the old rule.
- **Cost.** A backfill takes up to three times as much of a moderately loaded shard.
- **Slow, not stuck.** With the fix, the original command failed again on a saturated machine (load 50 to 65 on 32 CPUs): 8.1 million events were left at the suite's timeout of 202 s.
  A second run was sampled and then stopped. All nine partitions had work, and 17.2 million events fell steadily by 17,000 per second, since a backfill yields to clients whose requests are late.
  Seed 3110 failed in the same way at the backfill of a rollback, with 0.9 million events left after 241 s.
  The suite's timeout grows with the bytes on disk only, and was not changed.
- **A second cause.** On a nearly idle machine the command failed too, with 9.1 million events left after 203 s. In an instrumented build a batch took 4 ms to scan, 44 ms to look up and 7 ms to commit, and then paused for 70 ms.
  Each lookup read the event's block again, past the page cache.
- **Its fix.** A lookup of several keys keeps its last block (`RecentBlock`; `SegmentStoreTest.readsABlockOnceForConsecutiveEvents` fails without it). The same phases then took 5, 12, 10 and 22 ms, which is about 46,000 events/s
  on nine shards instead of 18,000.
- **Open.** The command still failed at `37956842`, beside other work, with 7.1 million events left after 206 s. A full window would need about 150,000 events/s. What remains is one index lookup for each event, in case a decision has
  updated it, with one batch in flight per partition. `BackfillReadsTest` counts those lookups, and is expected to fail.
- **Closed** by [a backfill without those lookups](../../design/backfill.md).
