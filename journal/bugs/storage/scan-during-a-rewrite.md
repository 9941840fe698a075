# A rewrite failed a backfill's scan

- **Found by** an independent review of segment rewrites.
- **Symptom.** The scan failed with "was rewritten while it was read". A replica reports a failed scan as a status problem until a later scan or lookup succeeds, which it may never get after losing ownership.
- **Cause.** Only lookups were repeated on the new file.
- **Fix.** The scan resumes after the last offset that it visited.
- **Tests.** Two cases of `SegmentExpiryTest`, for a rewrite between segments and within one, failed before the fix. The first replaces a test that expected the exception.
- **Cost.** None known.
- **Elsewhere.** The compaction of key state scans only segments that are never rewritten.
