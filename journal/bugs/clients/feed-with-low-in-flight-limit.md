# A client with a low `maxInFlight` could not finish the outcome feed

**Found by** an independent test that followed up other tests' leads, with `maxInFlight` 16 and 48 partitions.

**Cause.** `readOutcomes` sends one request to each partition, from partition 0, and the limit always refused the last ones. `markHistory`, `getSchemaProgress` and
`acceptRestore` failed in the same way.

**Fix.** The limit for these requests is higher by the number of partitions less one, so the call counts as one.

**Test.** `MultiRequestCallTest.readsTheFeedOfMorePartitionsThanMaxInFlight`. **Cost:** none.
