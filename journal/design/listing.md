# Listing a key's events

A listing must return 100 events of a card among 300 million within 50 ms, and must cost an authorization nothing.
[History segments](history-segments.md) already linked each key's blocks, so no stored format changed.

## Nothing in apply

A shard hands a listing a snapshot of the recent records and the store's reader, and a thread of the `history` pool does the rest.

| Events that no checkpoint holds yet | Why not, or why |
|---|---|
| A link from each record to the key's previous one | Every append would pay a write to a per-key table, for a rare read |
| A scan of all recent records | Each listing would read megabytes |
| **A Bloom filter for each block of recent records, built by the first listing that needs it** | A cluster without listings pays nothing, and later listings skip most blocks |

A checkpoint replaces a dictionary's heads before its blocks can be read. Copying the heads would cost 4 bytes per key and checkpoint, so the dictionary logs only those that it replaces (`HeadLog`).

A retired dictionary is not in memory, and its file is ordered by ordinal. Loading it takes about 40 bytes per entry. `KeyDirectories` keeps 10 bytes, and confirms a match in the file.

## Pages

Inline keys and rewritten segments have no links, and a time range can exclude many events. The work of a request is therefore bounded, and not only its result: a page ends after about 1,500 reads, even if it is empty.

The cursor is a log offset, because block addresses differ between replicas. A replica that has not applied that offset refuses the page. The first version answered, and would have skipped the events between its own position and the cursor.

A listing can take much longer than a read of aggregates. In the same latency class, it would have raised the client's hedge delay for authorizations, so it has a class of its own.

## Not built

- Listing by a secondary key. A merchant's events are in every partition, and have no links.
- Listings in the simulator's random workload. `EventListTest` runs them on real nodes, and the segments' property test compares the scan with a model.

## Measurements

The goal has not been measured at its size of 300 million events and 250,000 authorizations/s. `benchmarks/history` ran with 60 million events and 5,000 authorizations/s on an overloaded machine, for 15 s per step.

| Step | Result | Authorizations' median p99.9 per second |
|---|---|---:|
| The load alone | | 18.2 ms |
| 30 listings/s over HTTP, of 86 events on average | p50 27 ms, p99 63 ms | 18.0 ms |
| An export without `--max-rate` | 599,000 events/s | 42.8 ms |

The export shared its CPUs with the nodes. A listing reads its blocks one after another, because each has the link to the next, so 100 events can take 100 times the disk's latency.
