# An export exceeded the dictionaries' bound

**Found by** a design review, and shown by an independent test of the clients, in release 0.4.0.

**Symptom.** Dictionaries took 84 to 107 MiB instead of 51 during an export, and one node began to refuse writes.

**Cause.** A scan loaded the whole retired dictionary of its segment without a bound, and an export scans all partitions at once. So does a backfill.

**Fix.** Such a scan loads it only if the bound has room. Otherwise it selects the ordinals of the next 256 pages of events, and keeps only those texts of one pass over the file.
Reading each text by itself was rejected: those reads bypass the page cache, so a page of an export would take seconds. Purges and copies still load a dictionary whole.

**Test.** `SegmentStoreTest.scansARetiredDictionaryWithinTheBoundAndInFewReads`.

**Cost.** Without room, each page of an export and each step of a backfill reads the dictionary's file, and holds its selected texts on the heap.
