# A stream's first sliding limit corrupted a distinct count

**Found** by an independent test of the core.

**Symptom.** A key had more than 32 values in a sliding `count_distinct`, and all had just expired. A schema change then added the stream's first limit on a sliding window. After two more events
of that key, up to three nodes died with SIGSEGV. In a unit test the count was wrong instead.

**Cause.** Such a stream [keeps expired entries](../clocks/late-events-and-sliding-limits.md), so the cutoff moved back. The entries and their index have separate sweeps. A key whose index was already freed
came back to life, and the removal of its entries then removed those of other values from the new index, or address 0. `upgrade finalize` moves the cutoff in the same way.

**Fix.** `DistinctTable` fills the index again if it is empty for a key that needs one.

**Elsewhere.** No other `AggregateTable` has a second structure per key. The revived entries themselves are never read, because no guard reads before the time at which the stream began to keep them.

**Test.** `AggregateTablePropertyTest.matchesTheModelAfterItBeginsToKeepExpiredEntries` runs every function. The distinct count failed before.

**Cost.** One comparison for each event of a key with more than 32 values.
