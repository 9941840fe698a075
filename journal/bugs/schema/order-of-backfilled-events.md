# `first` and `last` misordered a backfilled event

**Found by** a review of the backfill.

**Symptom.** A backfilled event and one from after the schema change had the same key and millisecond. `last` returned the earlier one, and `first` the later.

**Cause.** `FirstLastTable` ordered equal times by their arrival in the table, and a backfill arrives late.

**Fix.** An entry has a bit for its origin, in memory and in the time of its snapshot. Backfilled events precede the others of their time, and each group arrives in log order.
The bit does not depend on the progress of the backfill, which a restart restores before it replays the inputs. Only columns that are added after `ACTIVATE_RULES` set it, so
earlier logs replay unchanged. The other functions do not depend on order.

**Tests.** `BackfillOrderTest`, with snapshots and restarts during the backfill, and a case in `BackfillExpiryTest`. Both failed before.

**Cost.** An added `first` of a number takes 24 instead of 16 bytes for each entry of a key that has several. A backfilled entry takes one more byte in a snapshot.
