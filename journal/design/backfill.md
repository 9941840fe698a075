# Backfills without lookups

## Problem

A backfill ran at 39,000 events/s under load, which is 36 hours for 200 GB. The owner latched and looked up every event in case a decision had updated it, and had one batch of 256 in flight.
A batch took 5 ms to scan, 12 ms to look up and 10 ms to commit, and then paused ([the first report](../bugs/schema/slow-backfill.md)).

## Options

| Design | Per event | Verdict |
|---|---|---|
| Each replica reads its own segments, and the log has only ranges of offsets | Three scans, and no log bytes | Not built. A replica that applies a range before it has read it waits for its disk, and so do the authorizations behind it. After a restart that is every range in its log. Replicas also delete expired events at different times, and a backup could not be replayed from its entries |
| **The owner scans, and logs first versions (chosen)** | One scan, and about 55 bytes of log | The command is unchanged, so it works beside 0.3.0 |

The log is not what limits a backfill. In a profile of a node during one, applying the events was 69% of the shard's time, writing the commands 4% and all socket writes 4%. The scan of the
node's own partitions, which the first design would triple, took 11% as much CPU as the shard. At 500,000 events/s the log grows by about 28 MB/s.

## Updates

An aggregate of immutable fields needs no lookup, because the first version has its values. Otherwise the owner keeps a bit for each offset, modulo at most 2²⁶:

1. It sets the bit of every stored event that one of its commands reads.
2. It waits for its earlier commands with an empty batch, and takes a checkpoint.
3. It scans the later versions in the segments, without decoding the first ones, and sets their bits.

Only events with a bit are latched and looked up. If a decision sets one between the scan of a batch and its command, the command ends before that event, the following batches have no effect, and the scan starts again there.
The bits are not replicated, so a new owner repeats the three steps.

## Apply

Each event was added by itself, and half of apply was the wait for its key's cache lines. A batch now announces 32 keys before it adds the first.
That took apply from about 1.8 to 0.6 µs per event, by the samples of two profiles on a busy machine.

## Result

| Backfill | Machine | Load | Events/s |
|---|---|---:|---:|
| A card's sum | [Quiet](adaptive-rates.md#on-a-quiet-machine), 12 shards | 250,000/s | 789,000 |
| The same, before keys were announced | 4 busy CPUs for 3 shards and the generator | 20,000/s | 209,000 |
| A card's sum of a mutable field, with the scan of updates | The same | 20,000/s | 110,000 |
| A merchant's sum | The same | 20,000/s | 145,000 |

Each is one run. The last three did not hold the limit of 20 ms, which that machine also missed without them.
While the updates are scanned, `schema show` reports no progress. In a later run on that machine, the scan had not ended after the 7 s that were sampled.
