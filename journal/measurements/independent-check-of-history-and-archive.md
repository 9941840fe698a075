# An independent check of `9a70519e..e185319e`

The check covers listing, export, replay, backups in buckets, the continuous archive, `durability: archive`, the shorter elections, plain appends, and the changes to window records and their inputs.
A model that wrote none of that code ran three real nodes on one machine, on 4 CPUs that other work shared at a load average of 13 to 230. The rates were at most about 2,000 events/s, so it says nothing about latency or peak load.

**Result:** no lost write and no wrong aggregate or decision. One export contradicted the manual, and one test had lost an assertion.

## Finds

| Find | Evidence | State |
|---|---|---|
| Events of 0.1.0 have no log time, so an export gives their event time as `_log_time`, and is not ordered by it | In the export of `compatibility/0.1.0/backup.zip`, 64 of 308 rows step back, by up to 30 hours, in both of two runs. Its replay stops and asks for sorted input. The backups of 0.2.0 and 0.3.0 have no such row | The time was never stored. The manual now says so |
| One sum beyond 64 bits stops a whole replay, although nodes serve it | Three formats of one export, and run 2. With smaller amounts, that export replays | The manual now says so |
| `BucketBackupTest` no longer restored its interrupted incremental backup | Reading | It does again |

`backup --follow` also exits if no node serves when it starts. The manual says to run it as a service.

## Promises and their checks

Two models in Python drove the HTTP API. Each client owned its keys, and retried each write to a definite outcome, or gave it up if every attempt had been refused without an effect.
The **rules** model is that of [the previous check](independent-check-of-scorer-and-failover.md), with listings and replays added. The **ledger** model sends batches of plain appends and refunds, with keys and integers around the size limits of that path.

| Promise | Check |
|---|---|
| P1, P3 to P5 | Every checked total is recomputed at its answer's position and time. Retries keep their outcome and `decision_id` |
| A listing has a key's events, last appended first, with current values and outcomes | Pages of 1 to 1,000 events, with time bounds and tokens, from every node, equal the model |
| An export has every retained event and every decision acknowledged before its start, ordered by log time | Exports beside writes have each such row once, with its values and offset. Also with `--from` and `--to`, from a backup and from an archive |
| A replay's primary and local keys equal the online features, and secondary keys reflect the earlier rows | Each online value is compared, and a tenth of the others is recomputed. No outcome may change |
| A restore has every write acknowledged before its cut, consistently | All nodes are killed under load and wiped. Every card is listed, the merchants' totals must equal those events, and each `refunded` must equal the feed's approvals |
| An archived decision survives the loss of all zones, and resumes only after a restore of the latest cut | No acknowledged refund, and none that the feed has shown, may be lost. After `--until` or a plain backup, a refund must be refused |
| Idempotency keys and feed cursors survive a restore | A kept key on another card conflicts. A lost refund gets its old id again. An old cursor skips no new outcome and repeats no kept one |

## Runs

| Run | Commit | Model | Steps under load | Appends | Result |
|---:|---|---|---|---:|---|
| 1 | `e5af385d` | Rules | Pauses, cuts, kills, backfill, rollback, missed log, empty disk, move, restore | 7,319 | No wrong answer in 103,241 listed events, nor in the generator's 308,043. An error of the script stopped one client from the move until the restore |
| 2 | `f9e8a427` | Rules | Replay from Parquet, kill, backfill, restart of all, replay from CSV | 3,718 | The first replay matched 83,773 values. The second stopped at a sum beyond 64 bits. No final audit |
| 3 | `c07ae8f9` | Rules | Archive through a kill, a backfill and pauses; its restore; restart of all, missed log, replays from CSV and JSON Lines | 5,701 | No violation in 399,075 replayed values |
| 4 | `3058ed72` | Rules | Five restarts of all nodes around backfills and a rollback; missed log | 6,264 | No violation in 429,361 values |
| 5 | `0bf3f1bd` | Ledger | Exports through a kill and cuts, and from an encrypted bucket; schema change, rollback, restart of all | 112,182 | No violation until the script's own error after the restore. No final audit |
| 6 | `f9e8a427` | Ledger | From 0.3.0: upgrade, finalization, export, backup, restore, restart of all | 103,153 | No violation |
| 7 | `66cad7c6` | Ledger | Retention of 60 s: exports of ranges, a node down for 20 s, empty disk, restarts of all | 378,333 | No violation |
| 8 | `66cad7c6` | Ledger | Archive through a kill, pauses, a backfill and four kills of the follower | 36,930 | The script started the follower before the restored nodes served, so it exited. No audit |
| 9 | `66cad7c6` | Ledger | The same, and an empty disk, a rollback, a takeover, cuts, and four restores of one archive, one with `--until` | 108,907 | No archived refund of 2,998 was lost by a restore of the latest cut. See below |
| 10 | `c07ae8f9` | Ledger | Archive in an encrypted bucket through accepted data loss, a move and the removal of `durability: archive`; restore | 29,047 | No violation before the restore. No final audit. See below |
| 11 | `cbc771b7` | Ledger | `durability: archive` is removed and added again; restore | 6,888 | No violation. The cut was 57 ms before the kill |
| 12 | `cbc771b7` | Ledger | Archive in an encrypted bucket; restore with `--until` | 9,312 | No violation. The 3,049 later events and 431 refunds were repeated |
| 13 | `3058ed72` | Generator | `power-loss/run --seed 11 --rate 500 --duration 240`: five losses, two of all nodes | 123,101 | No violation. The disks dropped 103 unflushed sectors |
| 14 | `cbc771b7` | Generator | The scorer through the Java client, with 6,000 cards; a checkpoint and a restart of each node | 112,648 calls | No violation in 32,712 answers with features. A first attempt with more history was stopped during its preload |
| 15 | `e185319e` | Rules | Archive through pauses, a kill and a backfill; its restore; restart of all, replay from Parquet | 5,236 | No violation |

