# Retried answers

## The problem

A duplicate was answered with the current aggregates, which include the event. With `exclude_current`, `last_country` was then the new
country, and a rule that compares the two saw no change. The client retries by itself, so a caller that sent each request once could get
that answer. The manual said "check the status before comparing", but a caller that did so had no values to use.

## Options

| Option | Result |
|---|---|
| Recompute the values at the first position | Not built. Windows keep no history, so it needs the key's events, and the store cannot list them. |
| Keep the values in the event's record | Not built. They would never expire, and every decision on the event would copy them into the log. |
| A table in memory | Not built. 24 hours of answers are unbounded, and would need their own checkpoint. |
| Side files per checkpoint, deleted whole | Not built. Expiry would be free, but lookup, filter, transfer, backup and scrub would each need new code for a store that is to be replaced. |
| **A record of its own kind** | Chosen. Checkpoints, transfers, backups and the scrub carry it unchanged, and the purge removes it. `FirstAnswers` is the only class that knows its value. |

The cost of the choice is the purge, which copies the whole partition. An answer is therefore replayed for 24 hours but starts a purge only after
7 days, so up to 7 days of answers are on disk. A store that expires whole segments should take this over. The purge of a large
partition for this reason was not measured.

Every replica stores the answer as it applies the event, whether or not a client waits there. The record is outside the state digest: no command reads
it, and 0.1.0 applied the same entries without it. The log therefore needs no new flag. For a retry, the owner looks the record up with the
event's, and logs the whole answer. A record names its event's offset, because an id can be reused after a retention.

Without a record, the answer is a duplicate with no aggregates. An error would be wrong, because the event is stored.

Included keys are read after the append and reflect the event, which existing callers rely on. Their values are in other partitions and are not stored.
Reading them before the append would change what every such first answer means, so first answers are unchanged, and a replay lists the keys as missing.

## Measurements

`ApplyBenchmark owner 3000000 48`, which sends no `exclude_current`, alternately before and after the change. The load average was about 56 on
32 cores, so the times show only that there is no large difference.

| | Before | After |
|---|---|---|
| Apply, ns per event | 1789, 1736, 1477 | 1605, 1741, 1293 |
| Heap in apply, bytes per event | 46.2 | 46.2 |
| Log, bytes per event | 74.8 | 74.8 |

The cost of an append with `exclude_current` was not measured. After a backup and a restore of three nodes, 50 of 50 retries had the first
aggregates, position and `as_of`. [Error promises](error-promises.md#the-checkers) has the results of the checkers.
