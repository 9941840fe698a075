# An independent check of release 0.4.0

A model that wrote none of the code listed the promises of the manual, recorded what clients sent to and got from real nodes under faults, and checked that record against each promise.
The nodes ran on one machine, on 4 CPUs that other work shared at a load average of 80 to 350. The recorded rates were a few hundred requests/s, so the check says nothing about latency or peak load. Nodes had no warm-up and only the first compiler tier.

**Result:** no acknowledged write was lost or doubled, and no decision was wrong. One kind of average was wrong after an erasure, and is fixed.

## Finds

Each was shown at least twice on unchanged programs, and not without its trigger.

| Find | Evidence | State |
|---|---|---|
| **A wrong answer.** An `avg` of a secondary key combined a sum that counts erased events with a backfilled count that omits them, or the reverse | Ten charges of 100, an erasure of nine, and two schema changes gave 1000 or 10, without `incomplete`. Five of nine orders of changes were wrong, with every kind of window | Fixed by `6031630f`: such a column is `incomplete`. All nine orders pass |
| The feed's first page, which has no cursor, passed an erased and unread refund without `skip_erased` | The page was empty, with an `expired_count` of 1. With a cursor the read failed, as the manual says | Fixed by `6031630f` |
| `status` reported no unpurged erasure while a drained node's log still had the key's data | Every kind of marked value was in one file of `wal/`. That node purges its log on a schedule of its own | The manual now says so |
| `backup --key-file` into a new directory failed | `does not exist`, also with `--follow` | Fixed by `c7e6d307` |
| After a purge, a listing of another key took 5 to 10 times as long | The median for 1,000 events rose from 85 to 959 ms. On starved CPUs, six such clients got only `overloaded` for 200 s | Fixed by `2ec2aacd`: 59 to 67 ms before a purge, and 72 to 76 ms after it |
| After accepted data loss, a decision on another key that reuses an erased key's idempotency key fails with `erased` instead of `identity_conflict` | 20 of 20 such requests in each of five runs. They have no effect | Open, with a test in `KeptOutcomeCheckTest` that is expected to fail |

## Method

One command runs four parts within 12 minutes.

| Part | Cluster | Faults and operations |
|---|---|---|
| Three | 3 nodes with `payments.yaml` and `scorer.yaml` as two streams. The generator loads a third through the Java client | Kills, SIGTERM, pauses, cuts of a zone, a direction and a link, an empty disk, a wrong clock, a move with a fault, a backfill and its rollback, exports, a kill of all nodes. Then all disks are deleted, and the archive is restored |
| Six | 6 nodes with the same streams, TLS and a credential per role. The generator runs the scorer's workload | Pauses, kills and cuts of a zone, a move with a fault, an empty disk, two wrong clocks, packet loss |
| Purge | 3 nodes with the same streams, but exact windows of 15 s and no feature set, so that purges finish | Pauses, kills, a cut, an old disk beside a lagging and a paused zone, a backfill, a purge, an export |
| Archive | The ledger model of [the previous check](independent-check-of-history-and-archive.md), with archived refunds and an encrypted bucket | Pauses, a kill, an outage of the bucket, and the loss of all nodes under load |

In the first three parts, up to 150 HTTP operations run at once on shared and skewed keys, through random nodes and with timeouts from 5 ms. They race duplicates, conflicts, refunds, reversals, idempotency keys and erasures against each other.
At the end every unknown outcome is retried until it is definite. The checker orders the acknowledged writes by their positions, and decides them again from the schema's text. It takes nothing else from the cluster, except the time of an event that was sent without one.
It then recomputes each answer at its position, source offsets and `as_of`. Of a key with over 40 events, it checks a sample of each answer's aggregates, and all in the final reads.

An erased key cannot resolve an unknown outcome. The checker skips the values of such a key and of its secondary keys, which no other kind of key shares.

To test the checker, 25 answers of a real record were changed, each against another promise. It reported all 25, in run 3 and in every complete run of the part Three.

