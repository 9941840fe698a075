# Export and replay

A fraud team needs the features that the scorer would have seen, for training and for testing a rule. A second implementation of the windows would disagree with the first on late events, corrections and bucket edges.

## Export

The log is trimmed, so an export reads the stored records of each partition in log order, and merges the partitions by log time. `HistorySource` has two implementations over the same query: `READ_HISTORY` for a cluster, and the stores of a backup.

A backup is restored to a temporary directory first. That reuses its decryption, its verification and the replay of its archived log, and costs a copy of the files and the windows' memory. Reading the backup's files in place would avoid both.

| Parquet writer | Result |
|---|---|
| `parquet-hadoop` | It needs Hadoop's classes, encodes on one thread, and cannot continue a file |
| **`parquet-column`, with our own page headers and footer** | Row groups are encoded concurrently. The progress file keeps their metadata, so an export resumes after its last complete group |

Key columns have no Parquet dictionary, which they would fill and then abandon. Hardwood reads the files in replay and in the tests. PyArrow 25, with page checksums verified, and DuckDB 1.5 read them too.

## Replay

Replay applies one log entry per row to the nodes' `PartitionState`, at the row's log time. Records go to a temporary history store, so duplicates and decisions on old events behave as they do online, and memory holds only the windows and the key state.

Online, a secondary key lags by a time that nothing records. Replay could not reproduce that, and a model should not learn it. Secondary keys therefore have states of their own, which receive the deltas in row order and are read before each row's delta.

`ExportReplayTest` records the online answers of a cluster with late events, corrections, decisions on keys and a killed node, and compares each replayed feature. `-Dreplay.eventCount` sets its size.

## Where the time goes

These are CPU microseconds per event of `examples/scorer.yaml`, from Parquet to Parquet, for 5 million events and 500,000 cards. The machine was overloaded, and the replay had 4 of its CPUs.

| Part | µs |
|---|---:|
| The primary partitions: apply, the rule and the features | 22 |
| Secondary keys | 8 to 10 |
| Encoding the output | 8 |
| The JIT compiler | 5.6 |
| Garbage collection | 2 to 3 |
| Encoding the requests | 1.8 |
| Total | 52 |

The first profile also had 2.8 µs for snapshots of the windows and 2.9 µs for tracking their backfills, which `makeTransient` turns off. The compiler inlined the apply path into each of its callers, so `bin/velocity` excludes its largest methods from inlining.
300,000 events/s on 8 cores need 26 µs, which the primary partitions almost use up.

## An idle machine

One run each on a 32-vCPU AMD EPYC machine, with the command on 8 of its CPUs. The times include the start of the JVM, and the export's include the restore.

| Command | Events | Events/s | CPU µs per event | Goal |
|---|---:|---:|---:|---|
| Export of a backup of `payments.yaml` to Parquet | 30 million | 1,981,000 | 3.2 | 1,000,000: met |
| Replay of the scorer from CSV | 8 million | 178,000 | 41.6 | 300,000: missed |
| The same from Parquet | 8 million | 193,000 | 39.3 | 300,000: missed |

The replay kept 7.5 of its 8 CPUs busy, so only less work per event can close the gap. It peaked at 6.3 GiB with 500,000 cards, of which up to 4 GiB are the heap.
`ExportReplayTest` also passed with a million events.

## Without requests or a log

The profile above had much work that only a node needs. Each key of a row was a validated read request, and the guard then looked it up again. Each delta passed an outbox, a batch, a deliver command and an entry of its own.
Window inputs and feed records were written and never read. The sweep visited four records per event, because 4 days of log time pass in seconds.

A partition of a replay now has an `OfflineOutput`. Apply hands it the values of the primary and local keys, which the guard shares, the guard's reason and each delta. Secondary keys take those deltas directly, and the sweep is eight times slower.
A row keeps about six arrays instead of about twenty objects. The windows, filters and decisions are still the nodes' own code.

Four builds ran at once on four CPUs of a busy machine, three times: 2 million events of 125,000 cards, from Parquet to Parquet. The cells are CPU seconds, of which the JIT compiler took about a fifth.

| Build, each on top of the previous | CPU s |
|---|---|
| `873652da` | 135, 136, 133 |
| The first four changes of [the scorer's apply](scorer-apply.md) | 136, 130, 134 |
| `OfflineOutput` and the slower sweep. A section's cutoff is cached for up to a minute instead of a second | 98, 94, 93 |
| Our own plain pages for integers and doubles (`d2711f48`) | 96, 98, 93 |

The profile had promised 2 to 3% for the last row, and no run showed it, so the library writes all columns again. The changes to apply did not show either: at two charges a day most sections of a record are new or expired, which takes the general path.
Prefetching the records of 16 rows was not measured by itself. PyArrow and DuckDB found all 72 columns of the 2 million rows equal before and after.

On an idle machine, a replay of 12 million events [reached 272,000 and 278,000 events/s](../measurements/performance-of-release-0.4.0.md), so the goal of 300,000 is **still missed**.
Without the JIT compiler, what remains is the primary partitions' apply 33%, the output 16%, secondary keys 14%, garbage collection 7%, and storing the events 5%.
