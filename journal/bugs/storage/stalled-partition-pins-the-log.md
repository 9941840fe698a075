# One stalled partition kept every segment of the write-ahead log

- **Found by** a review of [the retention of detached logs](log-of-an-unreadable-manifest.md).
- **Symptom.** While one partition waited for its manifest, the log grew beyond `wal_size_limit` with the writes of the others, without a bound.
- **Cause.** Segments were recycled only from the oldest on, and a detached log pinned the oldest.
- **Fix.** Above the limit, any sealed segment without a needed entry is recycled. A detached log needs the segments up to its last entry. Recovery already
  tolerated missing segments, except that one could have held the removal of a partition. A preamble that lacks a partition now counts as its removal.
- **Test.** `StalledLogTest.staysWithinTheSizeLimitBesideADetachedLog` failed before the fix. Other tests of that class cover removals and overwritten entries.
- **Cost.** The retained segments count against the limit, so a lagging peer needs a checkpoint earlier. The stalled partition's shard still asks for early checkpoints.
- **Elsewhere.** A replica that cannot load its checkpoint, or has uncommitted entries and no majority, pinned the log in the same way. The fix covers both.
