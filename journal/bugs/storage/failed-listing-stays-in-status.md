# A failed listing stayed in the status, and a defect in one halted the node

**Found** by a review of the design, and the first part by an independent test of the limits.

**Symptom.** After one `EMFILE` in a listing, an idle follower was unhealthy for good, and `safe-to-stop` failed. By reading: any other exception in a listing, an export or a purge
halted the node. The client's retry would halt the next replica, and a purge resumes at every start. No input is known that causes such an exception.

**Cause.** Scans recorded their failure as that of a lookup, which only a later success ends, and a successful scan also ended a real failure of lookups. Only `IOException` was caught.

**Fix.** Scans have a failure of their own, which expires after a second unless the store is damaged. An exception in a query, or in the rewrite of a file by a purge, fails only that step.
Neither has changed any state by then. An exception while a purge commits its manifest still halts the node, as one in a checkpoint does.

**Test.** `LookupFailureTest.failsOnlyTheQueryAndExpiresWithoutAnotherRequest`. The purge's part has no test, for want of an input.

**Cost.** None.
