# A move could exhaust its target's memory until an operator cancelled it

A reading of [the journal of moves](../../design/move-recovery.md) found it. Nodes report only their total memory, so a replica counts with its node's mean. A much larger partition passed that estimate, put its target
over `memory_budget`, and the move was not taken back, because it would have started again at once.

The leader now takes a move back while its target reports more than its budget, unless it replaces a dead replica. It remembers with which partitions and which budget the overrun began, and starts no move that gives the node
all of those again, until the budget is larger or 10 minutes have passed. Two moves that overran together are thus tried one at a time, and only the large one stays blocked. Status names it like any move without space.

A new leader has no such record, and repeats the move once. A move that completes before its target's next report is not taken back.

`PlacementTest.takesBackAMoveThatExceedsTheTargetsMemoryAndRepeatsItOnlyWithALargerBudget` failed before the fix. It was not run on real nodes. The cost is up to two wasted copies every 10 minutes.
