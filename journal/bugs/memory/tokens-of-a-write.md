# An append with many tokens ended a node with OutOfMemoryError

**Found** by an independent test of roles and guards.

**Symptom.** Four appends repeated a valid `min_position` for 4 MB each. Other callers timed out, and the node ended.

**Cause.** The gateway made one request for each offset of each token: 630,000 per call. Reads merged their tokens first, but in a time that was quadratic for offsets of different timelines.

**Fix.** Reads and writes combine their tokens in one place, pairwise. A token with over 16 offsets per partition on average is an `invalid_token`, which reads already enforced on the nodes.

**Test.** `RequestMemoryTest.checksARepeatedTokenOfAWriteOnce` and `refusesATokenWithMoreOffsetsThanAPartitionCanHave`.

**Cost.** None.
