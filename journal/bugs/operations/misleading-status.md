# Status hid problems, and counted failures as traffic

A reading of the earlier journal found the first three, and an independent test of inputs the fourth.

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A move hid a replica's clock, restore and backlog problems, and a lagging replica | Its progress counted as the replica's own problem, and the others were looked for only without one | `StatusReporter` and `StatusMerger` treat progress as no problem | `HealthTest.reportsALaggingReplicaDuringAMove`, `OutboxOutageTest.reportsABacklogInsteadOfTheProgressOfAMove` |
| With every write failing, the status page showed 6,300 appends/s at 0.1 ms | Refusals were timed, and the rate came from the timings | A refusal is counted by its code, and not timed | `RequestMeterTest.timesNoRefusedRequest` |
| Decisions were refused after `--allow-refusals`, with status healthy | Nothing reported it | Owners count the partitions in which a decision reads an incomplete aggregate | `PendingSchemaTest`, `HealthTest.reportsRefusedDecisionsWithoutForbiddingAStop` |
| Without the role `read`, `status` showed all nodes as down, and exited with 0 | Every failed request counted as an unreachable node | If no node answers and one has said `forbidden`, the call fails with that | `HealthTest.failsWithoutTheRoleToReadTheStatus` |

Only the test of the second row was run before its fix, and failed. The others use new interfaces, or were written after the fix. The script of the fourth showed the defect before, and passes now.

A status request checks each owned partition's decisions. The request path is unchanged.
