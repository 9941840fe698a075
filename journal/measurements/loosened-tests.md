# Loosened tests, and gaps in CI

**Found** by an independent reading of the commit history. It listed tests that had been weakened or that exempt a case, without running them.
This file has their present state, and that of the rows of a [later review](review-of-changed-tests.md).

| Test | Gap | Now | Evidence |
|---|---|---|---|
| `.ci/run` | It passed when tests were skipped, and so without any network fault | `.ci/check-skipped-tests` fails on any skip. Only a kernel that refuses `io_uring_setup`, called without the product's code, excuses the tests of `io_uring` | It rejected a skipped method and a skipped class. The branch without `io_uring` was not run |
| `FaultSuiteTest` | Few of the 31 kinds of fault ran | `FaultGroupRuns` injects each kind on one of ten clusters, and each must hit | Two runs passed, at load averages near 100 on 32 CPUs. No fault missed |
| `FaultSuite` | Gaps and errors were printed, never asserted | `ServiceLimits`: a gap of at most 500 ms on pinned nodes and 20 s on others, 30 s more if a majority restarts; errors must end, and so must late requests | `ServiceLimitsTest`. The longest gaps were 1.9 s, and 17 s after a kill of all nodes. No pinned cluster was run |
| `FaultSuite` | A run passed although its fault had missed | A miss is injected again, up to 10 times, and a requested fault must hit. A failure is never repeated | `failsIfARequestedFaultDoesNotHit` |
| `state-bit-flip` | Damage that no node had found was undone, and counted as a hit | The node first serves as an owner without a scrub, then with one every 10 s, and must replace the file | A damaged index file was replaced in both runs |
| Clock faults | On a busy machine, ownership took more than 8 s to return, so they hit a follower | The wait is 45 s | All four kinds passed on an owner |
| `schema-rollback` | It left out version 1, and rollbacks across an added field | Both are drawn, and `RollbackModel` gives the expected schema | `RollbackModelTest`, and the run below |
| `SchemaChangePropertyTest` | 10 tries had become 6 | 10 tries, with the same seed | They pass |
| `MoveRecoveryRun` | Up to three further plans if the moves did not end | The first plan must suffice | 600 seeds pass |
| Partial answers | No check required that a missing source was down | `PartialReadTest` allows none under random traffic on a healthy cluster, before or after an outage | 8 seeds pass. `HistoryChecker` already holds a partial answer to its `staleness_ms` |
| Full disks | A scenario fills two disks instead of one | The scenario with one disk is back beside it | It passes. With two full disks the owner stays by design, because further writes would exhaust a majority ([manual](../../docs/operate/operations.md#a-full-disk)) |
| `sensitive: false` in many tests | Hashed keys might be untested | Unchanged: these tests need to compute a card's partition | A value is hashed before it reaches a shard, and `engine`, `raft` and `storage` never read the attribute. Every run of the fault suite has a sensitive card |
| Test nodes | They ran without the optimizing compiler | Those of `FaultGroupRuns` use it, given 6 CPUs | The two runs above |
| Subscriptions to deltas | No test of the expiry, or of the reset after data loss | `DeltaSubscriptionTest` covers the expiry. `AcceptedDataLossTest` covers the reset | With both removed from the product, the former fails, and so do four cases of the latter |
| Simulator | Every seed ran at the second feature level | A seed with remainder 3 modulo 5 starts at the first. Each node activates the second at its own time, drawn from a separate generator | 1,100 such seeds pass: 600 plain, 250 with moves, 250 with schema changes |
| Simulator scenarios | They ran only at the second level | Those of data loss, divergence and clocks run at both | This showed [a defect](../bugs/divergence/quarantine-at-the-first-level.md) |
| Simulator's clock checks | Staleness had a tolerance of a day, `as_of` had no lower bound, and the monotonic clock stepped back by at most 500 ms | Only time that both clocks lost within an answer's age is excused. Only a labelled answer after a slow wall clock has no lower bound. Steps reach a day | The sweep below |
| `DivergenceTest` | A checkpoint interval of 365 days | The default interval | [Its defect](../bugs/divergence/forgotten-quarantine.md) is fixed |
| `CutAudit` | After a loss it read only the feed | Lookups and aggregates must agree with the kept writes | The three faults that lose data passed in the runs on two CPUs |
| `PairedDiskFaults` | Never two old disks, and no wipe after the first timeline | Both | The sweep below |
| `CheckpointTransferTest`, `ClusterCreationTest` | Recovery from missing files, and a start with all markers, were no longer shown | Each kind of file, missing and truncated; all three markers | |
| `CheckpointKillTest`, `StoreFailureTest` | The kill delay rose from 60 to 400 ms, and the file limit from 16 to 64 KiB | Each runs with both values | They pass |
| `StoredStateTest`, `TlsTest` | 1,200 steps had become 900, and 2,000 events 300 | 1,200 and 2,000 | They pass, the first after [a correction](#a-wrong-comparison-in-storedstatetest) |
| `ConsumerLoopTest`, `IncarnationTest` | Any commit but one passed; two restored nodes did not have to serve | The exact offset; [they must serve](../bugs/backup/restore-with-two-zones.md) | |

`fault-test --seed 2 --rate 500 --rounds 9 --faults pause --operations schema-backfill,schema-rollback` passed with three rollbacks, the first to version 1 across an added field.
Its first attempt failed on a mistake of `RollbackModel`, which compared the names of YAML aliases instead of their values.

## A wrong comparison in `StoredStateTest`

With 1,200 steps both seeds failed: an empty feed page skipped 20 expired outcomes on the restarted replica, and 25 or 30 on the reference. A replica now
[remembers expired ranges](../bugs/retention/feed-progress-through-expired-outcomes.md) until it restarts, so both pages are right. The test now follows two empty pages to the next outcome, and requires the same position and the same bytes there.
Every other page is still compared byte for byte, and the random draws are unchanged.

## Runs on two CPUs

`.ci/run` once left out `FaultGroupRuns` on fewer than 12 CPUs, because the group with `kill-all` had failed twice on two. In the failure whose text was kept, the final audit had a read refused as `overloaded` for 120 s.
After the fixes of [elections](../bugs/replication/elections-on-slow-machines.md), [lookups](../bugs/timeouts/slow-lookups-of-reads.md) and [pauses](../bugs/timeouts/writes-refused-after-a-long-pause.md), the commands of all ten groups passed at their first attempt under `taskset`,
on two CPUs that other work shared. The gap of `kill-all` was 13 s. Which fix removed the failure was not isolated. The exclusion is gone.

## A sweep on new seeds

| Options, at commit `5fc0eb17` | First seed | Passed | Failed |
|---|---|---|---|
| None | 910001 | 6,000 | 0 |
| `--moves --schema-changes` | 920001 | 3,000 | 0 |
| `--moves` | 930001 | 4,000 | 0 |
| `--schema-changes` | 940001 | 2,000 | 0 |
| None, patched to stay at the first level | 910001 | 629 | 10, all on [kept tokens](../bugs/data-loss/kept-tokens-after-finalize.md) |

At commit `3074c386`, 12,499 of 12,500 further seeds passed, in the same four modes. The other one showed [an inflated election timeout](../bugs/replication/inflated-election-timeout.md).

## What is still not asserted

- **A return to a previous machine at the first level.** It can lose a write. That is the defect of 0.2.0 which the exchange of disk generations removes, and the exchange starts with `upgrade finalize`.
  `PreviousMachineTest` shows it as an expected failure, and random runs inject this one fault only once every node has the second level.
- **Late requests during a fault.** They measure the machine, and belong to the benchmarks.
- **Overlapping faults on real processes.** Only moves, transfers and operations overlap with a fault. The simulator overlaps up to 15.
- **Two bounds that changed with the design.** Windows no longer merge the events of one millisecond, and `SegmentStoreTest` has a larger dictionary budget with the same expected counts.
- **Operations that `RebootFaults` would start after the faults have ended.** The final audit cannot know of them.

## Cost

With 12 CPUs or more, the ten clusters run in the background of the class's other tests. On 32 CPUs they ended first, and so added no time. With fewer than 12 they run
one after another, which took 23 minutes on two shared CPUs. `.ci/run` tests independent modules concurrently on 16 CPUs or more.
