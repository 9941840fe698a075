# Backup, restore and scrub

## The problem

Partitions checkpoint at different instants, and three dependencies cross them:

| A partition has | Another partition must have |
|---|---|
| delivered a delta | the event that made it, or the merchant counts an event that does not exist |
| trimmed a delta | delivered it, or the merchant misses the event for ever |
| an outcome | its binding, or a lookup misses it and the key can be used again elsewhere |

Every partition is the source and the destination of every other, so no order of copying satisfies these.

## Options for the cut

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Rebuild secondary keys from the event records at restore | Reads all records, and must interpret every kind of window, lifetime ones included. |
| Hold trimming, and copy checkpoints | Keeps the deltas that a destination lacks, but cannot take back those of a destination that is ahead. |
| Hold deltas and bindings cluster-wide while all partitions freeze a checkpoint | Stalls merchant reads and refunds for several cluster-wide rounds, and for longer if one node is slow. |
| Chandy-Lamport markers in the delta protocol | Changes the data path, needs a checkpoint at an exact entry, and misses bindings, which travel through clients. |
| Checkpoint plus log, and search the latest consistent cut at restore | Needs a vector of delta numbers for each entry, and every partition's log on every restoring node. |
| **Checkpoint plus log, cut by kind of command** | Chosen. |

The dependencies form a chain of kinds: trim, delivery, write, binding. No kind depends on an earlier one, since a decision reads only its
primary key. So each kind can end at its own barrier, and a barrier is one freshness round on one replica per partition. Nothing waits, no
window is interpreted, and a partition is restored without reading any other. An omitted command is replaced by an empty one, which keeps
the positions in stored outcomes true. The price is that a restore loads each partition's windows once to replay its entries.

Entries are recorded in memory from the request for the checkpoint to the last barrier. A checkpoint beforehand keeps that time short.

## What the tests can detect

The first test took a backup of an in-process cluster under load and compared the restored one with a model. It still passed when the
replay kept every command but digests: the partitions reach each barrier too close together. It failed only when no entry after the
checkpoint step was replayed. `BackupEntriesTest` therefore interleaves commands and barriers at random. Keeping trims, ending deliveries
one step later, and ending bindings one step earlier each make it fail.

## Incremental copies

Catch-up offers a hash of every block, which resumes well but would read all 200 GB at both ends for every backup. File names cannot
identify content either: each replica numbers its own files, and starts again after a rebuild. A file is therefore identified by its name,
size and last 16 KiB, where RocksDB keeps a unique id and a chunk file its running checksum. Only a partial file uses the block offers.
Hard links between backups were rejected because many network file systems lack them.

## Order, verification and pruning

Ids were the time of the command's machine, so a clock that was a day ahead made `prune` delete the newer backup. The order is now a sequence number, which is
part of the file name so that a damaged catalog keeps its position. Log time was considered, but it can be set back. Backups of 0.1.0 have no number,
and are ordered by the sum of their checkpoints' log indexes.

Verification skipped RocksDB's `MANIFEST` and `CURRENT`, and the catalog's checksum was computed after the damage. Parsing the `MANIFEST` would duplicate
RocksDB's format, so the checkpoint is opened read-only through symbolic links instead. That alone is not enough, because RocksDB can take damage at the end of the
file for an interrupted write; the sequence number of the last ingested file is compared too.

The scrub still misses a table's filter blocks: flipping every 11th byte of a small table showed three offsets that only RocksDB's unpaced verification finds.
Opening the table with a filter policy did not help. Backups and transfers verify those blocks.

A backup retried a node with a frozen disk for minutes, because that replica still reports itself as current. A step now has 15 s, which doubles after each
timeout, and the node that missed it ranks last. The first version ranked only its replicas that were in use, so each retry chose the same node for other partitions. Switching after every failure was rejected: replicas share no files, so a restart would cost a full copy.

## Measurements

One run each, with 3 nodes and 12 partitions on one 32-core machine whose load average from other work was about 50. Times include the
start of the JVM.

| Command | Size | Time |
|---|---|---|
| First backup, at 250,000 events/s | 561 MB | 10.2 s |
| Next backup | 131 of 678 MB copied | 5.3 s |
| Backup without changes | 0 of 678 MB copied | 3.4 s |
| `backup verify` | 692 MB, in the page cache | 2.5 s |
| `restore --directory`, until all nodes serve | 3 × 678 MB | 24 s |

The load generator found no violation during the backup. It could not keep its own schedule on that machine, so the effect on p99.9 is
not measured, and the default of 64 MiB/s per node is a guess: half the rate of catch-up.

With 300 partitions and 7 MB, a backup under light load took 23 s and a restore 50 s. Each small file costs two fsyncs, which is the
likely cause; it was not profiled.

## Scrub

RocksDB's `verifyChecksum` cannot be paced from Java, so the scrub iterates over each table with direct reads. That covers data and index
blocks, but not RocksDB's own filter blocks.

Damage that a lookup finds stops the node. The scrub must not do that: with another zone down it would turn a latent fault into an outage.

In 0.1.0 the scrub deleted and created the replica as a move does, once the status showed both peers as current. Two nodes could see that at
the same time, and both delete their logs. This was found by reading. A lock in the metadata group would have ordered them, but each rebuild would
still have been a lost disk for as long as it ran.

A repair now uses the path of a lagging follower, which replaces the checkpoint and the state in memory and keeps the log. The obstacle was that the peer's
checkpoint must not be behind what the replica has applied. So the owner's grant first stops the follower's apply, the owner then checkpoints, and the
copy starts when that checkpoint has caught up. The owner grants one repair at a time, and only if it is intact; damage counts against ownership. It
does not count as a shortage, because two shortages cancel and a damaged owner would then stay. The cost is space for a second copy of the partition.

Damage that a lookup, transfer or backup finds is still recorded on disk, so a restart before the repair resets the partition. That replica is then
known to be lost, and its files are set aside.
