# An independent check of `0ab4acb4..425df916`

The check covers local keys, computed values, `reject_event`, feature sets, the window records, packed entries, catch-up by records, the backfill, the warm-up and the failure detection.
Its author wrote none of that code. It ran three real nodes on one machine, on 4 CPUs that other work shared at a load average of 50 to 180. It therefore says nothing about latency.

**Result:** one wrong answer, which is fixed, and no lost write.

## The wrong answer

After `schema rollback` had dropped a feature set, the retry of a stored and approved append that named the set got the final error `invalid_input`. That code means that the write had no effect.
The receiving node refused the name before the owner's deduplication. It was shown twice on `50552181`, and the retry succeeded without the rollback. `29bf2ce6` fixes it, and the same script passes on `4de9f970`.

## The model

4 to 14 HTTP clients each owned their accounts, merchants and devices, and sent one request at a time to a random node. A model in Python recomputed every value from the events.

- Each key had about 15 random aggregates: every function, `value`, `field: time`, filters on `outcome.approved` and on mutable fields, and windows from 3 s to `lifetime`.
- Events were up to 40 days late or 8 s early. They had integers of up to 63 bits, keys of up to 256 bytes with commas and backslashes, and strings around each size limit of a record. Half of them went to one account per client.
- The model checked guards, state on primary and local keys, features and their retries, replays, rejections, stored events and reads. For a secondary key in a feature set, it checked only that the count lay within the bounds of its label.
- From run 5, a client gave up most writes that were refused without an effect, and the model left them out. Half of the reads of primary and local keys had a token and a staleness bound.
- With one event and one client's corrections removed from the model, it reported 16 kinds of violation.

| Run | Commit | Steps under load | Appends | Values | Result |
|---:|---|---|---:|---:|---|
| 1 | `50552181` | Kill, backfill, pauses, rollback, restart of all, empty disk, move | 6,157 | | No violation until the script's own error at a restore. No final audit |
| 2 | `50552181` | From 0.3.0: upgrade, downgrade and upgrade with schema changes between them, empty disk, finalization, new local keys | 14,574 | 331,336 | No violation |
| 3 | `50552181` | Retention of 90 s, restore, kills during a backfill and during a return | 8,603 | 616,415 | No violation. The generator beside it lacked `--retention`, so its 129 reports are void; those that were read concern expired events |
| 4 | `76675b34` | Catch-up by records beside 12,000 events/s | 12,622 | 834,608 | No wrong answer, but a copy had not ended after 150 s. No final audit |
| 5 | `afa7f98d` | Pauses, cuts in one and both directions, kills, schema change and rollback, move, restore | 13,720 | 1,028,275 | No violation, nor in the generator's 309,554 events. The move outlasted the script's 150 s |
| 6 | `0a50771a` | Five restarts of all nodes around a schema change, its rollback, an empty disk and a restore | 7,776 | 551,875 | No violation. The script sent one token from before the restore, which was rightly refused |
| 7 | `cf59cfb8` | Retention, outages of 25 s, kills during a return and a backfill | 12,649 | 868,434 | No violation, nor in the generator's 514,738 events. No replica needed a copy |
| 8 | `59221ff7` | 20 attempts at a catch-up by records on 300 MB, with kills, during a backfill and after a restore | 10,737 | 757,595 | No violation |
| 9 | `2f0c2f31` | Upgrade, downgrade, upgrade and finalization on 200 MB, then a catch-up by records | 10,284 | 282,991 | No violation |
| 10 | `2f0c2f31` | Starts with a warm-up, and 690 MB of expiring events, with spare files in `trash/` | 9,463 | 619,263 | No violation |
| 11 | `425df916` | Pauses from 30 ms, cuts, kill, backfill, empty disk | 13,091 | 922,634 | No violation, nor in the generator's 193,003 events |

During the slow copies of runs 4 and 5, three clusters shared the CPUs, and run 5's processes got about one CPU in all. The copies of runs 8 to 11 ended in time. A catch-up beside 12,000 events/s was not repeated.

## Single cases

| Case | Commit | Result |
|---|---|---|
| 40 clients race on the state of three accounts, while seven schema versions change which local keys the decisions use | `76675b34` | All 51,622 outcomes form sequences without a gap or a repetition |
| Racing and late charges against a card's sliding limit; 300 reversals that race their charges | `50552181` | The limits hold. Each charge is either reversed or rejected |
| Each new construct before `upgrade finalize`; a return to 0.3.0 after a kill during the warm-up | `425df916` | Each is refused. 0.3.0 starts and serves |
| Features beside `include`, `exclude_current` and recorded outcomes | `afa7f98d` | As documented |
| The commands of 0.3.0 against `scorer.yaml` | `afa7f98d` | No wrong value. Reads of local keys and `schema show` fail, and an `import` with a rejected event had not ended after 90 s |
| Decisions on local keys through a rollback, a restart and their return | `0a50771a` | Replays, state and the feed are unchanged |
| One node's checkpoints fail for 300 s under 28,000 guarded appends/s, with a heap of 512 MiB | `cf59cfb8` | It keeps running, and its native memory stops at 2,271 MiB. It used to end with `OutOfMemoryError` after about 3 minutes |
| The generator's retries while all nodes are paused | `59221ff7` | 29,591 requests with `max_in_flight=30000`. In run 7, its audit resolved 1,063 unknown outcomes and took 17 s |

Not tried: power loss, wrong clocks, accepted data loss, `memory_budget`, the shedding of requests, TLS, Kafka, feature sets through the Java client, and the audit at 1,000,000/s.

## Changed tests

The removed and changed lines of the tests, the fuzz targets and the checkers were read. No test was deleted or disabled, and none became less strict without a cause.

| Test | Change | Cause |
|---|---|---|
| `MergeTest` | With filters in memory, the index may have 1.5 instead of 1.1 times its live entries | Runs are rewritten later on purpose, and the changelog says so. The bound without filters is unchanged |
| `CallResultsTest`, `UnroutedRequestTarget` | They accept one more error | `event_rejected` and the name of a feature set are new |
| `BackfillPacerTest` | Replaced | So is the pacing. `BackfillReadsTest` is no longer expected to fail |
| `EntryPacerTest` | Its bounds were changed twice, and are now 10% around the limit | The test is new, and its first bounds were wrong |
| `WarmUpTest` | Its time limit is 5 instead of 2 minutes | The test is new, and now runs `scorer.yaml` |
| `ForwardedWriteTest` | One case became four | A follower now passes a write to the next owner. The former case remains for a partition without a successor |
| `RequestBytesTest` | A read with the same id and bytes gets the same answer | The client hedges a slow read. Every distinct request is still compared |
