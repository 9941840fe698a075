# One old event defeated the memory check of a backfill

An independent test of limits stored one event of ten years ago among 20 days of history. `schema apply` estimated 2.7 MiB instead of 326, and the backfill stopped all appends.

**Cause.** The estimate spread the events evenly from the earliest one, and a backfill paused only once appends were refused.

**Fix.** The estimate uses [a sample of the event times](../../design/freeing-window-memory.md), and a backfill pauses below the budget.

**Tests.** `MemoryEstimateTest` and `ResourceShortageTest.aBackfillYieldsBeforeAppendsAreRefused`.

**Cost.** Up to 800 bytes per stream in each checkpoint, from feature level 4. A backfill cannot use the last part of the budget.
