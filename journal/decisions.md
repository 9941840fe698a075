# Decisions

## Problem

A refund must take effect at most once per idempotency key in the whole cluster, also when the key is reused for another card, which lives in
another partition. The charge may be months old and only on disk, while apply must be deterministic and must never wait for a disk.

## Design

- `BIND` stores idempotency key → (SHA-256 of the request as sent, target partition) in the key's own partition. It validates the whole request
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
| Cost limit | At compile time: 1,024 characters, no comprehensions, no regular expressions | A step counter at run time: a refund could be declined because of a library upgrade that counts differently. |
| Variables | CEL struct types, with maps as values | One variable per dotted name: `has(event.country)` needs a member selection. |

Calendar functions are excluded because replicas with different time zone data would diverge. An exception from the CEL runtime becomes the
recorded decline `expression_error`: thrown from apply, it would stop every replica at the same entry, also after a restart.

## What went wrong

The first configuration of CEL's planner runtime failed at start, because that runtime requires `enableHeterogeneousNumericComparisons`.

## Known costs

A feed read looks up all `limit` keys even at the end of the feed, because its keys are chosen before the read waits for freshness. Each outcome
is stored twice. The evaluator builds three small maps per decision; decisions are 1% of the reference workload and have not been timed alone.
