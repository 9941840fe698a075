# Independent check

The simulator and the fault suite share their assumptions with the product, and run on one machine. This check was written from the requirements
and the manual, without knowledge of the implementation, and ran on separate machines. It found no lost or doubled write and no wrong
value. It found one misleading error and one loss of availability.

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
| 1 | A decision that is refused with `outcome_unknown=false` can still bind its idempotency key. Another payload is then a 422 although the lookup is a 404: 354 keys, provoked by short timeouts and deliberate reuse. The manual said that a refusal has no effect. Nothing is executed. | A binding now [fixes only the primary key](decisions.md#a-refused-decision-used-up-its-key), so a corrected request runs. Reuse for another card is still a 422, as `docs/guarantees.md` says. This check was not repeated. |
| 2 | `/metrics`, `/openapi.json`, `/`, and an append's `exclude_current` and `decision` are in the planned interface, but are answered with 404 or 400. | Not built; the manual does not offer them. |
| 3 | While one link is cut and the third zone reaches both ends, most merchant reads are refused on all nodes, also with a token and a staleness bound, as are about a third of the HTTP appends through the two ends. The generator saw about 1,000 errors/s for the whole cut of 8 s. | Merchant reads are fixed in `4308bb1`, where a follower [relays deltas](secondary-keys.md); the simulator and the fault suite confirm it, but this check was not repeated. Requests are still not relayed, as `docs/guarantees.md` says. |

## Not shown

- The simulated power loss drops buffered writes, but keeps `O_DIRECT` ones and never tears a 4 KiB block. It therefore tests the syncs of
  checkpoints and transfers, but would not expose a missing flush of the write-ahead log. The running nodes did have their segments open
  with `O_DIRECT | O_DSYNC`.
- The machines lose power half a second or more apart in the two-node rounds.
- Latency: the nodes' CPUs were nearly saturated, so these runs say nothing about the 20 ms limit.
- TLS, a full disk, flipped bits, more than three nodes, and state beyond 3 GB per node.
