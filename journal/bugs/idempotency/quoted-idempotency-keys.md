# A quoted idempotency key took effect twice

## How it showed

An independent test of backups and one of earlier leads found three cases. In each, `"r1"` and `r1` had two identities.

| Case | Result |
|---|---|
| One request through HTTP, and one through a Java client of 0.1.0 | The refund was approved twice, in either order |
| 0.1.0 bound `"r0"` on one stream, and the same header went to another stream after the upgrade | 20 of 20 approved, instead of `identity_conflict` |
| 0.1.0 approved `"r0"` after a backup, and the request was repeated after the restore | Another `decision_id`, so a feed consumer paid twice |

## Cause

Only the client knew of the two spellings. It chose the quoted one if that had an outcome in the requested stream, and not if it merely had a binding.
Release 0.1.0 hashed the key with its quotes for the decision id, and 0.2.0 without.

## Fix

- The partition of the primary key latches and looks up the outcome under both spellings (`OutcomeKeys`), for decisions and for lookups.
  A request for one card so runs once, whatever the client sends.
- A node binds no new quoted key (`PreparedBinding`). The set of quoted bindings is then fixed, so the client's lookup cannot race with one.
- The client chooses the spelling by the binding. Nodes ask for that lookup on every stream of a cluster that has a stream of 0.1.0.
- A cluster whose metadata or backup was last written by 0.1.0 keeps that release's ids: the client binds the unquoted key, and sends the decision with the
  key as given. The mark is the `backfills` flag of schema version 1, which had no meaning there. No format changes, and backups carry it.

Deriving the id from the given spelling on every stream of 0.1.0 was rejected: it moves the same defect to the decisions of 0.2.0.

Only the owner's choice of a command changes, so no feature level is needed. Event ids have one spelling, and guarded appends have no idempotency key.

## What remains

- If 0.1.0 and 0.2.0 both ran after a backup of 0.1.0, they gave one request two ids, and the backup cannot say which of them made a lost decision. Its restore uses the ids of 0.1.0.
- A key that an earlier release bound with quotes could be used again without them for another primary key, until [a later fix](quoted-key-for-another-card.md).

## Tests

`KeySpellingTest` failed in 4 of 5 cases before the fix. `DecisionTest.sendsAQuotedKeyThatIsBoundWithoutAnOutcomeInThisStream` covers the client, and
`ReleasedDataTest` checks ids and conflicts on the data and backups of both releases.

## Cost

A decision on an event or a key probes one more record in the filter. Appends are unchanged. In a cluster that 0.1.0 created, decisions on later streams make one more read.
A Java client of 0.1.0 that sends new keys with quotes is refused, and must be upgraded.
