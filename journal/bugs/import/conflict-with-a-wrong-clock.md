# With a wrong clock, one conflicting row stopped import and the connector

**Found by** an independent test of the clients, in release 0.4.0.

**Symptom.** With the host's clock 8 s ahead, both retried `no_quorum` without end after one differing copy of a record, although plain appends are promised to succeed.

**Cause.** After a conflict, `GuardedDuplicates` repeats the event with each guard, to see whether it was stored with one. A node refuses every guarded append of such a caller, and that retryable error replaced the final conflict.

**Fix.** If the caller's clock or a dispute of the zones' clocks refuses that check, the conflict stands, and its message says that the event may differ only by its guard.
Letting a duplicate pass the node's clock check would need a new kind of request.

**Test.** `FileImporterTest.reportsAConflictWithoutWaitingForAWrongClock`.

**Cost.** While a clock is wrong, a row that is stored with a guard is rejected instead of counted as a duplicate. Nothing is lost by that.
