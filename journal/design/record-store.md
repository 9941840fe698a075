# Record store

The [history store](history-store.md) has replaced this design.

## Problem

Every replica stores every event, and the owner must prove each new event id absent. At 1,000,000 events/s a node inserts
1,000,000 records/s and looks up 333,000 absent keys/s. RocksDB alone, measured before the design, cost 2.0 us per insert with
sorted ingestion (4 to 7 us through its memtable) and 3.8 us per miss at 200 million keys: 3.3 of 8 cores. The goals were
1.5 us for each, 64 bytes of disk and about 2 bytes of memory per record.

The two costs pull against each other: a miss probes every sorted run, and fewer runs need more compaction.

## Method

One partition, 27-byte keys (2 constant bytes, a 16-byte id, a card), 25-byte values, 48 checkpoints of 500,000 records, a
128 MiB block cache, no pacing, and compaction run to idle after each checkpoint. Costs are thread CPU time, kernel included,
garbage collector threads excluded; they include generating the keys for `put`. Lookups ran afterwards, 30 keys per batch, on
one thread. The machine was shared (load average 3 to 19), each row is one run, and repeated runs differed by up to 30%.

## Compaction and table options

Insert is `put` + checkpoint + compaction. "RocksDB miss" is a `get` that bypasses the key filter.

| Option | Insert us (of it compaction) | Bytes written | Disk bytes | Files | Miss us | RocksDB miss us | Hit us |
|---|---|---|---|---|---|---|---|
| **Chosen:** universal, merge exactly 10 runs | 1.56 (0.73) | 123 | 62.8 | 12 | 0.63 | 28 | 39 |
| Chosen, time-ordered ids | 1.24 (0.51) | 114 | 58.3 | 12 | 0.24 | 2.1 | 33 |
| Chosen, 49 million records, incompressible values | 1.49 (0.74) | 134 | 63.0 | 7 | 0.58 | 19 | 25 |
| Merge 4 runs | 2.01 (1.32) | 207 | 62.7 | 6 | 0.40 | 17 | 27 |
| Merge 16 runs | 1.50 (0.76) | 133 | 62.7 | 3 | 0.29 | 6.5 | 17 |
| Leveled | 3.10 (2.33) | 278 | 62.6 | 28 | 0.36 | 8.7 | 27 |
| Whole filters and indexes, outside the cache | 1.45 (0.69) | 123 | 62.8 | 12 | 0.42 | 10 | 32 |
| 4 KiB blocks, restart interval 16, 10 filter bits (chosen: 8 KiB, 32, 8) | 1.25 (0.52) | 124 | 63.6 | 12 | 0.37 | 28 | 48 |
| LZ4, values with an uncompacted 8-byte time | 1.53 (0.65) | 103 | 52.6 | 12 | 0.52 | 32 | 51 |
| LZ4, 49 million records, incompressible values | 1.66 (0.82) | 134 | 63.0 | 7 | 0.31 | 16 | 23 |

- Equal minimum and maximum merge widths make universal compaction tiered: a record is rewritten about once per tenfold
  growth, at about 0.8 us. Insert cost is therefore at the goal at 50 million records per partition, and should be near
  2.3 us from 100 checkpoints on (extrapolated, not measured). That was wrong from a few hundred checkpoints on until
  `max_read_amp` was raised ([library review](../measurements/library-review.md)).
- Width 16 had just finished a merge at 48 checkpoints, which flatters its lookups. It averages 7.5 runs per tier against 4.5.
- Partitioned, cached filters make a RocksDB miss slower, but few lookups get that far, and memory stays bounded at any size.
- Block size, restart interval and filter bits were changed together; the CPU difference is within noise.
- LZ4 saves nothing unless the values compress, so it is off. It is worth measuring again on real records.
- Time-ordered ids skip old files in lookups but not in compaction. Every file holds the sequence key (see
  [checkpoints](checkpoints.md)) and so overlaps all others; records of other kinds would have the same effect.

## A key filter in front of RocksDB

A miss cost 0.24 to 0.63 us with the filter, against 2 to 28 us without it. It is independent of RocksDB's files, so compaction
can be lazy, and it never blocks, so a shard thread can ask it (0.3 to 0.7 us for a single key).

It is a sequence of split-block Bloom filters at 14 bits per key (since raised to 21: [thread placement](thread-placement.md)), each with half the capacity of all earlier ones and at least
about 4 million keys once the store is large. False positives were 0.58% at 24 million records and 0.70% at 49 million; memory was
2.1 bytes per record (2.4 at 6 million). Rejected without measuring: one filter per checkpoint (probes grow linearly), one
filter rebuilt by a scan (cost follows the state), and a mergeable fingerprint table (needs full hashes on disk, over the 64 bytes).
A checkpoint logs its key hashes, and writes an image of the last stage once the logs are as large as that image.

**RocksDB's Java `multiGetAsList` is unsafe here.** With one corrupt block it returned null for 271 stored keys and threw
nothing, which would let duplicates in. `get` throws, so the few keys that pass the filter use `get`.

## Recent records

`put` cost 0.13 to 0.22 us with key generation, a miss 0.17 to 0.24 us, and the sort 0.03 to 0.05 us per record, for random and
time-ordered ids. A million records take 75 MB. The slowest of a million puts took 0.35 to 1.9 ms of wall time (9 ms before JIT
compilation), and closing the generation 0.4 to 2.5 ms.

The first idea was to build the hash index only when a replica becomes the owner. Indexing a million records would then stall
the first lookups after a failover for tens of milliseconds, so every replica indexes, 32 records at a time to overlap the
cache misses, in an extendible hash whose splits move 32 KiB.

## Wrong guess: JNI copies

The profile attributed about a sixth of the checkpoint thread to JNI array handling, yet direct buffers gained nothing. Checkpoint us per
record, alternating runs of 6.3 million records:

| `SstFileWriter.put` arguments | This variant | Byte arrays |
|---|---|---|
| A direct buffer over each record | 0.86, 0.67, 0.72 | 0.69, 0.65, 0.69 |
| Two reused direct buffers | 0.74, 0.70, 0.63 | 0.65, 0.71, 0.74 |

Byte arrays stay. Most of the remaining cost is RocksDB's table builder and merge and the kernel's page cache. An own sorted file
format is the next step if inserts become the bottleneck; it has not been tried.