## Promises

| Promise | Check |
|---|---|
| P1: an event or an idempotency key takes effect at most once, also across streams | Each identity has one payload, position, outcome and `decision_id`, and at most one answer says that it was new. A conflict has a cause and no effect |
| P2: an acknowledged write is durable in two zones | The final listing of every key has exactly the acknowledged events, with their current values |
| P3, P4: aggregates are exactly the state at the answer's position | Appends and reads of primary, local and secondary keys, state and stored events equal the model. Offsets are unique |
| P4, P5: `min_position` and tokens | No answer precedes a token, or lacks a write of its key that a token covers |
| P6: fencing and labels | An answer with `stale=false` has every write acknowledged before it was sent, and a stale one every write before its `staleness_ms`. Only a read that allows it is stale or partial. A zone that is cut off answers nothing else |
| A refusal has no effect, and a valid request gets no final error | No listing, feed or export has a write that was only refused |
| Decisions are atomic, and hard limits hold on a card and its account | Every outcome, reason and updated value follows from the rules in log order |
| `reject_event` | An event whose reversal came first is never stored, and no other is rejected |
| Feature sets and `exclude_current` | Primary and local keys equal the state before the event, also in retries, which have them for 5 minutes and are labelled. A secondary key's count lies within its label, and lacks the event |
| The feed and lookups | Each outcome appears once, in order and unchanged. Neither an empty page nor a 404 misses an acknowledged one |
| Listings and exports | A page equals the key's events at its position. An export has every earlier write once, in the order of log time |
| Schema changes | A backfilled aggregate equals the model unless it is `incomplete` |
| Clocks | `as_of` is current, or the answer is labelled |
| A node with an empty or old disk catches up first, and moves keep every guarantee | All of the above. No node exits, and the cluster is healthy within 90 s |
| A restore has every write before its cut, and every archived decision | The final reads are repeated on the restored cluster. The part Archive also checks cursors and repeats the lost requests |
| An erasure is immediate and final, and affects no other key | No later request is answered or takes effect, no later page of the feed or export has the key, and no other key answers `erased` |
| The Java client | The generator's [audit](../../docs/internals/load-generator.md#verification) |

Separate scripts checked the promises below. All passed, apart from the finds.

| Promise | Script | Commit |
|---|---|---|
| Erased data leaves every file, later backups and exports | Marked keys, ids, fields, parameters and state are searched for before and after a purge, and the other keys are compared. Also with a retention, features, a backfill, dropped keys, a lagging, an emptied and a drained node, a catch-up by records, and accepted data loss | `60c2504a` to `b7c68b7b` |
| A restore or an export of an earlier backup or cut repeats the erasures | The same search, and the answers of the restored cluster | `60c2504a`, `6a3eab9b` |
| An erasure takes its key exactly | Ten unusual keys by HTTP, the command and a hash, beside similar keys, another stream, and the same texts in other fields | `0ee920d0` |
| Level 3 waits for `upgrade finalize`, and a rollback works until then | Each new request and four constructs of the schema, in a mixed and an upgraded cluster; then the data on 0.3.0 | `873652da`, `6a3eab9b` |
| Roles, over TLS | Eleven credentials send each new request by HTTP and the command. No file has the card number | `6a3eab9b` |
| A fence stops a running cluster | Both clusters refund the same charges while the old follower is paused, resumed and restarted. None of 549 refunds was approved twice | `873652da` |
| `prune --keep` leaves restorable backups in a bucket | A missing and a damaged file, a truncated and an empty catalog, a damaged and a missing generation, killed and paused prunes | `873652da` |
| Each Kafka record counts once or is dead-lettered | 40,867 records through kills of connectors, a node and the broker, and a restore | `60c2504a` |

**Not tried:** a purge with the default interval or of more than a few hundred MB per node, the limit of 100,000 erasures, an erasure beside the Kafka connector, a full disk, power loss, and a caller's wrong clock.

