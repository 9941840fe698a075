# A lifetime backfill stayed incomplete although nothing was deleted

- **Found by** an independent review of [an earlier fix](backfill-of-a-replaced-version.md).
- **Symptom.** The aggregate stayed incomplete for ever if a second backfill began after an event had expired, or if a new event reused an expired id.
- **Cause.** The start of a backfill marked every running column as having missed updates, although the first backfill had delayed deletion. And a batch looks events up by key, which finds only the latest with an id.
- **Fix.** A start marks only its own columns. For a reused id, the command carries the scanned first version under a new tag, from feature level 2, unless it is redacted. A batch ends before a second event with the same key.
- **Tests.** Two cases each in `BackfillExpiryTest` and `BackfillUpdateExpiryTest` failed before the fix. `ShortenedRetentionTest` covers redacted events.
- **Cost.** A column that reads a mutable field still stays incomplete after such a reuse, because no lookup finds the earlier event's updates.
- **Elsewhere.** A change of the retention and a step back of log time still mark every running column.
