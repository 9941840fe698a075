# The size of feed cursors after accepted data loss

**Found** by an independent test of clients.

**Symptom.** With 512 partitions, each accepted data loss added 11,600 characters to a feed cursor. After the third, HTTP refused the cursor with 413.

**Cause.** Each partition gave its new timeline a random id, and a cursor stores every id that it has met.

**Fix.** The partitions that a shard owns share one id (`TimelineIds`). Cursors and marks compare ids only within a partition, and a partition never gets one twice. No format changes.

**Second fix.** A cursor still has a count for each timeline and partition with outcomes. With thousands of partitions that exceeded the 32 KiB of a request line after one loss.
The counts are independent, a later restore can bring any timeline back, and a restored cluster cannot keep them for the consumer, so no encoding bounds the size.
`LongLineDecoder` therefore accepts lines of 4 MiB, which also admits a token of all partitions. That is more than 100 restores or losses with the largest number of partitions.
A line precedes its credential, so long lines have their own 16 MiB, and cannot take the budget of bodies.

**Tests.** `TimelineIdsTest`, `LongLineDecoderTest`, and `CursorSizeTest`, which failed before the second fix. It once compared a cursor's length with the old limit, and now sends such cursors to a node.

**Cost.** Each request with such a line needs a new connection.

**Run.** With the fix, one run of the original case on real nodes got a cursor of 404 characters after three losses, instead of 34,898.
