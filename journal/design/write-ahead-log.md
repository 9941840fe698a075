# Write-ahead log

## Problem

An authorization is acknowledged after an fsync in two zones, so fsync latency is in every answer. A node holds about 18
partitions and, at 1,000,000 events/s, logs about 130 MB/s. The log must also tell a restarted replica whether its disk can
be trusted.

## How to write

A C probe on the development machine (ext4 on one virtio disk, shared with other work) compared the options. Cells are
p50 / p99.9 in ms for 64 KiB writes.

| Writers | Zero-filled file, `O_DIRECT` + `O_DSYNC` | Zero-filled, buffered + `fdatasync` | Growing, direct | Growing, buffered |
|---|---|---|---|---|
| 1 | 0.18 / 1.4 | 0.20 / 1.0 | 0.27 / 1.0 | 0.60 / 3.0 |
| 3 | 0.32 / 1.4 | 0.45 / 3.4 | 0.57 / 2.2 | 0.77 / 2.1 |
| 12 | 0.85 / 2.3 | 1.2 / 12 | 1.6 / 4.7 | 1.6 / 11 |

So there is one log per node, with one writer thread and direct synchronous writes into zero-filled, recycled segments. A log
per shard was not built; only this probe speaks against it.

- Shards pass references to entries, and the writer copies each once, into its aligned buffer.
- A group is padded to 4 KiB, so no write touches a block with durable data. This costs 4 KiB per commit at low load.
- Zero-filling runs two segments ahead, 1 MiB at a time with 2 ms pauses. The first segments are 1, 4 and 16 MiB.
- If no segment is ready, the current one grows. The probe puts that at about 0.1 ms more per write, whereas waiting for a
  64 MiB file would take over 100 ms.

## Measured

Three threads each submit one entry per millisecond for 5 s; the first second is excluded. Latency runs from submission until
the submitting thread sees the entry durable. The three cases alternated, three runs each, on 4 cores. Builds and tests shared
the machine and its disk (load average 13 to 15), so the tails are mostly theirs and the cases cannot be ranked.

| Case | p50 ms | p99 ms | p99.9 ms | On disk | Reopen ms |
|---|---|---|---|---|---|
| 3 MB/s | 0.58, 0.48, 0.83 | 45, 4.8, 4.9 | 81, 9.6, 6.9 | 201 to 218 MB | 120 to 171 |
| 129 MB/s, segments recycled | 0.57, 0.38, 1.09 | 4.6, 2.3, 8.4 | 8.0, 3.9, 12.4 | 201 MB | 152 to 294 |
| 129 MB/s, every segment new | 0.44, 0.64, 0.89 | 2.4, 4.6, 5.5 | 6.5, 7.8, 9.4 | 837 MB | 802 to 1001 |

Headers and padding added 3 to 4% at 129 MB/s. Opening an empty log took 117 to 231 ms in a cold JVM. The cause of the one
81 ms tail was not found. Recovery reads about 0.7 GB/s, which extrapolates to 12 s for a full 8 GiB.

## What recovery can prove

- **Stale content.** Each use of a file gets a random 64-bit salt in its name, and each group header repeats it. A segment
  number would not do: a client could predict it and plant a matching header inside a payload.
- **Damage.** The simple rule, to drop everything after the first bad block, lets a flipped bit in a segment that is kept
  only for a lagging peer cost every partition its log. Instead each entry stores the epoch of its predecessor, and each
  segment starts with every partition's hard state and end position. Recovery skips bad blocks, and Raft's log matching
  property says whether the pieces join. Only a partition with a hole after its checkpoint is `LOST`. Damage inside the newest
  segment may have hit a vote, so it loses all partitions.
- **A lost checkpoint.** An idle partition may have no entry left in the log, so a missing checkpoint would look like an empty
  partition. The end position at the start of each segment exposes it.
- **An old copy.** The marker in tmpfs holds the last durable group number. That alone accepts a longer copy from a diverged
  history, so each start also draws a run id, which every group and the marker carry.
- **A second crash.** Recovery repairs the log, so the next start would find nothing wrong. The verdict is therefore written
  into the new segment, and stands until the replica saves a hard state, which remembers it from then on.

Without a marker, damage in the very last group cannot be told from a torn write. The replica is then unverified in any case,
and compares its log with both peers before it votes.

## Reading for lagging peers

The index takes 12 bytes per entry. Sealed segments are read through the page cache, because partitions are interleaved and each
would otherwise read the same blocks again. The active segment is read directly, because the page cache is not coherent with
concurrent direct writes. Catch-up throughput has not been measured.
