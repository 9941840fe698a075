# The Kafka connector ran out of memory at every start

**Found by** an independent test of the clients: 3,000 records of 400 KB, compressed with zstd.

**Cause.** Kafka's fetch limits count compressed bytes. A poll had up to 2,000 records, and four polls waited for the schema without their bytes being counted.

**Fix.** A poll has 16 records, whatever the properties say. Consecutive polls form one `RecordBatch`, which shares a schema confirmation and ends at 2,000 records, or when
the converter and the pipeline together hold 64 MiB. The bound is thus 64 MiB and 16 records.

**Tests.** `ConsumerLoopTest.countsTheBytesOfRecordsThatWaitForTheSchema` and `overridesTheResetPolicyAndThePollSize`. The original case counts 3,000 of 3,000.

**Cost.** More calls of `poll`.
