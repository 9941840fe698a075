# Time zones filled the metadata

**Found** by an independent test of the core.

**Symptom.** Each version replaced 434 day aggregates in Africa/Casablanca or Asia/Gaza. Version 3 was refused with `too_large`, and so was the rollback.

**Cause.** A revision stored the rules of a zone, up to 2 KB, once for each aggregate that it declares and for each in its history.

**Fix.** At the second feature level, a revision above 64 KiB has format 2, which stores each zone once (`TimeZoneTable`). Version 1 keeps format 1, because every node compiles it by itself.

**Not fixed.** The history still keeps every changed aggregate, at some tens of bytes plus its condition, because the layouts of checkpoints and deltas follow from it. Dropping entries
needs an agreement of all replicas on the oldest layout in use. The growth is [a stated limit](size-of-the-aggregate-history.md).

**Test.** `SchemaHistoryTest.storesTheRulesOfEachTimeZoneOnce`: 1,005,553 bytes before, and under 80,000 now.

**Cost.** The `velocity` command of 0.2.0 cannot read format 2.

**Run.** With the fix, one run of the original case on real nodes applied 11 versions and the rollback.
