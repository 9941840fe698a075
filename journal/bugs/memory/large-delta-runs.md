# Large delta runs

An independent test of rules and limits found that valid events halted all three nodes, also after a restart: 40 secondary keys each had a
`count_distinct` of one 15 KB field.

**Cause.** Each key's delta copies the strings that it reads. All deltas of one log entry for one destination formed one run, and a spilled run is one
record. The history store takes 4 MiB, so every replica failed at its next checkpoint. Admission and the backfill counted only the events' own bytes.

**Fix.**

- An entry's runs end between commands once they hold 512 KiB, and within a command at 3 MiB. A run that ends within a command states the previous
  offset, so a token never passes a partly delivered event. Only in that case can a value be one command ahead of its `sources`.
- Runs are cut by each replica, and a destination skips the deltas that it has. No format changes, and the log of a halted cluster replays into smaller runs.
- A write's weight includes an upper bound of its deltas (`DeltaSizes`), and a backfill batch ends at 1 MiB of them.
- The fetch rate counts the bytes of large deltas by a sixteenth. At 8 MB/s the test's 330 MB needed over 35 s.

**Other limits**, compared with the largest accepted input by reading:

| Limit | Largest input | Result |
|---|---|---|
| Record, 4 MiB | First answer: 64 strings of 16 KiB. Outcome: the schema's defaults | The first schema had no limit. `cluster init` now refuses one above 3 MiB with its compiled form |
| Peer frame, 8 MiB | An entry of 128 KiB and one command: a schema (4 MiB), a run (3 MiB) or an answer (1 MiB) | Fits |
| Conditions of an input, 64 | 128 while a version is pending | Was already refused |
| Records of a window table, 32 GiB | Unbounded with a larger `memory_budget` | The owner refuses writes and deltas at 24 GiB. `FullWindowTableTest` tests the refusal with an overwritten record count |
| Completion time of a table | A step to a negative time never ended its search | Fixed. Linux cannot set such a clock |

**Tests.** `LargeDeltaTest`, `WriteFloodTest.countsTheDeltasOfAWriteAgainstThePendingLimit` and `TableClockTest` failed before the fix. `FirstSchemaLimitTest` and
`FillRatioTest` cover new code. The original test counted all 541 events on three processes.

**Cost.** A partition admits fewer concurrent writes if their deltas exceed about 1 KiB, and fewer decisions on events if a secondary key reads a string.
