# One call for an append and the features of all its keys

## Problem

A scorer needs the values of five keys as they were before its event, in the time of one append. The card, the account and the pair of card and merchant live in the event's partition. The merchant and the device live in
other partitions, and receive the event later, as a delta. No value may include the event itself, also after a retry or a failover.

## Secondary keys: two designs, both built

| | A. Gather beside the commit (chosen) | B. Take the values just before the delta |
|---|---|---|
| How | The receiving shard queries the key's replica in its zone when the request arrives | The query waits at that replica, which answers just before it applies the event's delta |
| Why the event is excluded | The reply names the last applied offset of the event's partition | By construction |
| Critical path | One commit | Two commits, in sequence |
| p50 | 6.7, 4.4, 4.6 ms | 10.9, 9.5, 8.9 ms |
| p99 | 54.5, 20.1, 11.7 ms | 44.6, 20.6, 16.6 ms |
| Keys missing at the timeout of 15 ms | 0.6%, 0%, 0% | 6.2%, 3.9%, 2.1% |
| Staleness, p99.9 | 133, 32, 21 ms | 22, 20, 21 ms |

Three runs of each, not alternated: zone lab with 2 ms between zones, 1,000 calls/s, 5,000 cards, C1 only, on a busy machine, with no violation. The tails are mostly the machine's. The medians differ by the second commit.
CPU time was equal, but polling dominates it at that rate, so the runs say nothing about the cost per call.

B gives fresher values: it includes every earlier event of the same partition. It doubles the median, though, and a scorer cannot use a missing key. Its code is commit 2fd6e1cd, which the next commit reverts.

## Other choices

| Question | Choice | Rejected, without building it |
|---|---|---|
| Primary and local keys | Every replica evaluates them before it adds the event, and keeps them for retries | Only the owner: after a failover, a retry could not get the first answer's values |
| The answer | The engine's bytes, which the client decodes on use and the HTTP API turns straight into JSON | A map per key, which allocates an object for each of 60 values |
| Where the call waits | In a `FeatureCall` in place of the session, on the receiving shard | In the owner, whose zone may not be the client's |

## Roofline

Three replicas apply five keys at about 3 µs each. With two gathers and the answer, that adds about 14 µs to the 27 µs of a plain guarded append: about 41 µs.

On four shared CPUs of a busy machine, with 100,000 cards of 90 days and 15,000 calls/s, a call cost 175 to 182 µs. That was before the window store prefetched local keys.

| Part | µs per call, all nodes |
|---|---|
| Apply: adding the event 32, evaluating the own keys 30, deltas 15, the guard 10, other 9 | 96 |
| JIT compiler | 29 |
| Checkpoints | 10 |
| Gather and answer | 7 |
| Log | 4 |

With that prefetch, and 50,000 cards, it cost 149 µs: apply 61, the JIT compiler 30. Both runs overloaded the machine and missed the latency limit, so they only rank the costs.
The second showed 2.7 µs of exceptions in `EntryPacker`, whose template does not fit a guard with the state of a local key. Those rows are still not packed.

The gather is not the bottleneck. The lookups and the evaluation of windows on three replicas are.

## The tail

At 100,000/s with six shards on seven CPUs, the median was 12 to 23 ms and 8 to 32% of the secondary keys were missing, while the shards were idle for 40% of the time. A temporary probe recorded every
iteration that ended over 3 ms after the previous one, with its CPU time and its time in the run queue. Three nodes of 7 CPUs, 300,000 cards, idle polling, a profiler, 18 s and one run each (`9a70519e`):

| Shards | Busy | Stalls over 6 ms: total, in the run queue | p50, p99.9 ms | Keys missing | Staleness p50, p99.9 ms |
|---|---|---|---|---|---|
| 6, not pinned; 1.0% steal | 64% | 107 s, 52 s | 18.9, 209 | 22.5% | 49, 347 |
| 4, `pin_threads`; 0.05% steal | 84% | 0.44 s, 0.002 s | 6.3, 31 | 0.007% | 13, 30 |

In stalls of every length, the time in the run queue about equalled the CPU time: two shards shared one CPU while others were free. The benchmark turns `pin_threads` on only with two spare CPUs, so six shards
had silently run without it. Idle polling probably makes this worse, because the kernel sees no idle CPU. Keys were missing only because the shard of their replica was waiting. Safepoints took under 8 ms, and under 1 ms with
pinned threads. `pin_threads` now accepts one spare CPU, but that configuration has not been measured, and the background work of 250,000/s needs more than one.

In the pinned run, four fifths of the stalls fell into one second, in apply. A run of 5 minutes on shared CPUs found no periodic work in the long iterations, but a deoptimization in the window store about every 20 s,
each at a branch's first use. That is the likely cause of such seconds; it is not shown.

