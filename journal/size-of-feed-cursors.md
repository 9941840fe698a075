# The size of feed cursors after accepted data loss

**Found** by an independent test of clients.

**Symptom.** With 512 partitions, each accepted data loss added 11,600 characters to a feed cursor. After the third, HTTP refused the cursor with 413.

**Cause.** Each partition gave its new timeline a random id, and a cursor stores every id that it has met.

**Fix.** The partitions that a shard owns share one id (`TimelineIds`). Cursors and marks compare ids only within a partition, and a partition never gets one twice. No format changes.

**Not fixed.** A cursor still has a count for each timeline and partition with outcomes, since a later restore can bring an earlier timeline back. With thousands of partitions that can exceed the
32 KiB of a request line. `CursorSizeTest` shows it, and is expected to fail.

**Test.** `TimelineIdsTest`.

**Cost.** None.

**Run.** With the fix, one run of the original case on real nodes got a cursor of 404 characters after three losses, instead of 34,898.
