# An added field prevented resuming an export

**Found by** an independent test of the clients, in release 0.4.0.

**Symptom.** The repeated command failed with "is of another source, schema or options".

**Cause.** It compared the partial file's columns with those of the newest schema.

**Fix.** A resumed export has only the columns that the partial file lists. It ends at the offsets of its first start, so no row has a later field, parameter or decision.

**Test.** `ExportCommandTest.resumesAfterAFieldWasAdded`. **Cost:** none.
