# Proving a catch-up by records

## Problem

In release 0.4.0, a replica that [caught up by records](catch-up.md) adopted the sender's digest. Nothing compared what it had stored, so three separate mistakes in choosing the records each
lost confirmed data with a `healthy` status ([two purges](../bugs/replication/catch-up-after-two-purges.md), [an erased newest event](../bugs/replication/catch-up-after-an-erased-newest-event.md),
[spilled deltas](../bugs/replication/catch-up-with-spilled-deltas.md)). The proof must cost what was missed, and not what is stored.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| One running sum over all puts, which the receiver continues from its base | The sender no longer has all puts. It has purged, expired or replaced some, each at times of its own, and cannot say which of those the receiver's base has |
| A sum over the live records of both stores | An update needs the old value, which is a lookup per update. Two stores that have purged different keys need a scan of both |
| Sums by ranges of offsets or of event times | Updates, bindings and key state have no offset |
| A count, or a feed without gaps | It misses a changed record, and covers only outcomes |
| A checksum of what the sender reads and sends | It would have passed in all three bugs, because the sender chose too few records |
| **A checksum per extent of a segment, computed at the put (chosen)** | |

An **extent** is the records of one or more checkpoints in one segment. Its checksum is a sum, so a purge can subtract the records that it removes, and old extents can be merged.
The proof is local to the sender's history: the receiver needs every extent with a log index after its base, and must find the extent's sum in its own files.
It makes that list itself, from the sender's manifest. Sort keys, which caused two of the bugs, no longer choose anything.

- **The receiver reads back what it has stored**, so the proof covers the sender's files, both codecs and its own writer. It does not cover the index, nor the order of two versions of a key.
- **The receiver skips the events that it has**, which the sender did before. Otherwise the sender would have to say what it has left out, and be believed.
- **Progress is committed only after a proven extent.** An interrupted attempt loses at most one, and the rule about two batches of overlap is gone.
- **A mismatch does not say who is wrong.** The receiver then copies files, and decodes them against their own checksums before they replace its store. If that fails, the sender does the same with its files, and finds its damage.
  Every copy of files over an existing store is checked in this way, because the choice of files is no evidence that the source is complete.

## Cost

It needs feature level 4. An extent takes about 15 bytes of the manifest, and leaves half a page unused, which is at most 0.8% of a large segment.

`CatchUpBenchmark` gives these CPU times in ms, for three rounds after a first that warms up. In each, the receiver has missed 500,000 events. The machine was busy, and the events are the short ones of the store's tests.

| Work | 5 million stored events | 50 million |
|---|---|---|
| The missed checkpoints without checksums, in a small store | 513, 405, 447 | 477, 477, 412 |
| The same with checksums | 511, 486, 471 | 471, 486, 420 |
| The receiver of the catch-up, with its proof | 578, 547, 531 | 710, 641, 690 |
| Checking the pages of all files, as every copy of files did before | 226 | 1,301 |
| The same with their records | 1,215 | 8,196 |

The checksum adds about 40 ns to a record's checkpoint, which is within the noise, and nothing to a shard's thread. Ten times the stored events make a catch-up a quarter more expensive.
A copy of files over an existing store costs 0.13 µs more per record. The rebuild of an empty disk is unchanged. Authorizations at 250,000/s were not measured again.
