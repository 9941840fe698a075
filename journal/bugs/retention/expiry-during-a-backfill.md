# Expiry during a backfill

An independent test of the core added a lifetime sum before any event had expired. The oldest one expired before the backfill ended, and the version stayed pending for ever.

**Cause.** The end of a backfill took every expired event as missing, also one that it had counted.

**Fix.** A lifetime column counts the events that it takes, and is complete if that equals the partition's count when it was added. Its backfill also takes expired events that are still
stored, and checkpoints delay their deletion by up to an hour. The check of a change reports the risk if a backfill of 1 ms per event would outlast that.
The count applies to columns that are added at the second feature level.

**Tests.** `BackfillExpiryTest`.

**Cost.** Expired events stay on disk up to an hour longer during such a backfill.
