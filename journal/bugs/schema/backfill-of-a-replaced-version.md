# A lifetime backfill undid the refunds of expired events

- **Found by** an independent check of clients' records.
- **Symptom.** 20 charges were refunded and expired. A backfilled lifetime sum of `refunded` was then 0 instead of 2,000, without a label.
- **Cause.** The store deletes the versions of an expired event in any order, and had dropped only the segment with the updates. The backfill found the first version of every event, and so counted as complete.
- **Fix.** A column that reads a mutable field stays incomplete if any record could be deleted before its backfill ended. That is checked at the start and the end,
  and wherever the limit of deletion can go back: at a change of the retention, and at a step back of log time. It uses replicated state only.
- **Test.** `BackfillUpdateExpiryTest` failed before the fix.
- **Cost.** Such a column is also incomplete if the expired events and their updates were all still stored. Ordered deletion would not help, because release 0.2.0 has deleted in any order.
- **Elsewhere.** Other windows, and columns from the first feature level, already took every expired event as missing. Immutable fields are equal in all versions. A start replays first versions, and has the updates as window inputs.
