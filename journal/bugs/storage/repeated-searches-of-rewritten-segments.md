# Each key of a lookup searched a rewritten segment again

- **Found by** an independent test of [the expiry of old outcomes](../idempotency/outcomes-of-the-first-release.md).
- **Symptom.** A feed read through 120,000 expired outcomes of 0.1.0 took 31 s, with a 429, where it had taken 7 s.
- **Cause.** Lookups in rewritten segments reused no block, so every key took several disk reads.
- **Fix.** `RecentBlock` keeps the block that was found, with the range of original pages that it answers for, including deleted ones.
- **Test.** `SegmentRewriterTest.searchesARewrittenSegmentOnceForConsecutiveKeysOfABlock` failed before the fix.
- **Cost.** None known.
- **Elsewhere.** The lookups of a backfill take the same path.
