# Decisions

## Problem

A refund must take effect at most once per idempotency key in the whole cluster, also when the key is reused for another card, which lives in
another partition. The charge may be months old and only on disk, while apply must be deterministic and must never wait for a disk.

## Design

- `BIND` stores idempotency key → (SHA-256 of the stream and the primary key, target partition) in the key's own partition. It validates the whole request
  first, so a typing error does not use up a key.
- `DECIDE` runs in the card's partition. The owner latches the outcome's and the event's record keys, looks both up, and copies the event's
  record into the command. Every replica evaluates the expressions during apply and puts the updated event, the outcome and its feed record in
  the same command.
- A replay, a conflict and a duplicate are logged like any other command. They cost a commit, but an owner that has lost its majority then
  cannot answer them, and there is one path from request to answer.

## Options

Only the chosen options were built; the comparisons below are reasoning, not measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to evaluate | During apply | On the owner before proposing: followers would save the evaluation, but `aggregates` would miss the commands in flight, unless the whole key were latched. |
| Fingerprint at the target | Compare the stored request itself, which the outcome contains anyway | A second copy of the SHA-256: 32 more bytes for a weaker check. |
| Outcome feed | A full copy of the outcome under (stream, dense number) | A pointer to the outcome: smaller, but a page would need two rounds of lookups. A range scan: the in-memory generation is a hash table. |
| Cost limit | At compile time: 1,024 characters, no comprehensions, no regular expressions. At run time: 32,768 characters in the strings that an expression mentions, since concatenation and `contains` are quadratic. | A step counter at run time: a refund could be declined because of a library upgrade that counts differently. |
| Variables | CEL struct types, with maps as values | One variable per dotted name: `has(event.country)` needs a member selection. |

Calendar functions are excluded because replicas with different time zone data would diverge. An exception from the CEL runtime becomes the
recorded decline `expression_error`: thrown from apply, it would stop every replica at the same entry, also after a restart.

## What went wrong

The first configuration of CEL's planner runtime failed at start, because that runtime requires `enableHeterogeneousNumericComparisons`.

## A refused decision used up its key

The [independent check](../measurements/independent-check.md) found keys that were bound by a refused request, so that a corrected one got 422. The first
guess was validation that ran after `BIND`. That was wrong: `BIND` already validated everything, and a 400 or 404 bound nothing. The cause is a
timeout or an overload between the two steps.

| Option | Result |
|---|---|
| **Chosen:** bind only the stream and the primary key | The target partition already stores one outcome per key, so at-most-once needs no more. A corrected amount, event or decision runs, at no extra cost. Another card is still a 422. |
| Report `outcome_unknown` once `BIND` may have been logged | Not built. It changes the label, and the corrected request still fails. |
| Fence the old target, then bind again | Not built. It also frees the key for another card, but needs generations and two more commits, and two racing requests can fence each other. |

The simulator's checker changed with it: a key must be bound to one card, and a conflict at `DECIDE` needs the stored outcome of another payload.

## Key state without a latch

State is in the record store, apply may not read the disk, and replicas move records to disk at different times. So "look in the recent records,
else use the logged value" would diverge: one replica still has the newer value in memory, and another has checkpointed it.

| Option | 500 authorizations of one card, simulator, 2 ms round trip |
|---|---|
| Latch the state like an event | 501 log entries, 1,767 ms |
| **Chosen:** log a snapshot (applied offset, value), and keep later updates in a replicated table | 2 log entries, 4 ms |
| Keep all state in memory | Not built: memory and restart time would grow with every card ever seen. |
| Evaluate on the owner against speculative state | Not built: the windows would need speculation and rollback too. |

Snapshot offsets never decrease along the log, so each command evicts the updates that its snapshot covers. The table needs no timer and no
eviction command, and holds at most the commands in flight.

Without a latch, a slow lookup can return a value that was replaced and checkpointed meanwhile. The owner therefore reads the recent records again
when it writes the command, and repeats the lookup if a checkpoint has completed. With that check removed, `HardLimitTest` fails.

## Declined appends

Counting every declined event makes a plain `sum` limit shrink with each decline; counting none makes "declines in 10 minutes" impossible. The
default is to count nothing, and `on_decline` stores the event with a mark for `where`. The outcome is inside the event's record, so a retry needs one
lookup. A missing `required_decision` is refused instead of being run implicitly, because a caller that does not expect an outcome would ignore a decline.

## Retention

The record key has no time, so that a refund needs only the event's id. The owner treats an expired record as absent, which makes answers independent
of when each replica deletes it. Only the chosen way to delete was built.

| Option | Result |
|---|---|
| **Chosen:** copy the live records to a new store, and commit it like a transfer | 6.3 million records, a third expired: 396 to 263 MiB in 10.8 s, 8.6 s of CPU. The slowest of 48 small checkpoints meanwhile took 103 ms. One run at load average 60. |
| Compaction filter | RocksDB's Java API cannot run one written in Java, and `TtlDB` trusts the local wall clock. |
| Tombstones | Tiered compaction rarely merges the oldest run, and the key filter would never shrink. |
| A database per period | Deletion is free, but lookups, transfers and backups would each handle several databases. It is the next step if purges cost too much. |

In a steady stream each record is read three times and copied twice. The old store is deleted without pacing; its effect on fsync was not measured.

## Measurements

Three local nodes with two shards each, no zone delay, `examples/fraud-rules.yaml`, on a shared 32-vCPU machine at load average 33 to 65. The figures
are noisy, and only their ratios mean much.

| Request, one at a time (700 each) | Java client p50, p99 (ms) | HTTP p50, p99 (ms) |
|---|---|---|
| Append without a decision | 6.0, 18.8 | 3.9, 11.7 |
| `target: append` | 4.4, 11.9 | 3.6, 9.9 |
| `target: key` | 5.0, 12.5 | 6.2, 16.3 |
| `target: event` | 7.3, 18.9 | 6.4, 20.2 |
| Read of state | 1.1, 5.6 | 1.8, 9.7 |

An earlier run on warmer nodes had client medians of 1.9, 1.9, 3.0, 3.5 and 1.2 ms.

| Java client, 2,000 in flight | Requests/s in three rounds |
|---|---|
| Append without a decision, 50,000 cards | 34,000, 67,000, 123,000 |
| `target: append`, 50,000 cards | 24,000, 39,000, 60,000 |
| `target: append`, one card | 27,000, 40,000, 35,000 |
| `target: key` | 28,000, 54,000, 66,000 |
| `target: event` | 22,000, 39,000, 40,000 |

A burst of 500 on one card took 18 to 35 ms. In a profile, evaluation was 56% of a guarded append's apply; building the variable maps cost as much as
running the expressions.

For the main job, `ApplyBenchmark owner 3000000 48` before and after these features and two more mutable fields, eight concurrent pairs: 74.8 log bytes
and 46.2 heap bytes per event in both; apply took a median of 1,417 ns (1,147 to 1,539) before and 1,420 ns (1,317 to 1,699) after.

## Known costs

A feed read looks up all `limit` keys even at the end of the feed, because its keys are chosen before the read waits for freshness. Each outcome
is stored twice. The feed is numbered without gaps, so the outcomes of guarded appends stay in it after their events have expired.
