# Two successive catch-ups lost updates after the newest event was erased

- **Found by** an independent test of replication and storage, on release 0.4.0.
- **Symptom.** One node missed a stream's newest event, which was then erased and purged. A second node later caught up from the first, and read `refunded=0` for 133 to 295 of 1,800 refunded charges.
  It approved their refunds again, with a `healthy` status.
- **Cause.** The first receiver took the sender's end offset of the stream, but its open segment ended lower. Later updates got the segment's offset as their sort key,
  so they seemed older than the second receiver's checkpoint.
- **Fix.** `SegmentWriter` takes the stream's end offset.
- **Test.** `CatchUpCompletenessTest.hasAllUpdatesFromASenderThatMissedTheNewestEvent`. Its first version passed without the fix: only a catch-up that appends an event leaves an open segment.
- **Cost.** None.
