# Expiry during a backfill

An independent test of the core added a lifetime sum before any event had expired. The oldest one expired before the backfill ended, and the version stayed pending for ever.

**Cause.** The end of a backfill took every expired event as missing, also one that it had counted.

**Fix.** A lifetime column counts the events that it takes, and is complete if that equals the partition's count when it was added. Its backfill also takes expired events that are still
stored, and checkpoints delay their deletion by up to an hour. The check of a change reports the risk if a backfill of 1 ms per event would outlast that.
The count applies to columns that are added at the second feature level.

**Tests.** `BackfillExpiryTest`.

**Cost.** Expired events stay on disk up to an hour longer during such a backfill.

**Open.** A backfill adds an event after those that arrived since the change. If both have the same key and millisecond, `first` and `last` take the wrong one. An entry
would need its origin, in memory and in snapshots; that was not built. `BackfillExpiryTest` has the case as an expected failure.
