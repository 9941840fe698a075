# The promises of error codes

Every error but `outcome_unknown` says that the write had no effect. Three reproducers showed otherwise. Reading every place that creates or
translates an error code in the nodes, the client and the HTTP API found more.

| Broken promise | Found by | Fix |
|---|---|---|
| An append was stored and ended with 400, because an included value could not be a key | Reproducer | The key is missing |
| A call ended with `identity_conflict`, and its delayed attempt was stored after the earlier event had expired | Reproducer | A conflict is final, see below |
| The retry of an expired event was a conflict if its id had been reused, which denied its effect | Reading | `invalid_input`, which settles no unknown outcome |
| A dropped decision bound its key and ended with 404. So did `aggregate_incomplete` | Reproducer, reading | The binding step refuses both |
| The second step of a decision could be refused after the first had bound the key | Reading | `no_quorum`, see below |
| A batch ended with 404 as a whole if its stream was created while it ran | Reading | Only if no element can have taken effect |
| A write could end with `position_not_reached`, which the manual gives to reads | Reading | `no_quorum` |
| `aggregate_incomplete` was not retryable, and a closed client was | Comparison with the manual | A test reads the manual's table; `client_closed` is new |

## Conflicts under a retention

The first idea was to let the client wait for its other attempts before it reports a conflict. That fixes one call, but the manual also says
that a conflict settles the unknown outcome of an earlier call, whose attempt no client knows. It would not fix clients of 0.1.0 either.

The nodes now make a conflict final. The event's record keeps the highest time of a request that conflicted with it, and stays until that time has
expired; until then the id is free only for a later time. Only a conflict on a stream with a retention writes anything. A rule without state, that an id is
blocked for a further retention, would have doubled the disk of every such stream. A conflicting request with a time in the far future is `invalid_input`,
because it would otherwise keep the record for ever.

## Bindings

The two steps of a decision run in different partitions, which can differ in schema version, backfill progress and accepted restore. Releasing a binding
would need a fence in the second partition against delayed requests, so it was not built. Instead the first step says whether it created the
binding. If it did, or if an attempt was lost, the client reports a later refusal as `no_quorum`, which allows a binding. The repetition
creates nothing and reports the real code. A client of 0.1.0 gets only the node's part of this fix.
A node that routes for a client without the hash key reports a binding as new also if one of its own attempts was lost.

## The checkers

Why they missed these faults, and that of [retried answers](retried-answers.md):

- No workload sent `exclude_current` or `include`, had a retention, dropped a decision, or sent a request that could be refused for good.
- The simulator accepted every retryable error, and retried each write until it succeeded. An attempt that was refused and also logged then looked
  like an ordinary duplicate.
- The load generator kept only "refused" or "unknown" per write, so it could not tell a conflict from another refusal, or what may bind a key.

The module `checker` now has the rules, once: `CallResults` for error codes, `ExcludingAnswer` for retries, and `AnswerRules` for staleness bounds, tokens
and refunds. The two aggregate models stay apart. The simulator's is brute force over every function, and the generator's must check millions of counts
and sums off the heap; one model would lose either the functions or the scale.

Each fault was put back, one at a time. The simulator stops after about ten failures.

| Fault put back | Simulator, seeds that failed | Load run, 8 s at 500/s after a schema change |
|---|---|---|
| A duplicate has the current values | 12 of 12 | Against nodes of 0.1.0: 632 `REPLAY_MISMATCH` and 632 `WRONG_AGGREGATES` |
| Only the answering replica stores the values | 12 of 14 | Not run |
| A conflict is not final | 11 of 27 | Missed at first, because no stream had a retention. The fault suite now adds one: 1 `REFUSED_WRITE_APPLIED` in 15 s at 300/s, and none without the fault |
| A dropped decision binds its key | 12 of 12, with schema changes | Against nodes of 0.1.0: 1 `REFUSED_WRITE_APPLIED` |
| An included key fails a stored append | Does not run the client | 1 `REFUSED_WRITE_APPLIED` |
| A logged request is refused with `no_quorum` | 11 of 38 | Not run |

The first attempt at the included key found nothing. Its schema change added the field together with the key, and such a key does limit its values.
Without a fault, the same load run had no violation.
