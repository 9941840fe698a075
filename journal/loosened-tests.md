# Loosened tests, and gaps in CI

**Found** by an independent reading of the commit history. It listed tests that had been weakened or that exempt a case, without running them.
This file covers those that do not concern clocks, diverged replicas or lost disks. None of them showed a new defect of the product.

| Test | Gap | Now | Evidence |
|---|---|---|---|
| `.ci/run` | It passed when tests were skipped, and so without any network fault | `.ci/check-skipped-tests` fails on any skip. Only a kernel that refuses `io_uring_setup`, called without the product's code, excuses the tests of `io_uring` | It rejected a skipped method and a skipped class. The branch without `io_uring` was not run |
| `FaultSuiteTest` | Few of the 31 kinds of fault ran | `FaultGroupRuns` injects each kind on one of ten clusters, and each must hit | Two runs passed, at load averages near 100 on 32 CPUs. No fault missed |
| `FaultSuite` | Gaps and errors were printed, never asserted | `ServiceLimits`: a gap of at most 500 ms on pinned nodes and 20 s on others, 30 s more if a majority restarts; errors must end | `ServiceLimitsTest`. The longest gaps were 1.9 s, and 17 s after a kill of all nodes. No pinned cluster was run |
| `FaultSuite` | A run passed although its fault had missed | A miss is injected again, up to 10 times, and a requested fault must hit. A failure is never repeated | `failsIfARequestedFaultDoesNotHit` |
| `state-bit-flip` | Damage that no node had found was undone, and counted as a hit | The scrub runs every 10 s, and the node must replace the file | A damaged index file was replaced in both runs |
| Clock faults | On a busy machine, ownership took more than 8 s to return, so they hit a follower | The wait is 45 s | All four kinds passed on an owner |
| `schema-rollback` | It left out version 1, and rollbacks across an added field | Both are drawn, and `RollbackModel` gives the expected schema | `RollbackModelTest`, and the run below |
| `SchemaChangePropertyTest` | 10 tries had become 6 | 10 tries, with the same seed | They pass |
| `MoveRecoveryRun` | Up to three further plans if the moves did not end | The first plan must suffice | 600 seeds pass |
| Partial answers | No check required that a missing source was down | `PartialReadTest` allows none under random traffic on a healthy cluster, before or after an outage | 8 seeds pass. `HistoryChecker` already holds a partial answer to its `staleness_ms` |
| Full disks | A scenario fills two disks instead of one | The scenario with one disk is back beside it | It passes. With two full disks the owner stays by design, because further writes would exhaust a majority ([manual](../docs/operations.md#a-full-disk)) |
| `sensitive: false` in many tests | Hashed keys might be untested | Unchanged: these tests need to compute a card's partition | A value is hashed before it reaches a shard, and `engine`, `raft` and `storage` never read the attribute. Every run of the fault suite has a sensitive card |
| Test nodes | They ran without the optimizing compiler | Those of `FaultGroupRuns` use it, given 6 CPUs | The two runs above |
| Subscriptions to deltas | No test of the expiry, or of the reset after data loss | `DeltaSubscriptionTest` covers the expiry. `AcceptedDataLossTest` covers the reset | With both removed from the product, the former fails, and so do four cases of the latter |
| Simulator | Every seed ran at the second feature level | A seed with remainder 3 modulo 5 starts at the first. Each node activates the second at its own time, drawn from a separate generator | 1,100 such seeds pass: 600 plain, 250 with moves, 250 with schema changes |

`fault-test --seed 2 --rate 500 --rounds 9 --faults pause --operations schema-backfill,schema-rollback` passed with three rollbacks, the first to version 1 across an added field.
Its first attempt failed on a mistake of `RollbackModel`, which compared the names of YAML aliases instead of their values.

## What is still not asserted

- **A return to a previous machine at the first level.** Seed 58, and seed 3 with moves, lost a write and gave one epoch two owners. That is the defect of 0.2.0 which
  the exchange of disk generations removes, and the exchange starts with `upgrade finalize`. The simulator injects this one fault only once every node has the second level.
- **Every kind of fault on fewer than 12 CPUs.** `.ci/run` leaves that test out there. The group with `kill-all` failed twice on 2 CPUs that other work shared, and passed on 4.
  The second failure was `UNVERIFIED`: the final audit, with up to 4,096 requests in flight, had one read refused as `overloaded` for 120 s. The text of the first was not kept. The cause is not established.
- **Late requests.** They measure the machine, and belong to the benchmarks.
- **Overlapping faults on real processes.** Only moves, transfers and operations overlap with a fault. The simulator overlaps up to 15.

## Cost

With 12 CPUs or more, the ten clusters run in the background of the class's other tests. On 32 CPUs they ended first, and so added no time. With fewer than 12, `bin/test -Pextended` runs them
one after another, for an estimated 15 minutes. `.ci/run` tests independent modules concurrently on 16 CPUs or more.