The `periodic` threads take the page faults of the memory reserve, which grows with the values for retries during the first 5 minutes. They cost 2.8 to 4.5 µs per call in a new virtual machine, and 0.4 to 0.8 µs
once the host had backed its memory.

## Staleness

A label is the age of the last confirmed round. A round takes a round trip and about four ticks, and the deltas that it announces take another commit: 13 ms at the median, and 17 ms with shards at 80%. The target is 20 ms at p99.9.

| Change | Gain |
|---|---|
| A round every 2 ms instead of 4 | 1 ms at the median, by calculation |
| A reply with 19 to 30 ms is preliminary, and the replica reads the key again within 9 ms. The label counts from the query's arrival, so waiting lowers it | In the simulator, rounds of over 20 ms give labels of at most 20 ms. It costs a second read, about 1 µs per call in an overloaded run |
| No scan of the fingerprints once the proof itself is 30 ms old | The scans took 2.8 µs per call in an overload, and so deepened it |
| Count from the call's arrival at the receiving shard | Withdrawn. It would save a tick, but compares the clocks of two shards, which the simulator offsets: 10 of 292 seeds had a wrong label |

The target is still missed. A pinned run at 33,000/s had 11 ms at the median and 61 ms at p99.9, with its ramp-up. A label waits for the slowest shard of the whole cluster, so it cannot have a shorter tail than the calls.

## What stands in the way

With the generated code of the window store (`e29d3476`), five pinned shards served 200,000/s at 69.8 µs, of which the shards took 60.2 and checkpoints 5.2. The median was 8 to 9 ms and p99.9 25 to 55 ms for 8 s. Then the disk throttled, and the median rose to 24 ms.

- **The disk.** A replica writes about 710 bytes per call: window inputs 245, values for retries 96, the snapshot pass 75 to 170, and by estimate the log 170 and the segments 75. That is 530 MB/s on one machine at 250,000/s.
- **Apply** is two thirds of the shards' time. The rest of a call is spread thinly: admission and lookups 4 µs, the secondary reads 3.3, of which 1.4 are cache misses, the answer 2.2 and the query 0.8.

| Tried | Result |
|---|---|
| LZ4 on the window files | 245 to 145 bytes of inputs, but 2 µs; 6 to 13% on the other chunks. Zstandard gives 118 bytes for 16 µs. Neither brings the disk below its limit, so neither is used |
| No row template after one has thrown | Removes 1 to 2 µs of exceptions, by the profile |
| No packing of window inputs that do not shrink | They had shrunk by 0.1%, for 1.0 µs |
| One prefetch for all queries of a poll | A message often had one query. No gain was measurable by itself |
| Combining the deltas of a key | Not built. At 250,000/s an entry has about 15 deltas, so only the hot merchant repeats, and its record is in the cache |

## Over HTTP

`benchmarks/http-scorer` compares both interfaces at one rate. The target is 1.6 times the CPU.

| Run | Java client, µs | HTTP, µs | Of that, the gateway | Ratio |
|---|---:|---:|---:|---:|
| 9,000/s on four shared CPUs, after 70 s | 265 | 347 | 107 | 1.31 |
| 33,000/s on three nodes of 7 CPUs, after 15 s | 239 | 373 | 69 | 1.56 |

In the second run the JIT compiler still took 86 µs of the 373, because a node's warm-up sends no HTTP. Without the compiler the ratio is 1.2. Both rates are low, where the fixed cost of iterations flatters the ratio:
a gateway of 50 µs beside the 70 µs of a call at 200,000/s would be 1.7. Of the gateway's 60 µs in the profile, sockets took 30, writing JSON 12, parsing 5, and reading the socket's age 1.5.
Encoded names of aggregates are now reused, which took a document of 130 members from 4.2 to 2.7 µs in a microbenchmark, together with a faster writer of doubles that is not used. A writer without Jackson took 2.0 µs, and was not worth a second encoder.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A replica without proof can pass a query to another | A replica that is cut off reaches nobody | It returns the query, and the origin asks the next zone |
| After an idle period, the query can wait for the first round | The event's own delta often arrives first, and the key is missing | A preliminary reply, and rounds for a minute after the last query |
| The own keys can be read when the wait ends | The replica may have moved to another node by then | They are read when the append is answered |
| An unknown set can be refused on arrival | The retry of a stored event was refused after its set had been dropped | The owner refuses it, after the check for a duplicate |
| The tail comes from the collector, checkpoints or snapshots | It was the kernel's placement of the shards | `pin_threads` with one spare CPU |
