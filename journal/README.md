# Journal

The journal records why the system is as it is: each problem, the options that were tried with their numbers, and what failed.
An entry describes the code of its own time. The [manual](../README.md#documentation) describes the current product.

| Directory | Content |
|---|---|
| [`design/`](design/) | One entry for each key decision |
| [`measurements/`](measurements/) | Benchmarks, checks and reviews of one commit, [the final checks of 0.4.0](measurements/final-checks-of-release-0.4.0.md), [an independent check](measurements/independent-check-of-scorer-and-failover.md) of the scorer's constructs and the failover, [another](measurements/independent-check-of-history-and-archive.md) of the history and the archive, [a third](measurements/independent-check-of-release-0.4.0.md) of every promise of 0.4.0, and [where the time goes](measurements/where-the-time-goes.md) at full size |
| [`measurements/`](measurements/) | Benchmarks, checks and reviews of one commit, [an independent check](measurements/independent-check-of-scorer-and-failover.md) of the scorer's constructs and the failover, [another](measurements/independent-check-of-history-and-archive.md) of the history and the archive, [the performance runs of 0.4.0](measurements/performance-of-release-0.4.0.md), [the cost of the fixes of 0.5.0](measurements/cost-of-the-fixes-of-0.5.0.md), and [where the time goes](measurements/where-the-time-goes.md) at full size |
| [`bugs/`](bugs/) | One entry for each bug, by area: its cause, its test and the cost of its fix |

## The current entry of each key decision

| Area | Decision | Entry |
|---|---|---|
| Replication | Raft per partition, and reads without leases | [Replication](design/replication.md) |
| | Detecting a failure and electing an owner | [Failover](design/failover.md), [heartbeats](design/failure-detection.md), [shorter elections](design/faster-elections.md), [a bound on the timeout](design/bounded-timeout.md) |
| | Catching up beside live traffic | [Returns and moves](design/returns-and-moves.md) |
| | Leaving a node that stalls | [Stalls](design/stalls.md) |
| | Verifying an old, empty or damaged disk | [Disk verification](design/disk-verification.md) |
| | Serving after a clean reboot | [Clean reboot](design/clean-reboot.md) |
| | Replacing a voter | [Membership](design/membership.md) |
| Cluster | The cluster map and rebalancing | [Metadata](design/metadata.md) |
| | Moves that cannot complete | [Move recovery](design/move-recovery.md) |
| | Creating a cluster | [Cluster creation](design/cluster-creation.md) |
| | Rolling upgrades | [Feature levels](design/feature-levels.md) |
| | The oldest level and client that a node serves | [Minimum feature level](design/minimum-feature-level.md) |
| | Extending stored metadata | [Tagged sections](design/tagged-sections.md) |
| | Cluster time and retention | [Log time](design/log-time.md) |
| | Detecting clocks that are wrong together | [Callers' clocks](design/caller-clocks.md) |
| | When a node halts | [Halts](design/halts.md) |
| Loss and restore | Backups and the scrub | [Backup](design/backup.md) |
| | Buckets and the continuous archive | [Archive](design/archive.md) |
| | When archived decisions resume | [Proof of an archive](design/proof-of-an-archive.md) |
| | Overtaking a running follower | [Takeover of an archive](design/takeover-of-an-archive.md) |
| | Repeating erasures after a restore | [Erasures in a restore](design/erasures-in-a-restore.md) |
| | Copying what a replica has missed | [Catch-up](design/catch-up.md) |
| | Proving that copy | [Proof of a catch-up](design/catch-up-proof.md) |
| | Completing the replicas of 0.4.0 | [Reconciliation](design/reconciliation.md) |
| | Snapshots that bound the replay | [The cost of a start](design/start.md) |
| | The rates of copies, the scrub and backfills | [Adaptive rates](design/adaptive-rates.md) |
| | Timelines, tokens and feed cursors | [Lineage](design/lineage.md) |
| | Detecting a lost token or cursor position | [Epoch history](design/epoch-history.md) |
| | Lost tokens and cursors after a rollback | [Epoch history](design/epoch-history.md) |
| | Accepted data loss in a partition | [Robustness](design/robustness.md) |
| | Accepted data loss in the metadata group | [Metadata loss](design/metadata-loss.md) |
| | Connectors after a restore | [Schema acceptance](design/schema-acceptance.md) |
| Authorizations | The budget of the whole path | [Authorization path](design/authorization-path.md) |
| | Threads and sockets | [Node runtime](design/node-runtime.md) |
| | CPU affinity | [Thread placement](design/thread-placement.md) |
| | Batching of socket writes | [Write pacing](design/write-pacing.md) |
| | The tick of a busy shard | [Tick](design/tick.md) |
| | Many partitions on a shard | [Spare partitions](design/spare-partitions.md) |
| | Hundreds of light clients | [Many clients](design/many-clients.md) |
| | Answering from the client's zone | [Local answers](design/local-answers.md) |
| | Applying an event | [Apply path](design/apply-path.md), [plain appends](design/plain-appends.md) |
| | Refusing writes under overload | [Write admission](design/write-admission.md) |
| | Defining a log command | [Command handlers](design/command-handlers.md) |
| | The definition of log commands | [Command handlers](design/command-handlers.md) |
| | Cold nodes | [Warm-up](design/warm-up.md) |
| | Reaching the memory budget | [Memory budget](design/memory-budget.md) |
| | Leaving it again | [Freeing window memory](design/freeing-window-memory.md) |
| State | The window store | [Windows](design/windows.md) |
| | Aggregate functions and long windows | [Aggregates](design/aggregates.md) |
| | One record per key | [Window records](design/window-records.md) |
| | Generated code for window records | [Generated code](design/generated-code.md) |
| | Secondary keys | [Delta streams](design/delta-streams.md) |
| | The rest of the scorer's apply | [Scorer's apply](design/scorer-apply.md) |
| | Features of all keys in one call | [Feature sets](design/feature-sets.md) |
| | Decisions and idempotency keys | [Decisions](design/decisions.md) |
| | The answer to a retry | [Retried answers](design/retried-answers.md) |
| Schema | The stored form | [Compiled schema](design/compiled-schema.md) |
| | Changes on a live cluster | [Schema changes](design/schema-changes.md) |
| | A schema's share of the heap | [Schema heap](design/schema-heap.md) |
| | Local keys, their state, and reversals before their charge | [Local keys](design/local-keys.md) |
| | Pending versions and backfills | [Pending schemas](design/pending-schemas.md) |
| | Backfills without lookups | [Backfill](design/backfill.md) |
| Storage | The log | [Write-ahead log](design/write-ahead-log.md) |
| | Shorter log entries | [Packed entries](design/packed-entries.md) |
| | The disk load when events begin to expire | [Expiry stall](design/expiry-stall.md) |
| | Faster checkpoints | [Segment encoding](design/segment-encoding.md) |
| | CPU time and bytes at 1,000,000/s, and one builder for all replicas | [Cost per event](design/cost-per-event.md) |
| | Checkpoints | [Checkpoints](design/checkpoints.md) |
| | The migration from 0.1.0, and native code in the jars | [Native libraries](design/native-libraries.md) |
| | The store of records | [History store](design/history-store.md) |
| | Its row format | [History segments](design/history-segments.md) |
| | Its index and filters | [History index](design/history-index.md) |
| | Pacing background I/O | [Background I/O](design/background-io.md) |
| | The time of a start | [Restart](design/restart.md) |
| | Shipping native libraries | [Native libraries](design/native-libraries.md) |
| History | Listing a key's events | [Listing](design/listing.md) |
| | Export and offline replay | [Export and replay](design/export-and-replay.md) |
| | Replaying imported history | [Replay of history](design/replay-of-history.md) |
| | Erasing a key | [Erasure](design/erasure.md) |
| | Taking an erasure to other partitions | [Erasure by deltas](design/erasure-by-deltas.md) |
| Interfaces | The Java client and the HTTP gateway | [Client](design/client.md) |
| | Defining a request | [Request definitions](design/request-definitions.md) |
| | One definition and one codec per request | [Request definitions](design/request-definitions.md) |
| | What an error code promises | [Error promises](design/error-promises.md) |
| | File import | [Ingest](design/ingest.md) |
| | Reading outside text | [Input rules](design/input-rules.md) |
| | What the Kafka connector commits | [Kafka resume](design/kafka-resume.md) |
| | Credentials and sensitive fields | [Security](design/security.md) |
| | TLS | [TLS](design/tls.md) |
| | Metrics | [Metrics](design/metrics.md) |
| Testing | The simulator | [Simulator](design/simulator.md) |
| | Its erasures and purges | [Simulated purges](design/simulated-purges.md) |
| | Faults on real processes | [Fault suite](design/fault-suite.md) |
| | The load generator and its checker | [Load generator](design/load-generator.md) |
| | Measuring repeated faults | [Fault benchmark](design/fault-benchmark.md) |
| | The workload of a scorer | [Scorer workload](design/scorer-workload.md) |
| | Three zones on one machine | [Zone lab](design/zone-lab.md) |
| | Running the tests concurrently | [Test runner](design/test-runner.md) |

[Record store](design/record-store.md) and [Secondary keys](design/secondary-keys.md) describe designs that have been replaced.
