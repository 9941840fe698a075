# The cost of an event at 1,000,000/s

The aim was 1,000,000 authorizations/s within 20 ms, for 9 µs of CPU on three nodes, 135 B written per replica, and 3.5 µs in the generator. **No run of that time met any of the four**; [a later entry](plain-appends.md) continues this one.
Both runs below had a 32-vCPU machine to themselves, with 7 CPUs per node and one disk. They did not alternate, so their difference in CPU time says more about the host than about the code.

| | Before; retention of 300 s | After the first four changes; 150 s, up to 25% steal time |
|---|---|---|
| CPU µs | 13.8: shards 9.6, checkpoints 2.3, lookups 0.8 | 15.0: shards 10.2, checkpoints 2.9, merges 0.8, lookups 0.4 |
| Bytes | 143, of which the log has 76 | 144: log 65, segments 31, index 25, windows 17, dictionaries 6 |
| The limit | Missed | Missed, [by the disk](expiry-stall.md#what-remains) |

The shorter retention rewrites the index more often. With 300 s and packed window files, the sum would be about 132 B by calculation.
A run of the final code on tmpfs was cut off by its script's timeout before it reported.
On a loaded machine, at 100,000/s with a window of 30 s and a retention of 60 s, that code wrote 136.6 B after the first expiry, with no violation.

## Each change

| Change | Its own gain |
|---|---|
| [Later rewrites of index runs, and the expiring dictionary in memory](expiry-stall.md) | 0.3 to 0.4 µs and 6 B in a trial of the first; lookups 0.8 to 0.4 µs between the runs above |
| One hash for the latch and the recent records, one probe per latch, and digits checked by the word | Below the noise of a whole run |
| [Packed log entries](packed-entries.md) | 11 B, for 0.2 µs more |
| [Reuse of files](expiry-stall.md) | Nine tenths of the discards |
| [Segment encoding](segment-encoding.md) | 651 to 502 ns per replica in its benchmark |
| [Packed window files](packed-entries.md) | 3 to 4 B: window files went from 53% to 40 to 43% of the segments' size in two short runs |
| The client prefetches the requests of a batch of responses | Its thread 2,384 to 2,256 ns, and 1,780 to 1,715 ns, against a stub cluster |

| Rejected | Reason |
|---|---|
| No dictionary for cards | 0.4 µs, but a key's events could no longer be listed |
| No dictionaries at all | Half of the encoding, for 12 B more |
| In the client: text encoding by the word, and compact object headers; in the generator: coarser histograms | No gain |

Against the stub, on one CPU, the generator and its client take 3.3 to 3.5 µs. Against a cluster at 1,000,000/s they took 5.1 µs before the last change, and sent late.
They allocate 2,100 B per authorization, and their profile is flat. The next step there is a batch call without a future per request.

## What bounds the CPU time

| Stage, on three nodes | ns | Stage | ns |
|---|---:|---|---:|
| Sockets and polling | 1,850 | Ingress | 520 |
| Windows | 1,660 | Replication and log entries | 730 |
| Apply | 1,050 | Reads, answers and refunds | 910 |
| Expiry | 950 | Checkpoints: rows, dictionaries, index | 1,400, 1,020, 620 |
| Deduplication | 880 | Merges | 1,200 |
| Deltas | 870 | Lookups and the log writer | 800 |
| Recent records | 560 | | |

No stage has an eighth. The floor is a prototype without history, reads or schemas at 2.9 µs, and one random access to memory costs 90 to 140 ns even in batches.
An event makes an estimated ten of those on each replica: two keys and their expiry, its recent record, the filters, and two dictionary entries.
`EntryApplier.applyEntry` shows no cause for dearer shards since `1a408f6f`.

## A redesign: one replica builds the history

`SharedHistoryBenchmark`, at commit `e55c9bd8`, builds the segments and the index of 8 million events, sends each file's new bytes over TCP, and compares lookups in both stores.

| Thread CPU ns per event, three runs | |
|---|---|
| Builder: append, and merge | 601 to 638, and 641 to 681 |
| Builder: read and send, per receiver | 49 to 53 |
| Receiver: receive, checksum and write | 50 to 53 |
| Receiver: load the dictionaries | 84 to 91 |

A copy costs a seventh of a build. In the cluster, where checkpoints and merges take 3.1 to 3.7 µs, that would save about 2 µs, and no byte on disk. It was not adopted:

- The files are 62 B per event in the cluster, and 101 B in this young store. They would double the traffic between zones, to save two cores.
- A follower could free its memory only when the builder's checkpoint arrives, so a slow builder would slow all replicas.
- A builder's defect or damaged memory would reach all three copies, and comparing replicas would no longer find it.

Even with it, the shards alone exceed 9 µs.

## Other workloads

One run each at 100,000/s, four at a time, with the data on tmpfs. Three nodes of one shard shared 8 CPUs with their generator, which sent late, so only the CPU times compare.
They exclude the JIT compiler. No run that finished had a violation.

| File of `workloads/` | CPU µs | Of those, shards |
|---|---:|---:|
| `peak` | 27.9 | 17.3 |
| `sequential-ids`, `new-cards`, `late-events`, which ran beside it | 26.8, 28.0, 28.6 | 15.2, 16.8, 17.3 |
| `long-ids`, `hot-merchants`, `short-timeouts`, `refund-races` | 23.9, 24.6, 23.3, 23.5 | 15.8, 16.0, 16.0, 16.3 |
| `batches` | 21.7 | 13.5 |
| `ramps`, at 55,000/s on average | 32.4 | 21.6 |
| `fraud-rules` | 36.3 | 26.1 |
| `guarded-appends` | Cut off during its audit | |

The largest gap is the schema with 13 aggregates. In a profile of `guarded-appends` on a loaded machine, conditions took 8% of the shards, and windows about a quarter.
Its log entries were not packed, which is fixed. It wrote 323 B before and 277 B after, in two overloaded runs of 12 s, most of whose difference is the timing of checkpoints. `uneven-zones` was not timed.

The other interfaces ran once each on a loaded machine, where three nodes of one shard and the sender shared 4 CPUs. All counts were right.

| Interface | Events or reads/s | CPU µs each |
|---|---:|---|
| `import` of 3 million events: CSV, JSON Lines | 112,000, 119,000 | 7.9, 7.0 in the importer, with its start |
| The Kafka connector, likewise | 90,000 | 11.4 in the connector |
| HTTP: single appends, reads, batches of 500 | 25,500, 46,000, 224,000 | 110, 54, 15 on the nodes, of which the gateway has 48, 35, 4 |

The connector's profile is flat: 2.1 µs on its polling thread, 0.8 µs in the client, and most of the rest in the JIT compiler. Nothing was changed there.
