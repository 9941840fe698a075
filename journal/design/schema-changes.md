# Schema changes on a live cluster

The problem: a fraud team adds rules every week, but every id on the wire and on disk was a position in the YAML file, and the layout of
a window input followed from a key's list of columns. Stored events, checkpoints, queued deltas and requests in flight all had to stay
readable, at no cost to a schema that never changes.

Only the chosen designs were built, except for the pacing. The other options below were rejected on paper and have no numbers.

## Ids

A version is parsed against its predecessor. Names keep their ids, new ones are appended, and a dropped key, aggregate or decision keeps
its id. A request therefore needs no version, and its bytes, which are its fingerprint, do not change.

| Option for answers | Verdict |
|---|---|
| The version in every answer | A byte per answer, and a client would need descriptors of versions that it never saw |
| Stable aggregate ids, with a 1-byte tag for a dropped one | Chosen. The newest descriptor decodes every answer. |

The price in 0.1.0 was that ids depended on the whole history, so nodes, checkpoints and backups held every version's text, and a cluster was
limited to 1,000 versions. [Pending versions](pending-schemas.md) describes how that limit was removed.

Two races remained. An answer can use a version before the client has it: a shard announces a version on the same connection before its
replicas answer with it. A request can use a version before the partition has it: the shard, or the client if the shard is behind too,
turns the refusal into a retry.

## Window inputs

The first plan was to tag each chunk and delta batch with one version. An outbox holds deltas of several versions, so batches would have
had to be split, and the outbox's checkpoint format changed. Instead the key index in an input became a *layout* number, which equals the
key index until the key's columns change. Each layout is a view of shared tables, in which a dropped table is skipped. A batch's version
is only a lower bound for its destination.

## One version per write

A write is validated when it arrives and applied later. Most changes would be harmless in between, but not all: a decision prepared
before `state` was added logs no state snapshot and would lose an update. The owner therefore drains its writes, logs the version, and
validates the deferred ones afterwards. Writes deferred during an election had the same flaw, and are now kept as bytes too.

Owners wait 250 ms before they log a version, so that followers compile its CEL on the metadata thread, not on a shard's.

## Completeness

"Change time + window" is wrong for events up to 10 s in the future, and adding 10 s would keep a lifetime aggregate of an empty stream
incomplete for ever. Each partition instead tracks the count and the time range of its events. A column is complete when its cutoff has
reached the latest time that it lacks. Retention fits the same rule: a backfill lowers that time only to the edge of the deleted events.

For a secondary key each source sends its time as a delta, so it arrives after the deltas that it describes. I first sent it only for
keys with added columns. While writing the model I found that a source which had *dropped* a key stopped feeding it, while a destination
on the earlier version still showed it as complete. Every version now sends a delta for every secondary key, and current reads wait for it.

## Backfill

| Option | Verdict |
|---|---|
| Each replica scans its own store | Apply would read the disk, and replicas would differ at one position |
| The owner logs scanned values | A refund between the scan and the command would be lost |
| The owner scans keys, then latches and looks them up like a write | Chosen. It reads each record twice, and needs no new concurrency rule. |

A column has an event if the event's offset follows the change or its key is at most the column's cursor. Corrections use the same test.
The cursor is replicated state, so failover needs no code. Key order is not arrival order, so ties of `first` and `last` can differ from
an aggregate that existed from the start. An offset in every entry would fix that at 8 bytes each, and was left out.

Pacing was measured on three local nodes of 2 shards, during 20,000 appends/s, with about 1.4 million stored events. The machine was
shared (load average 75 to 87), there is one run of each, and the generator itself ran late in the first.

| Pacing | Whole command | Authorization p50 by second, outside and during the backfill |
|---|---|---|
| 256 events per 10 ms and shard (commit 9e5f5d7) | 30 s | 4 to 16 ms, 20 to 45 ms |
| Also pause for twice the last batch's duration (chosen) | 56 s | 7 to 30 ms, 7 to 24 ms |

The second row cannot be told from the noise. It needs a quiet machine.

Without other traffic, the backfill of a count per card over 1.1 million events took 32 s. From `ApplySchema` until all 12 partitions used the
version took 0.55 to 0.79 s in five runs, of which 0.25 s is a fixed delay.

The memory estimate for a count per card over 1.1 million events was 65 MiB, and a node's native memory grew by 101 MiB. I did not find
out how much of that is allocator slack. The docs say to allow for twice the estimate.

## Cost to an unchanged schema

Per event there are now a counter, a minimum and a maximum, an index lookup per replayed column, and on the owner a null check and an
empty loop per aggregate. `ApplyBenchmark owner 4000000 48` ran before and after commit 9e5f5d7, in pairs at the same time, at a load
average near 80:

| | Apply, ns per event | Heap per event | Log per event |
|---|---|---|---|
| Before | 2,675; 1,866; 4,002 | 46.1 B | 74.8 B |
| After | 2,413; 2,148; 3,237 | 46.1 B | 74.8 B |

The bytes are equal, and any difference in time is below this noise.

## Tests

`SchemaChangePropertyTest` passed 200 seeds, and fails with its default 6 if either the correction's or the backfill's membership test is
removed. `simulator/run --schema-changes` passed 400 seeds with 986 versions and 4,203 faults, and 400 more with
`--moves`. A simulated backfill nearly always fits one batch,
so failover between batches is covered by the property test's restarts and by `SchemaCommandsTest`.
