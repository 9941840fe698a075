# Shortening windows at the memory budget never took effect

An independent test of limits followed the runbook, and shortened windows of 90 days to 7 while appends were refused. The version stayed pending for 7 days.

**Cause.** A shorter window was a new column. Its backfill paused for want of the memory that the old column would free only after that backfill.

**Fix.** From feature level 4, a column whose resolution stays the same is [shortened in place](../../design/freeing-window-memory.md), and the version serves at once. For any other pending version without enough memory, the command names the ways out.

**Tests.** `FreedWindowMemoryTest.shorteningWindowsLowersTheMemoryAndServesAtOnce`, `WindowShorteningsTest` and `SchemaChangePropertyTest.windowsThatAreShortenedInPlaceMatchTheModel`.

**Cost.** A third format of the compiled schema, which the tools of 0.4.0 cannot read. There is no pending phase in which a rollback is free.
