# Wide schemas and dropped aggregates exhausted the heap

An independent test of the computed state ended all nodes with one `schema apply` of 48 keys with 64 `stddev` each, and with nine versions that each replaced 256 aggregates. No node could start again.

**Cause.** Every column allocated its tree at once, in every replica. `PartitionWindows` kept every earlier layout with its closed tables, and a start rebuilt them all. Nothing compared a schema with the heap.

**Fix.** A table creates its trees at its first entry, and their arrays grow on demand. Earlier layouts are derived from the history when an input needs one. `schema apply` and `cluster init` refuse a schema
that could take more than half of the heap. See [the design](../../design/schema-heap.md).

**Tests.** `SchemaLimitsPropertyTest`, and `SchemaHistoryTest.refusesAVersionThatCouldExhaustTheHeapButNoneThatNeedsLess`.

**Cost.** One more refusal, `too_large`. The first input of an earlier layout replays that key's history of aggregates.