## Runs

The requests are those of the record. Runs 12, 15 and 16 are the complete checks.

| Run | Commit | What | Requests | Result |
|---:|---|---|---:|---|
| 1 | `873652da` | Three, without erasures | 57,801 | No wrong answer. The generator did not start, because of the script's heap options |
| 2 | `60c2504a` | Purge, with an empty disk and two purges | 61,956 | No violation |
| 3 | `60c2504a` | Six, with an old disk and clocks 200 days ahead | 40,549 | No violation |
| 4 | `60c2504a` | Archive, with a paused, a cut-off and a stopped bucket, and the loss of all nodes during a fourth outage | | No violation before the restore. Its audit stopped at the slow listings |
| 5 | `60c2504a` | `memory_budget: 96MiB` | 17,933 | No violation, but the budget was not reached |
| 6 | `0680a2c0` | `memory_budget: 64MiB`, which refused 287,426 events of another stream | 20,443 | No wrong answer. **One node exited**, see below |
| 7 | `0680a2c0` | 150,000 events/s offered, of which 28,891 were acknowledged and most others shed; pauses and a kill | 10,746 | No violation, nor in the generator's 327,118 events |
| 8 | `0ee920d0` | The whole check, on less than one CPU | 53,998 | **Failed:** three waits for a healthy cluster exceeded 90 s, and 11 faults were skipped. No wrong answer. Six and Archive were aborted |
| 9 | `6a3eab9b` | The ledger with a retention of 60 s and 240 erasures, so that expiry and purges rewrite the same segments | | No violation in 184,961 appends |
| 10 | `70565075` | The rules model, with replays and UUIDs in distinct counts | | No violation in 504,304 values and 296,292 replayed ones |
| 11 | `70565075` | The rules model from 0.3.0: upgrade, rollback, upgrade, finalization | | No violation in 286,947 values |
| 12 | `70565075` | The whole check, in 469 s. The part Purge had no time for its last two steps | 113,421 | No violation in 405,803 values and 344 erasures, nor in the generator's 47,587 events |
| 13 | `b7c68b7b` | Run 6 again | 20,617 | No violation |
| 14 | `b7c68b7b` | The ledger with 111 erasures, accepted data loss and a kill of all nodes | | No violation in 59,291 appends |
| 15 | `6031630f` | The whole check, in 497 s, after the fixes. The part Three had no time for its last cut | 126,637 | No violation in 418,777 values and 333 erasures, nor in the generator's 47,597 events |
| 16 | `be3da2a8` | The whole check on the final code, in 417 s, with no fault skipped | 108,186 | No violation in 386,055 values and 381 erasures, nor in the generator's 47,587 events |
| 17 | `be3da2a8` | A further run, with the nodes' warm-up | 29,915 | No violation |

In run 6, a node ran its shutdown hook and exited with status 0 during short pauses. Its log shows no error, so the likely cause is a signal from another process; the machine reused its process ids within minutes. That is not proven.
The recorder has logged the sender of each such signal since. No node has exited again, also not in run 13, which has the same seed and steps.

Some runs of the separate scripts failed for reasons other than the finds:

- Three waits for a purge of an idle cluster exceeded 200 s. The files were clean already. A fourth purge took 208 s and ended only after new events: once the owner of an idle partition has finished, its followers advance with the entry that it logs every 10 minutes.
- One run compared a restored backup with data that was written after it. Two searched a restored archive whose base preceded the purge, without waiting for the next purge.
- On `0ee920d0`, a cursor passed a purged refund without `skip_erased`. That commit lies between the two halves of the option, and the script passes from `b411103c` on.
- One run found the two-letter prefix of its marks in a feed that had the right numbers of outcomes, probably in a token. Three repetitions that searched for whole marks found none.
- The first run before the finalization expected refusals of two commands that had nothing to do, and one command exceeded the script's 60 s. The first run of the prunes could not list the bucket.
