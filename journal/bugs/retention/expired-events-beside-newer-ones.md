# Expired events stayed on disk beside newer ones

- **Found by** an independent test of retention, and a review of the history store.
- **Symptom.** After a retention was shortened from 90 to 30 days, events of 80 days stayed in the files for 30 more. One conflict with a far time kept a whole segment for good.
- **Cause.** Only whole segments were deleted.
- **Fix.** `EventCompaction` rewrites a sealed segment without its expired rows, under a new file name that one commit of the manifest adopts. The file keeps the old block addresses,
  so the index is unchanged and no version can overtake another. Its texts are inline, so it releases its dictionary. Snapshots keep the old file by their links.
  The checkpoint after a shortened retention marks the stream's segments in the manifest, so a restart does not end the work.
- **Tests.** `SegmentExpiryTest` and `SegmentRewriterTest`. On three real nodes with 400,000 events, of which two thirds expired, one node was killed four times as a rewritten file appeared.
  Sampled reads were right afterwards, and after a wiped disk and a restore; a backfilled sum was exact.
- **Cost.** It needs feature level 2. A shortened retention or a migration causes one paced read of the stream's events. A lookup in a rewritten segment takes several reads, and its rows are larger.
  A rewrite that would double a segment waits for half a retention. A backfill repeats a scan that a rewrite interrupts.
- **Elsewhere.** `stored_dictionary_bytes` could be negative, because it subtracted the incomplete blocks of segments, which are not in files. That is fixed too.
  The [outcomes of 0.1.0](../idempotency/outcomes-of-the-first-release.md) were fixed later.
