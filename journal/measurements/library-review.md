# Review against the libraries' contracts

A model that wrote none of the code read it against what it relies on. It opened the source of RocksDB's universal compaction
picker and delete scheduler, Kafka's fetcher, gettext's catalog lookup and the SipHash vectors, in the versions that a public index
held. Everything else was compared with the contracts as the model knows them, or tried. The machine was shared (load average
about 70), so times are rough.

## Compaction rewrote old data quadratically

Equal minimum and maximum merge widths were meant to rewrite a record once per tenfold growth. But RocksDB also limits the number
of sorted runs, by `max_read_amp`, whose default is the compaction trigger: 10. With a minimum width of 10 it takes effect at 19 runs,
and merges the newest ten whatever their sizes. Three tiers need up to 27 runs, so one large run was rewritten every few checkpoints.
The comparison in [record store](../design/record-store.md) ended at 48 checkpoints and could not show this.

Bytes that compaction writes per ingested byte, in a model of the picker with checkpoints whose sizes vary by 10%:

| `max_read_amp`, `size_ratio` | 99 checkpoints | 999 | 3,000 | 9,999 | Mean and most runs |
|---|---:|---:|---:|---:|---|
| 10, 5 (before) | 1.6 | 12.1 | 36.3 | 135.6 | 14, 18 |
| 40 or 100, 5 | 1.6 | 2.3 | 3.1 | 4.6 | 20, 40 |
| 40, 50 | 2.2 | 3.3 | 4.3 | 4.7 | 12, 23 |
| 60, 100 | 2.7 | 3.7 | 4.1 | 5.7 | 10, 19 |

Log-normal sizes reached 51 runs, so the limit is now 60, and the ratio stays 5 because the disk bounds throughput. RocksDB itself
wrote **15.1 before and 2.2 after** for 1,500 equal checkpoints (`CompactionTest`). The cost is more runs for a lookup that passes the
key filter: that test ended with 24 instead of 6. The effect on lookup time was not measured. The Java API has no setter for the option,
so it is set through an option string.

## Paced deletion

Deleting 8 GiB at once raised the p99.9 of a log write to 22 to 33 ms ([background I/O](../design/background-io.md)). RocksDB paced only the files
that compaction made obsolete. Removed replicas, stores replaced by a purge or a transfer, and snapshots (which often hold the last link
to a file) were deleted at once, some under the lock that checkpoints need.

They are now renamed into `trash/`, and one thread shrinks them by 8 MiB and syncs, at RocksDB's deletion rate. A file with another hard
link is only unlinked. No link to a file in the trash can be made, so that check has no race. A transfer or scrub of a removed replica can
find its open file truncated; the transfer fails on the short read, and the scrub ignores replicas that are gone. A rename that fails for
lack of space falls back to deleting at once. The gain in log latency was not measured.

## Other mismatches

| Relies on | Mismatch | Change | Test |
|---|---|---|---|
| Kafka's `auto.offset.reset=earliest` | It also skips records that retention deleted before they were read, and logs that only at INFO, which is off | The default is `none`; the connector seeks and logs the offsets | `ConsumerLoopTest` |
| CEL's static types | `[aggregates, 1][0].x` has type `dyn`, so neither the cost limit nor the check for incomplete aggregates saw the member | `dyn` values are refused | `SchemaTest` |
| Rename | The credentials file's directory was not synced, so a power loss could undo a revocation | Synced | None |
| `O_DSYNC` | It does not cover the name of a new audit log, nor a rotation | The directory is synced | None |
| Appends | After a partial write, the next audit record continued the broken line | It starts a new line | `AuditLogTest` |
| `Files.size` after opening | A scrub could compare the old manifest's chunk with the size of a newer, shorter one, and report damage | The size of the open file is used | None; the race is microseconds wide |
| `strerror` | A full disk and an unreadable file are recognized by English messages, which a locale translates | `bin/velocity` sets `LANGUAGE=C` | None |

## Checked without a finding

| Area | What was checked |
|---|---|
| RocksDB | Ingestion by hard link and its repetition after a crash; no global sequence number is written into linked files; trash is truncated only with one link; every iterator's status is read; native objects outlive their users |
| Files | Order of sync, rename and directory sync in the log, manifests, metadata file, backup and restore; alignment and short reads with `O_DIRECT`; storage threads are interrupted only when they stop |
| Netty | Reference counts, pausing on writability, channels that move between event loops, host name verification, decoder limits. The server's and client's tests, with the paranoid leak detector also forced on in `Node`, reported no leak |
| CEL | No loops, regular expressions or calendar functions. 500 nested parentheses or lists, a sum of 500 terms and 100 nested conditionals are refused |
| YAML | Recursive aliases, exponential aliases and merges, duplicate keys, two documents and 60,000 nested lists are refused within 0.3 s |
| Kafka | Commits follow acknowledgements and durable dead letters; none follows a revocation; `read_committed` and `acks=all` cannot be overridden |
| SipHash-128 | The test's values for 0 and 1 bytes equal the reference vectors; the four others come from OpenSSL |

## Left as it is

- `contains` is quadratic in the JDK. 16,000 equal characters and a pattern of 8,001 took 6 to 14 ms, which a shard would spend on a
  decision that searches one caller's string for another.
- The scrub iterates over records, so it does not read RocksDB's filter blocks. A transfer or a backup verifies them.
