# One busy partition could keep the archive behind

**Found by** reading the follower, in search of what bounds its rate.

**Symptom.** No run has shown it alone. An object could take only 64 MiB divided by the number of partitions, plus two pages, from each partition. With 48 partitions and 600 ms per object that is about 3 MB/s, which the partition of a hot merchant can exceed at peak.

**Cause.** Each partition had a fixed share of the follower's buffer.

**Fix.** The partitions share one budget.

**Test.** `PartitionReaderTest.letsOnePartitionUseTheBufferOfAll`.
