# History segments

RocksDB kept 72 bytes per event, wrote 211, and rewrote each record several times. The goal was at most 45 bytes at rest per event
of `workloads/peak.yaml` with its refunds and index entries (60 per guarded append), written once, for about 200 ns of CPU.
[The format](../../docs/internals/history-format.md) meets the space targets. **The CPU target is not shown to be met.**

## Method

`SegmentBenchmark` runs one of 18 partitions through `PartitionState`: 2.2 million cards, 2 million 16-digit merchants, both Zipf 0.7, and 1.3% refunds.
It appends checkpoints of 250,000 events with direct I/O and reports the thread's CPU time, kernel included, for the second half.
The index is counted as 7.2 bytes per entry, and its hashing is not timed.

```console
$ ./mvnw -q -Dquick -pl storage -am test-compile org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath -Dmdep.outputFile=target/classpath
$ cd storage && java -Xmx7g --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp "target/classes:target/test-classes:$(<target/classpath)" com.nivaro.velocity.storage.history.segment.SegmentBenchmark \
    "$(mktemp -d -p target)" target/peak.records 40 peak RANDOM_UUID 0
```

Sizes are exact. **All times are from a loaded machine** (32 virtual CPUs, load average 70 to 120). At a load of about 35, a loop of independent
arithmetic took between 1.35 and 3.65 ns, and an overlapped cache miss between 12 and 23 ns. Only runs that alternated can be compared.

## Results

Bytes per event after 10 million events in the partition, one run each. "Dictionary" includes the newest blocks of its keys.

| Traffic | Events | Decisions | Dictionary | Index | At rest | Written, without index | ns |
|---|---:|---:|---:|---:|---:|---:|---:|
| Peak | 27.4 | 1.3 | 5.6 | 7.5 | **41.8** | 34.4 | 463 |
| Peak, 55.5 million events (1 billion in 18 partitions) | 27.7 | 1.3 | 1.2 | 7.5 | **37.7** | 31.1 | 455 |
| UUIDv7 ids | 21.8 | 1.3 | 5.7 | 7.5 | 36.3 | 28.8 | 487 |
| Ids like `order-1000000123` | 13.2 | 1.2 | 5.0 | 7.5 | 26.9 | 19.4 | 464 |
| Ids of 64 hexadecimal digits | 44.9 | 1.6 | 5.8 | 7.5 | 59.7 | 53.1 | 775 |
| No card is seen twice | 30.8 | 1.3 | 11.9 | 7.5 | 51.6 | 44.1 | 631 |
| Peak, with 32 MiB for dictionaries instead of 192 | 35.6 | 1.3 | 2.6 | 7.5 | 47.1 | 40.4 | 616 |
| Guarded appends of `fraud-rules.yaml` | 32.8 | 1.4 | 5.8 | 8.1 | **48.0** | 40.5 | 863 |

The dictionary of peak traffic takes 148 MiB per partition after 55.5 million events, which is 2.6 GiB for 18. Loading it took 1.3 s, with 0.9 s of CPU.
A scan takes 270 to 390 ns per event. A lookup takes one read if the dictionary is in memory, and 3.7 otherwise.
An append allocates 13 heap bytes per event, nearly all for buffers that grow once per checkpoint.

## Roofline

| Work per event | Bound | Profile at 55.5 million events, ns |
|---|---|---:|
| Two dictionary lookups of 2.4 cache lines each | 60 ns at 12 ns per overlapped miss | 171, of which 84 in the prefetch loops |
| Copy 60 bytes, decode 12 integers and 3 texts, fill 16 lists | About 250 instructions, 25 ns (estimate) | 162 |
| Choose text forms, link, measure and pack 12 columns | About 150 instructions, 15 ns (estimate) | 83 |
| Checksum, write and sync 31 bytes | 10 ns (estimate) | 52 |
| Total | 110 ns | 468 |

The fastest checkpoint of any run took 266 ns. Apart from the misses, the profile is flat.

## Options

Peak traffic, 10 million events, three alternating runs each.

| Option | At rest | Memory, MiB | ns | Verdict |
|---|---:|---:|---|---|
| **Dictionary of keys and repeated strings, with links** | 41.8 | 136 | 444, 390, 457 | Chosen |
| No dictionary and no links | 52.2 | 0 | 267, 282, 310 | Misses 45. A hashed card alone is 16 bytes |
| Merchants inline, as 50-bit numbers | 43.8 | 78 | 378, 387, 434 | Meets 45, but its rows are 3.6 bytes longer for ever, so it misses 38. It is `MAX_SHORT_DIGIT_COUNT = 19`, with no change of format |
| No links between a key's events | 39.6 | 136 | 453, 463, 452 | Listing would need a second index entry per event |
| Lookups one at a time, without prefetching | 41.8 | 136 | 684, 747, 757 | |

