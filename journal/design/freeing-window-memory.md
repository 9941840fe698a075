# A way back from the memory budget

**Problem.** An independent test of limits tried the runbook at `memory_budget`. Dropping six aggregates raised the memory from 215 to 280 MiB. Shortening windows left a pending version whose backfill waited for the memory that only its switch would free.

## Shortening

| Option | Result |
|---|---|
| Let that backfill use the reserve above the budget | It needs the new columns beside the old ones, and hours for a long history |
| Switch at once, as `--allow-refusals` does | It frees the memory, but decisions are refused until the backfill ends |
| **Give the column a shorter window in place** | With the same resolution, its entries after the new cutoff are exactly those of the new column, for every function |

The history of aggregates determines the sections of the records, so it names each shortened column, in a third format that needs feature level 4. A column is now identified by the order of its addition, and the inputs of
an earlier layout reach it under its old window.

A version shortens in place only if nothing else makes it pending. Shortening at the switch would have needed a pending revision whose history lacks some declared aggregates. Running totals are left out,
because the columns of one window share an expiry queue; their windows have at most a day.

The first version missed one case. A secondary key's column that was backfilled after an erasure could be shortened to the window of an older count, and an `avg` of both would have mixed two sets of events without a label.
Such a version is now pending as before.

## Results

On three nodes with the tester's scripts, dropping the scorer's six `last` took the memory from 213 to 190 MiB of 256, and no append failed. Shortening five windows from 90 days to 7 took it from 88 to 25 MiB of 64, and appends were accepted within 26 s of the command's start.
Neither was measured at tens of GB.

## Compaction

| Option | Result |
|---|---|
| Count empty slabs as free | Filters would grow into memory that the process still holds |
| Return empty slabs to the kernel | It splits huge pages, and the kernel can fill them again |
| Walk each slab | A slab does not know which blocks are records, prefixes or free |
| **Scan the index once for each of 32 ranges of slabs** | An id names its slab, so a scan touches no other record |

Each range moves to the lowest slabs that have room, so the memory rises by about one range at most. Prefixes and index segments have to move too: they are spread over all huge pages, and one block keeps a page.
A prefix has no list of its records, so each record switches to a copy when it is visited.

A compaction follows every drop or shortening, and a start that finds dropped sections. Near the budget it also runs every 5 minutes. It does not run in ordinary service, where snapshots compact at the pace of the inputs.

## The estimate of a backfill

The estimate spread the events evenly from the earliest one. Segments know only their latest time, which says nothing about the first segment. So each partition keeps the times of up to 128 evenly spaced events
of each stream, and its checkpoints store them from feature level 4. For earlier events, the estimate uses the median span of the partitions.
A backfill pauses a tenth below a small budget and a thirty-second below a large one, so a wrong estimate delays only the backfill.
