# A lifetime backfill passed one redacted event per commit

- **Found by** an independent test of the core.
- **Symptom.** After a retention was shortened below a window, a lifetime backfill took one log command for each expired event of a busy card. Later streams waited for it.
- **Cause.** [A batch ended before a second event with the same key](backfill-beside-another-or-a-reused-id.md). Redaction removes the id, so all redacted events of a card have one key.
- **Fix.** A batch ends there only if it can carry the earlier event, which it never does for a redacted one.
- **Test.** `ShortenedRetentionTest.backfillsPastTheRedactedEventsOfOneCardInOneBatch` failed before the fix.
- **Cost.** None.
- **Elsewhere.** The only other scan, which restores windows at a start, does not compare keys.