These were compared in concurrent runs, whose baseline was 520 to 650 ns. None was kept.

| Attempt | Result |
|---|---|
| A second parser for plain events, with a local position and one word per integer | 7% faster, in four of four runs. It repeated the record format in 130 lines |
| With it, entries that never straddle a cache line, and no sketch for a field that is known to repeat | 3% faster, in three of four runs, for 10 MiB more |
| Batches of 32 or 1,024 lookups instead of 128 | Within 4% |
| 512 buffered rows instead of 2,048 | Within 4%. It allocates 5 heap bytes per event instead of 14, and writes 0.2 bytes more |
| Trying the prefetched entry before probing again (alternating runs) | No difference |

## Memory for dictionaries

The figures above have 192 MiB per partition, which no default node of up to 32 GiB granted. `DictionaryBoundBenchmark` gives the bytes at rest after 30 million events
in a partition, one run each. It counts an index entry as the 8.4 bytes that the real index takes, which adds 1.2 to the figures above.

| Default node | Partitions | An eighth of the budget, up to 192 MiB; strings may take half | Now |
|---|---:|---|---|
| 16 GiB | 6 / 12 / 18 | 48.0 / 47.1 / 46.6 | 43.5 / 43.3 / 41.8 |
| 32 GiB | 6 / 12 / 18 | 45.5 / 43.2 / 44.2 | 42.5 / 40.7 / 39.8 |

A dictionary that fills is written again for every segment, so what matters is whether all keys fit. The options below have 18 partitions. They were measured while the benchmark gave every
key one fingerprint, which ended groups early and **added about 1.5 bytes** to each; a comparison with `SegmentBenchmark` exposed that.

| Option | At 92 MiB, which is twice the earlier bound | At 192 MiB |
|---|---:|---:|
| Strings may take half | 46.3 | 41.3 |
| A quarter | 46.0 | |
| An eighth | 44.0 | 42.5 |
| **A sixteenth, or what exceeds 128 MiB** | 43.5 | 41.3 |
| Half, and a full dictionary is never replaced | 44.5 | |

The last one was rejected because its keys would go stale, and new keys would have no links. The 128 MiB suit about 3.5 million keys per partition; a share that follows the previous dictionary's
keys would suit any number, and was not built.

The first change gave dictionaries a quarter of the budget. By calculation, that left a node of 16 GiB no filters beside a full window at 250,000/s, which costs 8 reads per event. So the default budget rose
from half to five eighths of the memory that the heap leaves, and dictionaries get a fifth of it. Filters then have about 1.3 GiB on that node, against 0.7 before. No node ran with these limits.

## Decisions

- **The incomplete block is in the manifest.** Padding each checkpoint to a page would cost 4 KiB per file for a few records. Filling the page later would
  rewrite bytes that a snapshot links. A block therefore holds several groups, and 300 checkpoints of one event each take under 1.25 times their records' size.
  The price is that addresses rise per segment and not per partition, so the index keeps a table of segments per run.
- **Feed records share their outcome's row,** and 16 of them share an index entry. A pointer would have repeated the id and the card, and needed an entry of its own:
  about 25 bytes per guarded append, by calculation. They take 0.6 in the index and almost nothing in the row.
- **A dictionary spans segments.** One per segment would have had the simplest lifetime, but would store the active cards again every 256 MiB, and put
  every old refund on the 3.7-read path. A dictionary ends when it is full or loses a segment, which bounds both its memory and its expired keys.
- **A full dictionary stores new keys inline.** The first version retired it at once, so that every key had links. That sealed a segment each time: with a small
  share of memory per partition, every checkpoint would have made new files. It also took 52.8 bytes instead of 51.6 for cards that never repeat.
- **Newest blocks are a snapshot plus a replay.** Saving each change would write an ordinal and a block number per event. The snapshots
  are about 1 of the 31.1 bytes written.
- **Landmarks in the manifest** cut a lookup without a resident dictionary from 6.7 reads to 3.7. Interpolating over the whole file missed,
  because the mix of long cards and short merchants changes as a dictionary fills.
- **A sketch decides whether a field repeats.** The dictionary's own hit rate cannot, because it is zero until values are admitted.

Not tried: exceptions for outliers in a column (an estimated 0.5 bytes), one table with the texts in its slots (one miss per lookup instead of 2.4, for more memory),
and encoding on one replica for all three.
