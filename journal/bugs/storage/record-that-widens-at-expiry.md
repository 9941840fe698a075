# Expiry widened a window record beyond its limit

An independent test of the computed state gave one key 35 sums of small signed values in 1,024 buckets. When the oldest eighth expired, every replica halted with `a window record cannot have length=65869`, and again after each start.

**Cause.** Removing rows subtracts their totals from the cumulative cells of the others, which can then need one more byte each. Only additions checked the record's size.
Reading showed a second form: a record of 63,472 to 65,535 bytes was written to a snapshot that no start accepted.

**Fix.** Expired rows stay while removing them would lengthen a record beyond 48 KiB. Reads skip them as before. A start accepts a record of any length, and spills what a longer one has beyond that size.

**Tests.** `WideSchemaTest.expiryWidensTheCellsOfALargeRecord` and `restoresARecordThatHasNoRoomForAnotherRow`.

**Cost.** Such a record keeps expired rows until its next event spills them, or until removing more of them shortens it.
