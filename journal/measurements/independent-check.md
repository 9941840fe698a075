# Independent check

The simulator and the fault suite share their assumptions with the product, and run on one machine. This check was written from the requirements
and the manual, without knowledge of the implementation, and ran on separate machines. It found no lost or doubled write and no wrong
value. It found one misleading error and one loss of availability. A [second check](#second-check) covers the later features.

## Promises

| Promise | Check of the recorded history |
|---|---|
| P1: at most once | One position per event and one outcome per idempotency key; at most one `applied` or `replayed=false`; another payload is a 422 and the stored one never is; no two writes share an offset |
| P2: durable | Every acknowledged event is stored at the end, with its position and payload; every acknowledged decision is in the feed |
| P3, P4: exact values at a position | Each count and spend equals the sum over the stored events at the answer's offset (for a merchant, its `sources`) and `as_of`; `refunded` equals the approvals up to the offset; `staleness_ms` is within the bound |
| P5: read your writes | A read with a token includes the token's event: for card, merchant and stored event, on another node |
| P6: fencing and freshness | An answer includes all that was acknowledged before it was sent, less its `staleness_ms`; offsets follow real time; a node without a majority gives no acknowledgement and no `stale=false` answer |
| Refunds | Replayed in log order, every approval and decline is justified, and no charge is exceeded |
| Lookups and the feed | Both agree with the answers; a feed that is followed through the faults is complete, ordered and free of repeats; a 404 or an empty page is never stale |
| Errors | A write whose attempts were all refused is not stored; a 422 has an earlier request with another payload, and a stored event or outcome |
| One wrong clock changes no answer | `as_of` and assigned times stay within 5 s of the client's clock |
| Recovery | The cluster serves again with no action but starting the processes |

## Method

Three 4-core machines in three zones held 9 partitions. The round trip was set to 3 ms, the least that the network allowed. A fourth machine
ran `velocity load --rate 30000` and a separate HTTP client in Python, which shares no code with the project. That client recorded every
request and answer with both times: retries, conflicting and racing payloads, timeouts from 3 ms, events at the window's edge, reads in all
modes, racing, partial and replayed refunds, and idempotency keys reused across cards. Afterwards it retried every unknown outcome and read
every event, key and outcome.

The checker can fail. It caught each of ten changes to a recorded history: a card count, a merchant count, an old answer presented as fresh,
an ignored token, lost events, a duplicate reported as applied, a decline turned into an approval, a missing feed entry, a wrong `refunded`,
and answers during a claimed cut. No defect was introduced into the product itself.

## Runs

Each lasted 5 to 6 minutes, on the data of the one before. None was repeated.

| Commit | Faults under load | HTTP requests | Offered authorizations | Violations other than finding 1 |
|---|---|---|---|---|
| `0cbaa5c` | Power loss on one node (4), two (3) and all (6); 7 of these just after `velocity checkpoint` | 181,505 | 9,607,738 | 0 |
| `0cbaa5c` | Cut of one zone (3), of all zones (1), one-way (2) and of one link (1); paused owner (2, one resumed while cut off); SIGTERM; emptied disk; old disk; disk at 20 IOPS; clock a day ahead; clock a day behind; power loss on one node (3) | 294,988 | 10,359,852 | 0 |
| `29dd07c` | An emptied disk, and later an old disk after a reboot, that can reach only a lagging replica; cuts (5); power loss on one node (3, one during a checkpoint transfer), two (1) and all (2, one with slow disks and a cut); 2 of these just after `velocity checkpoint` | 224,868 | 9,757,502 | 0 |

The generator's own verification also reported 0 violations in each run. The tmpfs marker was deleted before 22 of the 42 restarts after a
power loss. The cluster always recovered unaided, and no node exited by itself. Writes resumed 10 to 16 s after a majority lost power, most
of it process start. The emptied or old disk and the lagging replica acknowledged nothing until the third zone returned.

On one machine, the HTTP API's shapes, status codes and about 60 invalid requests behaved as documented, and the invalid events had no
effect. So did `demo`, `cluster start` after a kill and after an emptied directory, and `node accept-data-loss` after two emptied ones.

## Findings

| # | Finding | State |
|---|---|---|
| 1 | A decision that is refused with `outcome_unknown=false` can still bind its idempotency key. Another payload is then a 422 although the lookup is a 404: 354 keys, provoked by short timeouts and deliberate reuse. The manual said that a refusal has no effect. Nothing is executed. | A binding now [fixes only the primary key](../design/decisions.md#a-refused-decision-used-up-its-key), so a corrected request runs. Reuse for another card is still a 422, as `docs/develop/guarantees.md` says. This check was not repeated. |
| 2 | `/metrics`, `/openapi.json`, `/`, and an append's `exclude_current` and `decision` are in the planned interface, but are answered with 404 or 400. | Built since. |
| 3 | While one link is cut and the third zone reaches both ends, most merchant reads are refused on all nodes, also with a token and a staleness bound, as are about a third of the HTTP appends through the two ends. The generator saw about 1,000 errors/s for the whole cut of 8 s. | Merchant reads are fixed in `4308bb1`, where a follower [relays deltas](../design/secondary-keys.md); the simulator and the fault suite confirm it, but this check was not repeated. Requests are still not relayed, as `docs/develop/guarantees.md` says. |

## Not shown

- The simulated power loss drops buffered writes, but keeps `O_DIRECT` ones and never tears a 4 KiB block. It therefore tests the syncs of
  checkpoints and transfers, but would not expose a missing flush of the write-ahead log. The running nodes did have their segments open
  with `O_DIRECT | O_DSYNC`.
- The machines lose power half a second or more apart in the two-node rounds.
- Latency: the nodes' CPUs were nearly saturated, so these runs say nothing about the 20 ms limit.
- TLS, a full disk, flipped bits, more than three nodes, and state beyond 3 GB per node.

## Second check

This one followed the addition of moves, hard limits, corrections, the other aggregate functions, retention, backups, credentials, schema
changes, `import` and the Kafka connector. Its model was written from the manual. It found no wrong value, no lost or doubled effect, no
leak and no crash. It found two stalls, both fixed.

### Promises

Those above, and:

| Promise | Check of the recorded history |
|---|---|
| Every function and window, with corrections | 17 aggregates over a primary, two secondary and a composite key equal a model at the answer's offsets and `as_of` |
| Hard limits and key state | Each card is replayed in log order: every approval, decline and state must follow. Nine appends at a time race for a limit |
| Retention of 20 s | No event counts twice, or is accepted or found after it has expired; none is refused or missing before |
| Schema changes | Eight added aggregates equal the model unless the answer lists them as `incomplete` |
| Restore | Everything acknowledged before `cut_time` is present, and aggregates, state, lookups and the feed agree with the restored events |
| Sensitive fields, roles | No clear card in data directories, logs or backups. 25 requests with each of 7 credentials, and a revocation |

The checker was tried on 14 altered histories. It missed one, an old answer presented as fresh, because that card had no later write. With
such a write it caught it. Its first version reported 60 violations that were its own: it expected a delta for a correction that changes
none of a key's aggregates.

### Runs

The HTTP client ran beside `velocity load`. The zone lab had 3,000 to 20,000 authorizations/s, on a machine with a load average of 40 to 80; in
two runs the generator ended before the last faults. The separate machines had 8 cores each and 12 partitions, at 250,000/s except for one run
at 40,000/s. Neither checker reported a violation in any run.

| Commit | Where | Faults | HTTP requests | Offered authorizations |
|---|---|---|---:|---:|
| `1ace962` | Lab | Kills of one and all nodes, pauses, zone and link cuts, lag, empty and old disks, a wrong clock, moves | 144,135 | 4,804,441 |
| `03109df` | Lab | A restored cluster with TLS and credentials: moves with cuts and pauses, a cancelled drain, a backup in mid-move, a dead node replaced | 87,677 | 1,650,911 |
| `5407bd7` | Lab | Backfills with a cut and kills; a hung node drained (finding 4); a disk with an old map | 154,420 | 1,301,764 |
| `0a586cf` | Lab | A hung node during a drain, a backup and a backfill, and as a move's target; all nodes killed in mid-move | 64,022 | 1,202,424 |
| `0a586cf` | Lab | Aggregates dropped and added again while a node is down, cut off or lagging (finding 5) | 126,937 | 842,172 |
| `c5ea85a` | Lab | Operator commands while each zone in turn is cut off; pauses in mid-move | 37,379 | 450,959 |
| `dd0d5c1` | Machines | Power loss on one and all nodes; zone, link and one-way cuts; a pause; a clock a day ahead | 105,768 | 42,547,099 |
| `9d6ae41` | Machines | Pauses, a cut and a power loss in mid-move; a destroyed node replaced; a backfill meanwhile | 118,642 | 47,548,425 |
| `9d6ae41` | Machines | In mid-move, power loss on a zone and on all nodes, and the target's disk emptied | 76,711 | 5,207,092 |
| `77c85ce` | Machines | An old disk after a power loss; a backfill during a zone cut; a clock a day behind; a hung node replaced | 114,755 | 48,813,014 |
| `77c85ce` | Machines | A backup; pauses, a zone cut and power loss on all nodes in mid-move; a destroyed node drained | 88,122 | 46,295,426 |
| `77c85ce`, JVM options of `5bdcecd` | Machines | Power loss on all replicas, a pause, a zone cut; at the end all disks reached their reserve | 36,942 | 21,270,099 |

Four backups from these runs were restored and checked, one of them taken at 250,000/s. On `0a586cf`, an import of 400,000 rows was exact after
kills of the importer, of one node and of all nodes. So were 85,914 committed Kafka records among aborted ones, with killed and paused connectors and killed nodes.

### Findings

| # | Finding | State |
|---|---|---|
| 4 | Draining a hung node made no progress for over 2 minutes. Its link stayed writable, so each learner chose it as its source, up to ten times for 30 s. | Fixed in `0a586cf`: a silent node is no source. The same scenario's ten moves then took under 20 s. |
| 5 | `schema apply` failed while a zone was cut off but reachable by clients: the client read the metadata only from that zone's node. | Fixed in `c5ea85a`: it takes the newer of two copies. Repeated for each zone. |
| 6 | A copy whose source hangs midway ends only at its 30 s timeout. A node was still recovering from an old disk when its source was paused, so two partitions had no majority for the whole pause of 35 s. | Open; `docs/develop/guarantees.md` says so. |
| 7 | A replica's deletion does not cancel its purge, which then logs a warning. | Open; harmless. |
| 8 | A local cluster picks ports from 10,000 to 32,000. On a machine whose ephemeral ports begin at 16,384, one start failed, and the next succeeded. | Open; use `--base-port` there. |

### The tests of bindings

A binding now fixes only the stream and the primary key, and the simulator's `Model` and `DecisionTest` changed with it. Their assertions are as
strict as P1: one outcome per key, and a conflict for every other payload. Their inputs had two gaps: no test reused a key in another stream, and
the simulator never sent another amount for the same charge. `BindingTest` and `IdempotencyKeyRaceTest` close them. They failed when the stream was
left out of the binding and payloads were not compared.

### Not shown

- The limits of the simulated power loss, as above.
- Latency. On the separate machines p50 was 13 to 25 ms without a fault. Writes resumed 18 to 34 s after all nodes lost power.
- Faults during `import` or `connect kafka` on separate machines, a failing Kafka broker, flipped bits, and state beyond 7 GB per node.

## Third check

After [followers began to answer writes](../design/local-answers.md), a new client and checker, written from the manual, ran beside `velocity load` at
250,000/s on 8-core machines (`8199399`). Each acknowledgement was followed at once by reads in mixed modes through the two other nodes.
The checker detected 15 of 15 corrupted histories. There was **no violation** in 337 million offered authorizations and 4.8 million recorded
HTTP requests, of which 73,925 went to nodes without a majority.

| Faults | HTTP requests | Longest gap of writes, with deliberate outages |
|---|---:|---:|
| Power loss on one node, and on two and all after checkpoints | 499,539 | 22 s |
| Cuts of a zone, a link, one direction and all zones | 545,127 | 7.3 s |
| Pauses during moves | 535,289 | 0.23 s |
| An owner's disk emptied, then old, that reaches only a lagging replica | 451,206 | 25 s |
| Pauses, emptied and old disks, on slow links | 458,538 | See below |
| Clocks a day off, SIGTERM, a slow disk, power loss, moves | 462,464 | 0.45 s |
| 39 short cuts on slow links; the same cuts with moves | 554,453; 464,510 | 0.55 s; 0.45 s |
| An emptied owner, a pause, cuts and power loss, on slow links | 424,872 | 18 s |
| Power loss on all nodes during moves | 405,025 | 15 s |

In one run a second disk was rolled back while the first was still being rebuilt. Eight partitions waited for `accept-data-loss`, as
documented, and the audit timed out; resumed on the same history, it found no loss.

| Finding | State |
|---|---|
| After repeated cuts, elections came up to 3.3 s after the network had healed | The times match TCP's retransmission back-off. A link's timeout grew with the duration of its connect call, which after a cut includes lost SYNs. It now uses the kernel's round-trip time (`d721806`); this case was not repeated on separate machines |
| A local cluster's `node add` can find its port taken where the ephemeral range starts below 32,000 | Open; `--base-port` avoids it |

The simulated power loss keeps direct writes, so it cannot expose a missing flush of the log or, now, of checkpoints.

The check was repeated on the final code (`d721806`) in the zone lab at 250,000/s, with an old and an emptied disk, five cuts, pauses, a kill of all
nodes and a paused owner during moves: **no violation** in 642,867 recorded HTTP requests and 68 million authorizations. A first attempt has no
result, because its traffic ended before the last fault and it reached the script's disk limit before any checking. The second had 280 s of traffic
instead of 215 s, and higher disk and time limits; its faults and checks were the same.

## Fourth check

After [deltas moved into the zone](../design/secondary-keys.md#deltas-from-the-same-zone), the third check's client and checker ran against six nodes of 8 cores with 24 partitions, at 250,000/s
(`9f35b39`). There was **no violation** in 9.7 million recorded HTTP requests and 300 million authorizations, and every outbox emptied.

| Faults | Longest gap of writes, with deliberate outages |
|---|---:|
| Cuts of a zone, a link, one direction and all zones | 7.3 s |
| Cuts inside a zone and between replica sets, also in one direction | 0.16 s |
| Power loss on a node, a zone and all | 17 s |
| Pauses, also during a drain and a rebalance | 0.40 s |
| Empty, old and slow disks; clocks a day off | 0.45 s |
| 18 short cuts of each zone in turn; the 3.3 s of the third check did not recur | 1.3 s |
| Cuts between clients and nodes only | 12.5 s |
| Power loss on all with a delta backlog; faults during a drain; a zone emptied | 12 s |

The checker reported 2,473 answers without a majority in the second run. Its input had marked a node as isolated that still reached the other replica set, and
every one of those answers was for a partition of that set. The run was not repeated.

| Finding | State |
|---|---|
| A client cut off from an owner in its own zone tried no other replica, although the manual promised that | Fixed in `c86e4a8` |
| A rebuilt node copied one partition twice, and the second copy waited 40 s for the others | Open; the cause is unknown, and no request failed |
| A disk limited to 50 operations per second made 559 requests fail within 4 s | Open |

Another checker repeated it on the final node and client (`c86e4a8`), with cuts of clients and zones, power loss, empty and old disks, pauses during a drain and wrong clocks:
**no violation** in 4.1 million recorded requests and 130 million authorizations. The three client cuts that had failed 147,104, 294,884 and 2,450 requests failed none.

The fault suite at first did not run on those machines. The lab inherited `arp_ignore=1`, and on loopback two runs ended without a verdict because a new node's port was taken.
With that setting changed, seeds 1 and 2 passed all 23 fault kinds at 20,000/s. The lab now sets it, and local ports lie below 16,384; neither fix was run there.

## Fifth check

Six nodes of 8 cores at 250,000/s (`8ed3c98`), with the earlier kinds of fault and interrupted checkpoint transfers: **no violation** in 4.1 million recorded requests. Of those, 1.4 million were default
reads of rare merchants from another zone directly after a write, for the [proofs per key](../design/secondary-keys.md#proofs-per-key); 53% of simultaneous bounded-stale reads lacked that write. The checker detected 17
deliberate corruptions. On those machines the simulator passed 90,000 seeds and the fault suite three, of which two reached all 23 fault kinds.

| Finding | State |
|---|---|
| A default answer's `sources` can precede an acknowledged write of another key | Intended; P6 now says "for its key" |
| After one one-way cut, status stayed unhealthy for 13 s, although no request failed | Open |
| In one fault-suite run, ownership twice took about 50 s to even out | Open; within the suite's limit |

Another checker repeated it on `6156ffe`, with power loss while compacted files were being deleted: **no violation** in 2.3 million recorded requests.

## Sixth check

This one followed the fixes after release 0.1.0. A new HTTP client and model in Python, written from the manual by someone who wrote none of the code, ran against three and six
local nodes with 6 partitions. It found **no wrong value and no lost or doubled effect** in 1,143,812 recorded requests, and two answers that the manual did not describe.

### Promises

| Promise | Check of the recorded history |
|---|---|
| P1, P2 | One effect per event id and per idempotency key, whose spelling is quoted or plain at random in each attempt. Every acknowledged write is stored at its position. A conflict stays one after a retention of 8 s |
| P3, P4 | Ten aggregates of a card and six of a merchant equal the model at the answer's offsets and `as_of`, unless labelled `incomplete`, which needs a cause. So do stored events and key state |
| P5 | Tokens of new and duplicate appends, decisions, feed outcomes, included keys, and reads of cards, merchants, state, events and missing events |
| P6 | An answer reflects what was acknowledged before it was sent, less its `staleness_ms`. Without a majority there is no acknowledgement and no `stale=false`. A partial answer is current for its other sources |
| Refunds, hard limits | Every outcome follows from a replay in log order, for a 20 s limit and a daily one whose midnight falls inside the run. Events are up to 40 s late or 11 s early, and none is decided outside its window |
| `exclude_current` | A retry has the first answer's aggregates, `as_of` and position, also after a restore. It has none only if the first call lacked the option or is 24 hours old |
| Errors | Status, `retryable` and `outcome_unknown` match the code. A write that was only refused is not stored. Every 400, 404, 409 and 422 has a cause, and a conflict is final |
| Schema changes | A limit's filter is changed and rolled back with no `aggregate_incomplete`. Each partition switches at one position, and added aggregates are exact unless labelled |
| Backups | Two restores of one backup hold every write before `cut_time`, refuse old tokens, and decide nothing before `restore accept` |
| Feed cursors | Cursors from before and after the backup skip and repeat nothing through both restores, and through an accepted data loss. An empty page is the end |
| Recovery | After each fault, status becomes healthy and every partition accepts writes, with no action but starting the processes |

The checker detected 17 of 17 changes to a recorded history, each by the intended rule: among them a wrong count, a shifted `as_of`, an old answer presented as fresh, an ignored token,
a lost event, an exceeded charge and limit, an approved late event, a stored event that was only refused, and a skipped and a repeated outcome after a restore.

### Runs

A full run has these faults, most in a seeded order, and then the two restores under load:

- Kills of one and all nodes, pauses of one and two zones, a clean restart, and damaged record files.
- With a zone down: a clean reboot, a reboot after a kill, and a restored copy of a disk that holds the certificate of a clean stop.
- An empty and an old disk that reach only a lagging replica.
- One zone's clock a day ahead and behind, also ahead with a zone down; two zones' a day ahead; one node's monotonic clock an hour ahead; all clocks 15 s ahead.
- A schema change during a kill, and its rollback and a backup during pauses. On six nodes, also moves during a kill and a pause, and pauses of two replicas of a partition.

| Commit | Nodes | Faults | Requests |
|---|---|---|---:|
| `b540211` to `192eb13` | 3 and 6 | Ten runs while the code and the check still changed | 575,243 |
| `30f3b6e` | 3; 6 | Full runs | 96,936; 116,149 |
| `30f3b6e` | 3; 6 | All nodes killed during a schema change, a zone emptied during its rollback, and then two zones' disks lost and the loss accepted | 35,205; 30,688 |
| `30f3b6e` | 3 | All clocks 15 s behind, then a day ahead; a kill of all nodes, a schema change and a rollback | 55,435 |
| `264cad4` | 3; 6 | Full runs, with new seeds | 97,666; 111,971 |
| `264cad4` | 3 | All clocks 15 s behind; accepted data loss | 24,519 |

Each event of a batch counts as a request, and so does a refused connection; those were 13% in the last eight runs. After a clean reboot with a zone down, writes resumed 4 to 6 s after the process was started.

The first versions of the check reported violations that were their own, and were corrected. They compared tokens across incarnations, used a dead connection and a stopped node for the audit, and expected a
first answer to be replayed while all clocks were a day ahead, when it is 24 hours old in cluster time.

### Findings

| Finding | State |
|---|---|
| A replica without a majority gives partial answers that list the key's own partition in `missing_sources`. The manual said that it refuses. Their values and labels were right | The manual now allows it for the first 500 ms of a cut. The check counts these answers and checks them like the others |
| A decision with a quoted idempotency key can end with `position_not_reached` while a replica copies a checkpoint: 7 requests, none with an effect. The manual says that this code ends only reads | Open on `264cad4` |

### Not shown

- Network cuts, delays, real power loss and peak load. The nodes shared one machine's loopback and page cache, at about 300 requests/s; a reboot was a stop and a deleted marker.
- The Java client's own API, TLS, credentials, `import`, Kafka, data of 0.1.0, rolling upgrades, `restore --config`, full disks, exhausted memory and diverged replicas.
- Composite keys, `min`, `first`, and capped distinct counts. An included key was checked only against bounds, because it has no `sources`.
- After an accepted data loss, the aggregates of earlier merchants and the reuse of earlier idempotency keys for another card, for which the manual promises no exact result.

The `position_not_reached` of a decision with a quoted key is now `no_quorum`. That change and the shutdown hook of `a09e99dd` came after this check.

## Seventh check

This one followed the new history store, window store, apply path, delta streams and latches. It found **no wrong value and no lost or doubled effect**. It found one delay in the product,
one false alarm of the load generator and one omission in the manual. The second commit below, `e650b179`, has the first two fixes, the cache of key state and the replay by column.

### Fault suite and simulator

Each run had an 8-core machine, which its nodes and the generator shared, and no network faults. *Disk faults* are the eleven kinds that kill, reboot, wipe, roll back or damage nodes, with two shards and no operations.

| Commit | Run | Seeds | Faults | Result |
|---|---|---|---:|---|
| `f3b37c52` | All kinds and operations at 3,000/s, on 3; 6 nodes | 718, 720, 726, 901 to 904; 905 to 908 | 104 | Passed |
| | Disk faults at 40,000/s: `peak.yaml`, `refund-races.yaml`, `guarded-appends.yaml` | 911, 913, 914 | 24 | Passed |
| | The same with a retention of 90 s | 912 | 5 | **Failed**: 3 `UNJUSTIFIED_DECLINE`; finding 2 |
| | `kill-all` at 5,000/s, with a retention of 60 s and many refunds of old charges | 950, 951 | 13 | **Failed** with 27 and 11, as finding 2 predicted |
| | Simulator | 100,000, and 10,000 each with moves and with schema changes | | Passed |
| | Simulator with both | 65,000 | | **Seed 6019867 failed**; finding 1 |
| `e650b179` | The three failed runs of the suite | 912, 950, 951 | 26 | Passed |
| | Disk faults at 10,000/s: a retention, `peak.yaml`, guarded appends, refund races, sequential ids, late events, time-ordered ids | 920 to 922, 925 to 931, 933 | 174 | Passed |
| | Simulator | 60,000, and 30,000 with both, among them 6019867 | | Passed |

### Promises

A new HTTP client and model in Python used two streams whose primary keys have only exact counts and sums, so that a start replays them from segments. A checkpoint was requested every few seconds.
One stream's retention was added at 70 s, changed to 100, 25 and 80 s, and removed.

| Promise | Check of the recorded history |
|---|---|
| Deduplication across checkpoints, merges, restarts and rebuilds | Retries and conflicts of events of any age have one position and at most one `applied`. At the end every acknowledged event is read |
| Exact windows and key state | Five aggregates of a card, three of a merchant and a counter in the key's state equal the model at the answer's offsets and `as_of`, also with `exclude_current`. No answer omits an earlier acknowledged event |
| Old and racing refunds | Six clients refund one charge at the same instant. Every verdict and total follows from the log order, and every replay equals the first answer |
| Retention | Appends, reads and refunds find an event before it expires and not afterwards, within 1.5 s and the duration of `schema apply`. What has expired stays expired |
| Feed cursors | A current, a lagging and a late consumer each get every retained outcome once and in order, and no expired one |
| A spilled outbox | Merchants are exact after their replica set was down for 45 s |
| Migration | The same history continues from release 0.1.0, through a kill of all nodes, on the new code |

The checker detected 10 of 10 changes to a recorded history, each by the intended rule.

| Commit | Faults, in 300 s of traffic | Recorded answers | Result |
|---|---|---:|---|
| `f3b37c52`; `e650b179` | Three machines: power loss on one and on all, emptied disks, and in the second run a cut. `velocity load` added 10,000/s and 30,000/s | 1,215,519; 916,281 | No violation |
| `f3b37c52`; `e650b179` | Kills of one and all nodes and emptied disks; two runs each | 2,636,542; 2,520,750 | No violation |
| `f3b37c52` | Six nodes, with a replica set down. No backlog on disk was reported, so the next runs had larger batches | 584,488 | No violation |
| `f3b37c52` | The same twice, with 1.5 to 3.1 MB of deltas on a node's disk in each outage, and restarts of the sources | 3,494,180 | No violation |
| `6fd1e496`; `e650b179` | Migration, then kills and emptied disks | 1,401,659; 1,639,300 | **29,000; 43,698 expired outcomes in the feed**; finding 3 |

Each element of a batch counts as an answer, and so does a failed connection. Two earlier attempts at the migration have no result: one had an invalid heap option, and its script then killed the other's nodes.

### Findings

| # | Finding | State |
|---|---|---|
| 1 | A schema version stayed pending for 10 s. An idle partition's log time was 4 ms short of completing a column. Only the digest command advances it, every 5 s, and a new owner restarted that interval | Fixed: a new owner with a pending version logs it at once (`PendingVersionTest`). The seed passes with that change alone |
| 2 | The generator reported every `event_not_found`, but an outage can delay a refund past its charge's retention. The three refunds had ended 18 to 55 s after they were sent, and the generator's margin is 11 s. Their charges' times were not recorded | Fixed in the generator: the decline is a violation if the charge is certainly retained at the outcome's time, which is the rule for reads |
| 3 | After a retention was added, the feed kept outcomes of expired guarded appends. All were in a checkpoint of 0.1.0, and the [migration keeps those on purpose](../design/history-store.md) | The manual now says so |
| 4 | Three of the four machines at 40,000/s answered many requests late, and a start took 12 to 23 s. After one outage of all nodes, owners changed about 40 times in 25 s, and one partition acknowledged nothing for 51 s, outage included | Open. The likely cause, too little CPU and so handovers by stalled shards, was not confirmed |

### Not shown

- The aggregates and state of a key with an event that expired while its outcome was unknown. That leaves out 20% of the answers with such values.
- A kill during the conversion of 0.1.0's records, and a restore of its backups.
- Full segments, a shortage of `filter_budget`, more than 7.5 GiB of data, and rates above 40,000/s.
- Network faults other than one cut, and a missing flush of direct writes, which the simulated power loss keeps.
