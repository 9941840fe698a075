# The heap that a schema takes

**Problem.** Each replica kept 7 KB of heap for every column that its schema had ever had. A schema of 6 KB with 12,288 columns, or 2,300 dropped `stddev`, ended every node with
`OutOfMemoryError`, and again at each start.

## Measurements

Bytes of live heap per replica, from a class histogram of ten `PartitionState`s under ZGC with compact headers. "Used" follows events that move every column to its tree.

| Part | Empty | Used, with lazy trees only | Used, with arrays that grow |
|---|---:|---:|---:|
| Column of a `stddev` | 580 | 4,070 | 2,870 |
| `sum` with its own section | 1,160 | 4,790 | 3,540 |
| `last` of a string | 1,450 | 5,190 | 3,820 |
| `count_distinct`, hashed; with a tree | 1,320 | 14,150; 9,650 | 6,700; 7,950 |
| Running totals: a count; a sum with three digits | 1,130 | 6,560; 17,300 | 5,310; 13,700 |
| Key with one `sum` | 9,290 | 18,500 | 13,000 |
| Field; decision | 240; 1,010 | | |

The largest schema that three nodes with 16 replicas and 1 GiB accepted had 38 keys of 64 `stddev`. After 874 appends that spilled every column, a node had 682 MiB of live heap, with its log and deltas. It took a checkpoint and restarted.
Applying a schema of thousands of columns still blocks a shard once, for about a second on a cold JVM.

`WindowStoreBenchmark` with the scorer and 4,000 cards shows no cost. The last of five rounds took 6.2, 5.5 and 5.5 µs per charge before and 5.4, 4.2 and 4.6 after, in alternating runs on a shared machine whose noise is as large.

## Decisions

**Trees are created at the first spill, and the limit still counts them.** The first plan was lazy trees alone, which makes the wide schema fit. But one event with an amount above 2^55 spills every
sum of its keys, so that would only have moved the crash to an append. Laziness is what lets a node start on the data that 0.4.0 could not open.

**A schema may take half of the heap** (`HeapEstimate`). With a smaller share, schemas that ran on 0.4.0 would be refused. A used column had to shrink to less than half of its former 7 KB for the same reason.
A fixed number of columns was rejected: it would be too high for 48 replicas in 1 GiB, or too low for 3 replicas in 3 GiB. The metadata leader uses its own heap and the present placement.
A later drain that concentrates the replicas is not checked. A stored schema is never refused, and neither is a version whose declarations need no more than the present ones.
The first rule compared the whole estimates, and an independent test showed that it refused a longer literal in a decision.

**Earlier layouts are derived when an input names them** (`StreamLayouts`). Keeping only their operand formats would still have cost about 100 bytes per column, version and replica, for a history that
stores one byte for an unchanged aggregate. A layout now costs 8 bytes, and a dropped section one reference.

**Scratch arrays belong to the thread.** Those for re-encoding rows took up to 128 KiB per key name, and those of a hashed distinct count up to 170 KiB per column.

**Section ids have 21 bits.** The row count needs only 11 of its 16, so every stored record keeps its bytes. Reusing ids would have needed proof that no record or snapshot still has the old section.
A refusal at 65,536 would not have opened a data directory that is past it. Release 0.4.0 halts on such a schema before it reads a record, so the wider ids need no feature level.
