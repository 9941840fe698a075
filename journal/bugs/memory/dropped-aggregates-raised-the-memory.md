# Dropping aggregates raised the memory

An independent test of limits dropped the six `last` aggregates of the scorer at 84% of `memory_budget`. The memory rose beyond the budget, and appends were still refused after 15 minutes.

**Cause.** The sweep moved the shrunken records to new slabs in the order of their hashes, so no old slab became empty until the end. Prefixes and index segments then kept every huge page.

**Fix.** `RecordCompactor` takes the slabs in rising ranges, and moves prefixes and segments too. See [the design](../../design/freeing-window-memory.md).

**Test.** `FreedWindowMemoryTest.droppingAggregatesLowersTheMemory`.

**Cost.** 32 scans of the index and one copy of most records after a drop, and every 5 minutes near the budget.
