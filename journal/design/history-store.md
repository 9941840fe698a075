# History store

This entry covers what joins the [segments](../../docs/internals/history-format.md) and the [index](history-index.md): checkpoints, expiry, key state,
transfers and the migration. It replaces the RocksDB store of [Record store](record-store.md), whose last commit is the parent of `41c36c14`.

## Problem

- Every stored record needed 3.5 bytes of memory, and a start read all of them.
- Compactions wrote each record again and again. A node wrote 363 bytes per event, and compactions and checkpoints took 30% of its CPU.
- Expiry copied a whole partition, so a stream took 1.5 retentions, and its retention could only shrink.

## The running cluster

Three nodes with two shards and six partitions, `workloads/peak.yaml` at 80,000/s, one run each, on a shared machine with a load average
of 50 to 80. Release 0.1.0 ran first, for about 6.4 million events. Its data was then migrated, and the new store took about 6.8 million more.
Both runs verified every sampled answer. The new build also has other changes to the log and the deltas, so the first row is not this store's gain alone.

| On node 1 | RocksDB (0.1.0) | History store |
|---|---:|---:|
| Bytes written by the process per event, log and window inputs included | about 390 | about 235 |
| The same 6.62 million records at rest | 459 MB, without the key filter | 340 MB |
| of which events; dictionaries; index with filters; decisions | | 171; 106; 55; 8 MB |
| Reads per key that was looked up on disk | not measured | 2.1 |

The first row of 0.1.0 includes the creation of its log segments. The dictionaries are large because most of the 40 million cards were
new in so short a run. Latencies did not differ (p99.9 of 53 ms in both), but on that machine they show only its load.

In a profile of the second run, the `checkpoint` threads had 3,870 samples, the `lookup` threads 1,680 and the shards 65,317. The loop that
feeds a checkpoint's records to the segments had 65 of those 3,870: it needs no sort, and allocates only for key state.

## Decisions

### A backfill scans by offset

Segments cannot list events by key. A position now has a key and an offset, and has passed an event if either has. A backfill that 0.1.0 began keeps its
key, and scans the rest from offset 0. The encoding describes itself, because no key of an event starts with `0xFF`, so the command needed no new type.

A scanned row can belong to an expired event whose id was used again. The lookup then returns the later event, which the scan reaches too, so a batch logs a record
only if its offset is the scanned one. For half an hour the scan was emulated on RocksDB by reading the whole stream per batch. That was quadratic, and failed the fault suite.

### Expiry drops segments in any order

Dropping only the oldest segment would keep a replaced version from ever reappearing, but one event from a wrong clock would then block all expiry. Any order is safe:
a segment's highest time includes conflict times, which rise from version to version. If the newer version is dropped, the older one has expired too, and
is treated as absent.

Each partition remembers the time up to which an earlier retention has expired events, so a longer one only pauses expiry. Streams without a retention now record conflict
times as well. Answering `invalid_input` there for a conflict with a far future time would have been simpler, but two tests showed that it changes a documented answer.

### Key state is compacted by scans

| Option | Why not |
|---|---|
| Ask the index whether each record is the newest | Two random reads per record |
| Sort all key state | Needs the set of all keys that checkpoints update meanwhile |
| **Hold one segment's keys in memory, and scan the later segments** | Chosen |

Neither rejected option was built. A round starts when the records have doubled. The first version doubled the count at the end of a round, which included what checkpoints had added meanwhile;
a test with 22,500 keys then ended with 172,500 records. The limit now doubles only what the round has retained. A lookup that spans the drop of a
rewritten segment could miss both copies, so it repeats if a counter has changed.

A key that has state and is in no recent checkpoint costs two reads, and a burst of guarded appends paid them for each append. A direct-mapped cache of 2,048 records per
partition now serves the repetitions. Invalidating single keys would race with a lookup that has read the old value and not yet stored it, so each commit replaces the whole cache,
and a lookup takes its cache before its index. It cannot help cards that recur hours apart. Its hit rate was not measured on a node.

### Backups identify growing files by a running hash

A file's size and last 16 KiB identified it while files were immutable. After a transfer, or on an old disk, two replicas continue one file with the same salt and the same records,
so the ends could match while the middles differ. The manifest therefore has a hash of each file's page checksums. Splitting files into extents would spare a backup the copy of open
segments, but a file could then no longer be verified on arrival; segments of 256 MiB bound that cost instead.

### A second copy reuses the first

Replicas share no files, so one partition cannot be striped across both peers; a rebuild copies different partitions from each. A copy of months of history can outlast the sender's log, and the next
one started from nothing. It now links the sealed segments and index files that it has.

### Filters give way

A budget on top of `memory_budget` could exhaust a machine that was sized for 0.1.0. A fixed part of it would make a node refuse writes because of its history. Filters
therefore count against it, and shrink as the rest grows. They follow a slowly decaying peak, so that the rise and fall of recent records reloads nothing.

### The migration sorts in RocksDB

The reader needs RocksDB anyway, and a temporary database is an external sort with checksums and bounded memory. The 6.62 million records above:

| Run | Load average | Records/s per partition | CPU per record |
|---|---:|---:|---:|
| One partition at a time; the last four of six | 115 | 160,000 to 235,000 | 4.5 to 5.5 µs |
| The same; the first two, with a cold JVM | 115 | 90,000 and 140,000 | 13 and 7.4 µs |
| 18 partitions of three nodes at once, with cold JVMs | 72 | 56,000 to 91,000 | not measured |

A node took 17 to 22 s to start, or 300,000 to 390,000 records/s. A fifth of the samples were RocksDB sorting its write buffers. No larger store was migrated.

A feed record that follows its event shares that event's row and lifetime. The migration puts those of 0.1.0 before their events, because that release promised to keep them.