- In run 9 the script took `lost_since` for the cut's time. That stays at the first restore which nobody has accepted, so the script wrongly reported the restore with `--until`, and checked the events of the second and third restore against too early a time.
- In run 10 the `schema apply` that should have added `durability: archive` again timed out, and the script did not notice. It reported a lost refund. The nodes' logs show that the refund was not archived then, and the restore did not offer to resume it. Run 11 repeats that step.

Three scripts without faults under load also passed:

- 34 unusual strings, sensitive fields and an import with mutable values gave equal replays from all three formats, with the online features.
- An export that was killed twice and resumed, and one that ran through a schema change, had the bytes of an undisturbed one.
- Nodes restarted twice with the right totals from checkpoints with merged inputs, after their only local key had been dropped. The command that should have added the key again timed out.

With an event removed from listings, and from a restored state, the checks reported it. Run 10 shows the same for a lost refund. The checks of exports and replays were not run against planted errors.

**Not tried:** wrong clocks, TLS and roles, Kafka, `memory_budget`, shedding, more than three nodes apart from a move, an outage of the bucket, a fence on a running cluster, a gap in the archive from `wal_size_limit`, and listings through the Java client or over a full dictionary.

## Review of changed tests

The review read the edits of existing tests, checkers and the simulator from `9a70519e` to `e185319e`, and those of the last five rows of the second table since `1a408f6f`. It did not read the benchmarks or the zone lab.

| Weaker | What can now pass | Judgement |
|---|---|---|
| `HistoryPrefix` | After accepted data loss, a write that is kept at a position of an earlier epoch than its acknowledgement, and another outcome of such a refund | The old check was wrong, as the new case of `AcceptedDataLossTest` shows. The write counts as lost, must follow the cut and every kept write, and is still a violation after a restore |
| `ReleasedDataTest` | One `no_quorum` before `restore_not_accepted` | Its message must name the restore, and the repetition must give the old code. No approval can pass |
| `ReadTest` | `overloaded` for reads that were not sent | The bound on further attempts fell from 1,500 to 520, and counts only sent reads |
| `PeerHeartbeatsTest` | More than 8 suspicions in an hour, for stalls of 44 to 200 ms every half minute | The detector now suspects those on purpose. The bound remains for stalls of up to 43 ms, and for stalls every few seconds |
| `AcceptedDataLossTest`, one case | A defect in a loss that was accepted at feature level 1 and then finalized | The case now goes from level 2 to 3, because no node serves at level 1 |

| As strict | Why |
|---|---|
| `BucketBackupTest` | It restores both the backup and the archive |
| `Simulation`, `SimulatedStorage` | Paired disk faults have their own generator with the same probability, so other seeds have them. A source renews its checkpoint as the real store does |
| `FeatureSetTest`, `OutcomeExpiryTest` | A wait of 20 s for the owner's return, and an order for two appends. The assertions are unchanged |
| `BackfillPacerTest` | The bound rose from 100 to 150 events with the initial rate, which is 3 ms of work instead of 4 |
| `PlainAppendsTest` | Another schema now selects the general path, and a retention is added |
| `PathArgumentsTest`, `CredentialCommandTest`, `ArchitectureTest`, `AuthorizationTest`, `StatusPageTest` | They name the new scheme, roles, modules and route. `cli` may now use `storage` |
| `FailoverTest`, `OwnershipTest`, `RecordLatchesTest`, `RecordStorePropertyTest`, `RecentValuesTest`, `WindowInputMemoryTest`, `BackupEntriesTest`, `CatchUpBudgetTest`, `LoadMeterTest`, the tests of segments and backups, two fuzz targets | Renamed or moved code, and added cases |
| `AcceptedDataLossTest`, the other cases | Levels 2 and 3 replace 1 and 2, and the assertions that depended on the level are unconditional |
| `ClockScenariosTest` | The same. Only the branches for level 1 are gone |
| `StoreFailureTest` | The same calls, through `getVerifier()` |
| `GivenUpSurvivorTest` | Only the release of the blocked recovery changed |
| `RecordedOutcomeTest`, `RecordedOutcomeApiTest`, `DailyLimitTest` | They add the required `decision_id` and refusals of a wrong one, and keep every assertion |
