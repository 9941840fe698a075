# Expired events stayed on disk behind a longer window

- **Found** by an independent test of segment rewrites.
- **How it showed.** A retention was shortened from 24 hours to 1 hour, beside an exact count of 24 hours. Events that were 10 hours old gave 404, but stayed on disk.
- **Cause.** A start restores such a window by replaying its events from the segments, so `PartitionWindows` kept them, and all later events, until they had left it.
- **Fix.** The rewrite of a segment redacts such an event: it keeps the header, the primary key and what the replayed columns read, which is about the content of a window input. The id, unless a filter reads it, the other fields and the outcome are deleted.
  Later versions, first answers and the events from after the change expire as usual. A lookup does not find a redacted row, so a backfill takes it for deleted.
- **Not chosen.** Converting the events to window inputs would keep the same values, and make one checkpoint read and write a day of events.
- **Tests.** `ShortenedRetentionTest` failed before the fix. `StoredStateTest` now also compares a restarting replica with one in memory while segments are rewritten.
- **Cost.** Redaction needs feature level 2, and one rewrite of the window's segments.
- **Elsewhere.** A running backfill of a lifetime window still delays both deletion and redaction, by at most an hour.
