# Checks after the fixes of 0.3.0

All ran on one 32-CPU machine beside other tests, at a load of 20 to 180, so their latencies mean nothing.

| Check | Commit | Result |
|---|---|---|
| An independent check of recorded histories | `0844fb18` | No violation in 244,596 requests. Its checker caught 46 planted errors and crashed on one more set; with other records chosen, it caught all 17 of that set. |
| Rolling upgrade from 0.2.0 with a rollback, under that release's load generator at 3,000/s | `0844fb18` | No error and no violation |
| Simulator, 3,000 seeds from 990001, with moves and schema changes | `3452b0a4` | Passed |
| Fault suite, six nodes, 2,000/s, seed 3109 | `105a35ec` | Passed, with all 31 kinds of fault |
| Fault suite, three nodes, 100,000/s, seeds 2701 and 3110 | `105a35ec` | **Both failed** at the timeout of a slow backfill (README, known issues). A repetition of 2701 was stopped once its backfill had been sampled. |
| The same, seed 3111, without restores and backfilling operations | `0844fb18` | Six kinds of fault, and no violation in the audit. Stopped during its first data loss. |
| 112 cases of the scripts that showed earlier bugs | `94dde3bc` | 105 passed. See below. |

Four of the seven other cases failed on timing, and passed when repeated with less load. One expects a healthy status beside a wrong clock, and passed without that expectation.
One was the [generated client](../bugs/clients/generated-python-client.md), which was then fixed. The last expects two nodes to serve after a clean stop of all three, which would be unsafe.

## After the later fixes

| Check | Commit | Result |
|---|---|---|
| A second independent check of histories, with the Java client, schema changes, moves with cuts, and restores | `7863be6b` | About 652,000 requests and a reading of the code led to four bugs, which are fixed |
| The same check, seed 21 | `c4f978b8` | No violation in 206,730 requests; it caught 79 of 79 planted errors |
| Rolling upgrade from 0.2.0 with a rollback, as above | `266e61b6` | No error and no violation |
| Simulator, 1,500 seeds from 1010001, with moves and schema changes | `266e61b6` | Passed |
| Fault suite, three nodes, 100,000/s, seed 2701 | `7863be6b`, `37956842` | **Both failed** at the timeout of a [slow backfill](../bugs/schema/slow-backfill.md) |
| 113 cases of the scripts that showed earlier bugs, without their controls | `2235106c` | 110 passed |
| A kill of all nodes at 40,000/s on four CPUs, seed 3202 | `912573b9` | Passed, with a gap of 37 s |
| Fault suite, six nodes, seed 3201 | `912573b9` | Two runs were stopped for lack of time or CPUs, after 10 and 12 faults. The first reported no violation, and failed because of that signal |
| A third independent check of histories, with moves, retention, sensitive fields and restores | `912573b9` | No bug in about 670,000 requests. It caught 24 of 24 planted errors |
| The same check, seed 31 | `bcdea639` | No violation in 125,669 requests. Its checker crashed on one set of planted errors |
| Simulator, 1,500 seeds from 1020001, with moves and schema changes | `e5effb96` | Passed |

One of the other three had an outage of 6.8 s against its limit of 5 s at a load of about 70, and 3.2 s when it was repeated with less. The other two are those with the wrong clock and the clean stop.

## After the last fixes

| Check | Commit | Result |
|---|---|---|
| Rolling upgrade from 0.2.0 with a rollback, as above | `9c5cbc1d`, `878e2d1a` | No error and no violation |
| A fourth independent check of histories, with accepted losses, restores and an upgrade | `9c5cbc1d`, `5d60c0e4` | No violation in 569,056 requests, and 134 of 134 planted errors caught. A reading of the code led to two bugs with a [cut-off survivor](../bugs/data-loss/uncommitted-suffix-after-data-loss.md). It omits TLS, roles, import, Kafka and size limits |
| The same check, seed 41 | `878e2d1a` | No violation in 58,061 requests; it caught 31 of 31 planted errors. Another run of it timed out on the overloaded machine |
| Simulator, 1,500 seeds from 1100001, with moves and schema changes | `878e2d1a` | Passed |
| 113 cases of the scripts that showed earlier bugs, without their controls | `9c5cbc1d`, `878e2d1a` | 108 and 109 passed |
| Fault suite, six nodes of one shard, 2,000/s, seed 4101 | `b93b432a` | **Failed** after 24 faults with their operations, which took its 45 minutes. See below |
| Its fault `lost-backfill` alone, seeds 4101 and 4102 | `878e2d1a` | Passed |

Two scripts failed on timing at both commits, and passed on the quiet machine: one append of 300 got 429 beside 1,000 connections that never read, and an outage took 7.7 and 9.9 s against a limit of 5 s. The script of pipelined starvation
failed once, at a load of 200. The other two are those with the wrong clock and the clean stop.

The fault suite ended with `No value present`, printed no report, and deleted the logs, so the result of its audit is unknown. By reading, it had reached the first data loss, where the status asked for `accept-data-loss`, and 3 s later neither asked nor was healthy.
A node with 5 million events may have been slow to answer, but that is not established. The suite now fails with the status in that case, and keeps the logs. No run at 100,000/s with all faults has passed.
