# One timeout made a gap in the archive

**Found by** a review of the design.

**Symptom.** If two replicas had restarted and the third missed one timeout of 400 ms, cuts, archived refunds and the feed stopped until a new base was complete, although the entries existed.

**Cause.** `PartitionReader` declared the gap before it had counted the failure, so the timeout never grew.

**Fix.** A gap needs all three replicas to lack the entry, or the third to fail for 30 s, also at the longest timeout.

**Test.** `PartitionReaderTest.waitsForTheOnlyReplicaThatHasTheNextEntry`.

**Cost.** If the third replica is gone for good, the new base starts 30 s later.
