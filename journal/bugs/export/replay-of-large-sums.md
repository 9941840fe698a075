# Replay left out rows with a sum beyond 64 bits

**Found by** an independent check of the history, and listed as a limit of release 0.4.0.

**Symptom.** Nodes serve such a sum. Replay counted the row as rejected, and completed its file.

**Cause.** A row of the output held only 64-bit integers.

**Fix.** CSV and JSON Lines get all digits. A replay to Parquet stops and names them. A decimal column would have changed the type of every sum for all readers.

**Test.** `ReplayCommandTest.writesASumBeyond64BitsOrNoFile`, which replaces a test that expected the omission. **Cost:** none.
