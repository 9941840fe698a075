# Expired events stay on disk behind a longer window

- **Found** by an independent test of segment rewrites.
- **How it shows.** A retention is shortened from 24 hours to 1 hour, beside an exact count of 24 hours. Events that are 10 hours old give 404, but stay on disk.
- **Cause.** A start restores such a window by replaying its events from the segments, so `PartitionWindows` keeps them until they have left it, at most a day.
- **Open.** Deleting them would lose the window's totals at the next start. A fix has to convert the replayed ranges to stored entries at the schema change; it was not attempted.
  `SegmentExpiryTest` shows only the [other cause](large-rewritten-blocks.md) of late deletion.
