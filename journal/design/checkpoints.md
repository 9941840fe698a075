# Checkpoints

## Problem

A checkpoint must install records, window inputs and metadata at one log position, survive a kill or a full disk at any instant,
cost in proportion to the change, and leave the WAL's fsync fast. The machine was shared during all measurements.

## Atomicity

| Option | Verdict |
|---|---|
| Ingest the records, then write the metadata | A kill in between leaves records newer than the position, which a follower's read would show |
| Keep the metadata in the ingested file | Atomic, but a large outbox goes through compaction, and a lost tail of RocksDB's MANIFEST silently selects an older checkpoint |
| **Commit an own manifest, then ingest; repeat the ingestion at start** | One rename commits both checkpoints and transfers |

RocksDB accepts a truncated MANIFEST as a torn write, which would lose records silently. Each file therefore stores its checkpoint's
sequence under the empty key, and a start compares it with the manifest. A damaged partition is renamed, not deleted: it may be the only copy.

25 kills at random instants of a process that wrote checkpoints continuously all recovered a whole checkpoint
(`CheckpointKillTest` with `-Dvelocity.killRounds=25`). Power loss, and a kill while a transfer is being installed, were not tested.

On a small tmpfs that another thread filled and emptied, writes failed in the record file, in the other checkpoint files and in RocksDB's
MANIFEST. Every retry and later restart had the right content. After a MANIFEST failure RocksDB refuses ingestion until its
own recovery has run, 2.1 to 2.5 s after space was freed. Reopening the database instead would stop lookups if the disk were still full.

## Transfer

Resuming by snapshot id fails when the sender restarts, and trusts an unsynced tail after the receiver's crash. Comparing block hashes
needs no state at either end, at one round trip per MiB already received. Pinning the snapshot for two minutes only keeps compaction
from replacing those files. The receiver verifies the files' own checksums too, since a stream checksum would copy the sender's damage.
Transfer throughput was not measured.

## Effect on the WAL

- RocksDB's Java file writer bypasses the rate limiter, so checkpoints have their own pacer.
- `strace` showed that `bytes_per_sync` of 1 MiB flushes 2 MiB at a time, because it is checked after each 1 MiB buffer. It is now 512 KiB.
- Deletion matters as much as writing, on ext4 mounted with `discard`. The slowest 64 KiB direct synchronous write, one every 2 ms,
  in three alternating runs:

| Meanwhile | Slowest write, ms |
|---|---|
| Nothing of ours | 5.8, 17.7, 10.7 |
| Unlink a 1 GB file | 24.0, 21.2, 44.3 |
| Truncate it by 34 MiB every 50 ms | 9.9, 12.8, 10.8 |

RocksDB's file manager now deletes compacted files in steps of 8 MiB at 512 MiB/s. A store replaced by a transfer, and the last links
of a sent snapshot, are still unlinked at once.

The same probe beside 24 checkpoints of 500,000 records and 20 MiB of window inputs each, written back to back with their compactions:

| Variant (about 4,300 probes per run) | p99, ms | p99.9, ms |
|---|---|---|
| Before the two changes above | 5.6, 2.0, 2.1 | 83, 13, 20 |
| **Current settings** | 2.7, 2.7 | 18, 17 |
| No compaction | 1.4, 1.1, 1.2 | 3.1, 2.0, 2.5 |
| Compacted files never deleted | 2.3, 4.0 | 20, 18 |
| Compaction at normal CPU priority | 2.1 | 21 |
| Direct I/O for compaction | 3.1, 3.2 | 15, 16 |
| Compaction readahead of 128 KiB, buffered | 2.1, 2.4 | 42, 42 |
| Compaction readahead of 128 KiB, direct | 2.5 | 17 |
| Compaction paced at 64 MiB/s | 1.8, 2.0 | 14, 7.5 |

**Unsolved:** checkpoints leave the WAL fast, but while compactions run its p99.9 is near 18 ms, and the two changes above did not
measurably alter that. Deletion, priority and buffered writes are ruled out as the main cause. The remaining suspect is
compaction's reads: the file writer evicts new files from the page cache, the device has one queue, and the kernel's readahead is 8 MiB.
Other processes used the disk during these runs. Reads and writes of compactions are now paced together, by the rate of
checkpoints; [thread placement](thread-placement.md) has the effect on a cluster. Keeping new files cached has not been tried.
