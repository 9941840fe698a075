# Erasure

**This is a design, and nothing of it is built.** Today an event leaves only by its stream's retention, and outcomes and key state never leave.

`velocity erase STREAM KEY` must make a primary key's events, state and local keys unreadable at once, and remove them from disks and later backups within a stated time. A retry of an erased event or refund must still have no second effect.

## Options

| Option | Result |
|---|---|
| Clear the key's dictionary entry | Deduplication compares that text, so a retry would be appended again. Outcomes, key state and inline keys do not use the dictionary |
| An encryption key per card, which erasure deletes | Every append and read pays for it, columns no longer compress, and the store of keys has the same problem with backups |
| **A logged tombstone that hides at once, and rewrites in the background** | New events pay nothing, and the cost is background I/O |

## Hiding

The command `ERASE` adds a **tombstone** to the key's partition: the stream, the key's **digest**, and the command's offset and log time. The digest is 16 bytes of an HMAC-SHA-256 of the key's text, under the cluster's hashing key with a label of its own.
An unkeyed hash of a card number can be inverted by enumeration. The command also has the key itself, to find its windows, and leaves the log as the key's events do.

Only a lookup that finds a record consults the tombstones, so a new event costs nothing. A tombstone keeps 20 bits of the key's routing hash, and only a key that matches them has its digest computed.

| After the command | Result |
|---|---|
| The windows and the state of the key and of its local keys | Removed in apply |
| A read of, or a decision on, an event before the tombstone | `erased` |
| A retry of such an event, or of a decision on it | `erased`, without an effect. Its content can no longer be compared |
| A new event of the key | Accepted, and starts from empty windows |
| Listings, exports and the feed | Leave out the hidden rows. The feed has a record of the erasure, with the digest |
| Sums and counts of secondary keys | Unchanged, as they do not name the card |
| Composite secondary keys and exact distinct sets that hold the card | Removed by a delta to every partition. It follows the key's earlier deltas in each stream |

The request is answered when every partition has applied that delta. A local key can span several primary keys, as an account spans cards. Its windows are then rebuilt from the other keys' listings, or else the request has to name the whole account. That choice is open.

## Stored formats

All are additions behind one feature, `ERASURE`, so files that exist today stay valid.

| Place | Addition |
|---|---|
| Log | `ERASE`, and `PURGE` with the offset through which tombstones are to be removed from files |
| Checkpoint | A [tagged section](tagged-sections.md) with the tombstones, and one with the purged offset |
| Segment rows | Column 20 gets the value 1 for an erased row. An event keeps its id, time, position and key ordinal. An outcome keeps its idempotency key, decision id and position |
| Texts | Column 9 of a text is a digest. It replaces an inline key |
| Dictionary | A new generation in which the digest replaces the entry. Its ordinal is never reused |
| Index | Unchanged. A fingerprint has 52 bits of a hash over the key and the id, and is needed to find a retry |
| Bindings | A new version has a keyed hash of the request instead of its SHA-256, which confirms a guessed card. A purge converts old ones by hashing that hash |
| Backup | The destination has one list of tombstones beside its backups, which only grows |

## Purging

The owner logs `PURGE` once a day if there are new tombstones, so all replicas remove the same rows and many erasures share one rewrite.

1. The keys' links select the segments of events. Permanent, key state and answer segments are scanned.
2. Each is sealed and rewritten as a higher generation with the same block addresses, as for [expiry](../../docs/internals/history-format.md#rewritten-segments). Unlike today's rewrites, it must keep its links, or listings would scan it.
3. A full pass of window snapshots replaces those that hold the key.
4. The log is trimmed past the command. Recycled and spare files are zeroed, and hard links of older checkpoints are released.
5. Each replica reports its purged offset. `velocity status` shows the age of the oldest tombstone that some replica has not purged.

With thousands of erasures a day, nearly every segment has one, so a purge rewrites the whole store. The stated time must follow from the store's size and the rate of background I/O. Overwriting only the affected pages would be far cheaper, but would break hard-linked snapshots and content hashes.

## Backups

A later backup has the new generations. Earlier backups and archived log entries keep the data until they are pruned, which is part of the stated time. Every restore, and every export from a backup, first applies the destination's newest tombstones, even for an earlier point in time.
A restored partition can reuse offsets, so a tombstone from another timeline hides by log time.

## What remains

The digest, event ids, idempotency keys, times and positions remain, as do totals and sketches of secondary keys. Files exported earlier and consumers of the feed are the operator's responsibility.

The acceptance test erases a key with distinctive values and searches every file of the nodes and of a later backup. Segments pack their values, so it must decode them as well as search their bytes.
