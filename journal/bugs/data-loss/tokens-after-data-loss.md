# Tokens, lookups and timelines after accepted data loss

## How it showed

The manual listed these as consequences of `accept-data-loss`, and an independent test confirmed the first: 60 of 60 reads with the token of a lost event answered with `stale=false` and a count of 0.

| Fault | Cause | Fix |
|---|---|---|
| The token of a lost write was accepted | A read compared offsets, and a new timeline's exceed all lost ones | A partition knows the ranges that it has skipped from its lineage, and a token in one is an `invalid_token` |
| The same on a secondary key | The destination did not know the source's lineage | A source's summary carries those ranges. Without them, no token of an earlier timeline is accepted |
| A lookup answered 404 for a kept outcome | Its binding was lost on another partition | If the binding's partition has lost data and leads to no outcome, the client asks every partition |
| A second loss could use a timeline again | Only the metadata and the destinations of its deltas remembered one | See below |

A Java client with `readYourWrites` would have been refused until its next write to that partition. It repeats such a read as a current one, which needs no token.

## Timelines

Every partition now gets [a delta](totals-after-data-loss.md) at the start of each timeline, and reports its number back. Any reachable replica of any partition
therefore keeps a later loss from using that number again, with or without the metadata group.

If no reachable node has seen the timeline, as when every disk is rolled back to the same copies twice, the second recovery starts from the same state as the first, and
cannot know of it. Only a clock or a random number can then tell them apart. Neither fits the timeline's number: offsets stay below 2^53 for 512 timelines.
So the number, and with it the epochs, can repeat, but each timeline starts at a random one of 2^42 offsets. A token of the forgotten one is below
that start and refused, or beyond the end and never reached, unless the two ranges overlap: for a million commands each, the chance is 1 in 2 million.

Waiting until the metadata group has reserved the number was rejected. It does not help when that group is rolled back too, and would block every other recovery on it.

## Evidence

`AcceptedDataLossTest` expects the refusal on every replica, for both keys and both read modes, and after a restart from checkpoints. It replaces an assertion that
the lost token is accepted. It also rolls every disk back four times. `MetadataLossTest` covers the Java client, and `IncarnationTest` the lookup. The simulator
now wipes all disks in any timeline. On real processes, 0 of 60 such reads are now answered.

## Cost

The random start and the ranges in summaries need the second feature level; before it, a secondary key refuses the kept tokens from before a loss too. After a loss,
a lookup of an unknown idempotency key reads every partition.

## What remains

A key whose binding was lost could take effect once more. [That has its own entry](../idempotency/lost-bindings.md).
