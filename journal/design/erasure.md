# Erasure

`velocity erase STREAM KEY` must make a primary key's events, state and local keys unreadable at once, and remove them from disks and later backups within a stated time. A retry of an erased event or refund must still have no second effect.
[The internals](../../docs/internals/erasure.md) describe what was built.

## Options

| Option | Result |
|---|---|
| Clear the key's dictionary entry | Deduplication compares that text, so a retry would be appended again. Outcomes, key state and inline keys do not use the dictionary |
| An encryption key per card, which erasure deletes | Every append and read pays for it, columns no longer compress, and the store of keys has the same problem with backups |
| A tombstone that hides the key's earlier records, after which the key starts again | The first design; see below |
| **A final tombstone: the key takes no further request** | Rows can be deleted as expiry deletes them, and no rule depends on order |

The first design looked simple, but accepting new events of the key was the cause of nearly all of its parts:

- A retry must be told from a new event, so each row keeps its id, and rows and dictionaries need a form with a digest in place of the key.
- Apply must remove the key's windows at once and equally on all replicas. Running totals have no removal by key, and the values of a local or composite key cannot be enumerated without a scan of all keys.
- Key state has no offset, so a tombstone cannot tell old state from new.
- A restore can reuse offsets, so a tombstone from another timeline would have to hide by time.
- An erasure resets the key's hard limits, so the limit of a day can be spent twice.

The price of a final tombstone is that a returning customer needs a new key, such as a new token. If that has to change, the cheapest way seems to be a generation in the stored key, together with the rule that
a new event needs a time after the erasure. That was not tried: without such a rule an untimed retry needs the ids, and the generation would have to enter every window, state and composite key on the path of each new event.

## Other choices

| Question | Choice |
|---|---|
| A local key that spans several primary keys | There is none: a local key starts with the primary key. An account's card is erased with the account, so no limit loses a part of its events |
| A keyed digest | A partition has no secret, and bindings have always stored this SHA-256. For a sensitive field it is the hash of a keyed hash. The manual states the rest |
| Where writes are refused | Validation is too early: a write that waits for its lookup can be logged after the tombstone, and a replica that has restarted from a snapshot without the key would then decide otherwise. The owner checks just before it logs, also against tombstones that it has not applied |
| A delta that carries the tombstone | It would need a new kind of window input, and all eight are taken. The client sends the tombstone instead, with the number of the source's last delta, and reports an unknown outcome until every partition has it |
| The key as a value of `count_distinct`, `first` or `last` on a secondary key | It stays until its window passes. Removing it changes results, so all replicas would have to scan every key of the partition at one position |
| A record of the erasure in the feed | None. A consumer that has not read a decision gets `outcomes_expired`, and needs `skip_erased` to go on |

## Removing the data from files

| Question | Options | Choice |
|---|---|---|
| Who starts a purge | A logged `PURGE`, or each replica | Each replica. Their files differ anyway, no answer depends on a purge, and a replica that was down or has copied a checkpoint needs its own progress in any case |
| Segments of events | Expiry's rewrite with inline texts; a copy of the whole store into new files; a rewrite that keeps the dictionary | The last. Inline texts would end the links of every key that shares the dictionary, and each listing would then scan. A copy needs the space of a partition, and a catch-up with the checkpoints beside it |
| The form of that rewrite | The original pages, or expiry's packed items | Packed items. A group without some rows can be larger, as when its offsets are no longer a sequence, so a page may not hold it |
| Dictionaries | Clear the key's entry, or every unused one | Every unused one. A repeated value, such as the holder's address, has an entry too |
| Window files | Filter them, or wait until they expire | Wait. They have five forms of chunks, and the running totals need the key's inputs until those leave the window. This takes up to 25 hours, and is most of the stated time |
| The log | Zero the free files, or delete all files once | Delete. A recycled segment in use also has old entries after its end |
| Earlier backups | A list of tombstones in the target, or those of its newest backup and log | The latter, which needs no format and no writer. A target knows only the erasures up to its last backup in either case |

A purge of 30 keys with a row in every segment, after 6 million events at 40,000/s, on three nodes that shared 4 CPUs of a loaded machine, beside 5,000 verified events per second:

| Phase | Time |
|---|---|
| Until the first rewrite, with windows of 5 minutes and a checkpoint every minute | 7 min 21 s |
| Rewriting about 300 MB of segments and dictionaries on each node, all on one disk | 19 to 20 s |
| Until every log was replaced, which waits for the next checkpoint of each partition | 1 min 53 s |

The generator found no violation and got no error. The machine was too busy to show what a purge adds to latency.

Further runs on real nodes left no file with the key. In one, beside the generator, a node was wiped, then killed at its first rewrite, and another was replaced. In one with the scorer's schema and no traffic, the purge ended after 7 minutes, of which the values of the feature set take 5.

Listing a key's 50 to 95 purged events over HTTP took 57 and 62 ms in two runs, against 34 and 26 ms before. A rewritten block is found by interpolation, and one in ten has several pages, so it can take a second read. A table of the pages that have shifted would remove that.
That was not the main cost. A purge retires the dictionary, and a listing then read each text of each row from its file: 1,000 events took 959 ms instead of 85. A listing now reads each text once. With 50 merchants, the medians before and after a purge are then 13.6 and 13.0 ms for 100 events, and 79 and 91 ms for 1,000.

The first version made a purged segment unfit for a [catch-up by records](catch-up.md), as expiry's rewrite does. A series without later records would then have turned every catch-up into a full copy.

## Cost

CPU time of one thread, with UUIDs as keys, as the range of two rounds after a warm-up:

| Tombstones in the partition | 1,000 | 100,000 |
|---|---|---|
| The check of a new event, on the owner only | 17 to 20 ns | 22 to 24 ns |
| Adding a tombstone, which copies the list | 3 to 5 µs | 1.3 to 2.4 ms |
| Their section of a checkpoint | 48 KB, 31 to 42 µs | 4.8 MB, 9 to 10 ms |

The shard encoded that section at first. It now passes the immutable list to the checkpoint's thread.

The call itself was timed once on three nodes with six partitions and 100,000 events, which shared four CPUs of a busy machine over loopback. Each cell is the second of two rounds of 500 erasures, as p50 / p99:

| Interface | Without a composite key | With one, so in every partition |
|---|---|---|
| Java client | 2.4 / 12 ms | 6.3 / 24 ms |
| HTTP | 5.3 / 16 ms | 9.7 / 33 ms |
| Java client, 300 at a time | 14,000 per second | 2,000 per second |
| `velocity erase`, with the start of its JVM, three runs | 1.8 to 1.9 s | 1.7 to 1.8 s |

## Wrong guesses

- The outbox numbers its deltas only at the end of an entry. The first version so missed those of a charge in the same entry as the erasure.
- Counting an erased outcome as an expired one seemed enough. But refund services read with `skip_expired`, since their outcomes never expire, and would have missed an approval silently.
- A backfill that skips erased events seemed harmless. An added `avg` can share its sum with an older aggregate, which still has those events, and was then wrong. Labelling only a declared `avg` was not enough: a later version can add one of two existing columns, and an independent check got 1,000 as the mean of amounts of 100. The backfilled column itself is now incomplete whenever such a pair exists.

## Limits

- Every checkpoint has all tombstones of its partition, at about 50 bytes each, hence the limit of 100,000. More would need them as records, with only the filter in memory.
