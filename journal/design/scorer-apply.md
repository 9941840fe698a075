# The rest of the scorer's apply

## Problem

After [generated code](generated-code.md) for the records, a call cost 71 µs at 200,000/s against a target of 55, and apply was 43 of them.
A profile of three nodes showed that the generated sections were under a third of a guarded append. Another third was general code around them, which interprets the schema for each key:
filters, operands, local keys, the guard's members and the encoding of values. Calling three of those steps twice showed that the second call cost 37 to 58% of the first.
So they are bound by their instructions more than by cold caches, and running each step for a whole entry before the next could not have gained much. That was not built.

## Method

Two processes that share CPUs differed by up to 5% for equal code, because their rounds drift apart while the machine's speed changes by 50% within seconds.
So one process loaded `WindowStoreBenchmark` once per build, each with its own class loader, and alternated them on one thread every 4,000 charges. Equal builds then agreed within 2%.
The figures are ns of thread CPU time per charge on one replica, with its deltas and the sweep: `examples/scorer.yaml`, 20,000 cards with 90 days, rounds two to four of 200,000 charges, on a busy machine.

## Changes

| Change, each on top of the previous | Rounds | Gain |
|---|---|---:|
| `873652da` | 10,969; 9,982; 11,256 | |
| Distinct counts keep a UUID as it is, and so every sensitive value | 10,715; 9,566; 10,753 | 3.6% |
| `OperandCompiler` generates filters, operands and their encoding. Texts stay in the entry. Generated classes have a superclass instead of an interface | 9,908; 9,038; 10,321 | 5.7% |
| `ValueCompiler` generates the encoding of the values for retries | 9,624; 8,997; 9,978 | 2.3% |
| The prefetch keeps its local keys for apply. A guard reads a field or a flag with one call | 9,468; 8,993; 9,737 | 1.4% |
| In another run: no virtual call in a record's lookup, a bit set of sparse slabs, and no scan for mutable fields | 9,782; 8,215; 12,413, against 9,987; 8,460; 12,680 | 2.3% |

That is 14% in all. The last two rows are within the method's noise, and `ValueCompiler` gained nothing in a second run.
In the same harness `fraud-rules.yaml` gained 2.7%. `payments.yaml` took 964 and 975 ns, against 973 and 995 before.

**UUIDs.** A distinct value has two words. A UUID needs all 128 bits, so it took a SHA-256, 3.5 times per charge and replica. The highest byte now separates short texts, hashes and UUIDs.
A hash keeps 124 bits instead of 127, and 17 of 256 UUIDs still take one. Letting UUIDs share the hashes' values would have let a caller make two values count as one.
It changes stored words, so only streams that began with a local key have it: they are the only ones whose schema proves feature level 3.

## Other schemas

Three new schemas had 60 aggregates each, with random keys, functions, windows and filters. They alternated with the scorer in one process, on 6,000 cards with 60 days. The target is 1.5 times.

| Schema | Rounds, ns | Ratio |
|---|---|---:|
| `scorer.yaml` | 9,047; 9,278; 8,129 | |
| First | 11,189; 11,492; 10,526 | 1.26 |
| Second | 12,274; 12,709; 11,930 | 1.40 |
| Third | 10,887; 11,380; 10,310 | 1.23 |

## What failed

| Attempt | Result |
|---|---|
| No loop unrolling, range check elimination or counted-loop safepoints; larger inlining limits | 4% and 6% slower, in concurrent processes |
| The parallel collector | 7% faster, which bounds what ZGC's barriers cost. Its pauses break the limit |
| Prefetching the first 1,280 and the last 192 bytes of a record instead of 2,560 | 1.6% faster, which is noise, and larger records would miss more |
| Prefetching every other cache line; queueing the lines of large records too | 2.7% and 0.8% slower |
| Two more fields in the key of each step, reset for every event | `payments.yaml` was 1% slower in both pairs. The reset was needless, and is gone |

Wrong guess: the generated encoder has about half the instructions of the loop, and I expected twice the gain that it showed.

## On three nodes

A quiet machine of 32 virtual CPUs, three nodes of 7 CPUs with pinned shards, 300,000 cards with 90 days, tmpfs, and 20 s per rate. No verified answer was wrong.
Each row is one run, and the earlier figures are from another instance of that machine, so the rows show the state and not a gain. The runs with five shards had the first four changes, and the last had all five.

| Rate/s | Shards | p50; p99.9 ms | CPU µs: all; shards; checkpoints | At `cbc771b7` |
|---:|---:|---|---|---|
| 160,000 | 5 | 6.0; 12.1. **The limit held** | 76.3; 62.6; 7.5 | 7.3; 51 ms at 86 µs |
| 200,000 | 5 | 7.2; 17.1, and one zone missed the limit | 71.0; 55.7; 8.8 | 7.1; 34 ms at 71 µs |
| 250,000 | 5 | 15.5; 42.9, with 24% late and 1.5% of the secondary keys missing | 60.5; 48.1; 8.0 | |
| 250,000 | 6 | 17.8; 210, with 13% missing | 66.2; 52.1; 8.5 | |

At 200,000/s the CPU time has not changed, although one partition's has. The shards use 10.0, 11.1 and 12.0 CPUs at the three rates, so much of their time is still the cost of iterations, and saved time goes into more of them.

## What bounds each missed target

The roofline is [about 41 µs](feature-sets.md#roofline): 27 for a guarded append, and 3 per replica for the windows. Apply alone takes about 9 per replica here.

| Target | State | What stands in the way |
|---|---|---|
| 55 µs per call | 60.5 at 250,000/s | A quarter of apply is cache misses in loops that only load, since Java cannot prefetch asynchronously. Otherwise no line exceeds about 1%. Followers' values for retries are about 8% of apply, and need an undo record to go. Checkpoints take 8 µs, two thirds of it for the history |
| 250,000/s within 20 ms | 160,000/s for 20 s | **Not traced.** Every second is equally late, so it is a queue and no stall. Five shards average 80% of their CPUs. Six had 59 to 85% each and were worse, with a single CPU for checkpoints, the log and the collector. The hot merchant is not the cause: on a local cluster the shards' samples differed by under 8% |
| The same with 2 million cards, on disk, for 10 minutes | Not run | A replica writes about 710 bytes per call, which is 530 MB/s for three on one disk |
| `fraud-rules.yaml` at 32 µs | 34.7 in one run of 10 s from empty state, before these changes | Apply is 45% of its shards, and a fifth of that is prefetching. These changes gain 3% of apply. Its UUIDs still take a hash, since nothing marks its stream as level 3 |
| `fraud-rules.yaml` at 260 bytes | Over 300, unchanged | Window files take about 90: three keys repeat their key and operands, and a pass adds half. Halving the pass would save 15 bytes and double the replay of a start |

The next measurement should split the latency at 250,000/s into the commit, the wait for a final reply of a secondary key, and the client. A label above 18 ms makes the replica read the key again up to 9 ms later, so
a small rise of the staleness adds both work and latency. That could explain a median near the timeout of 15 ms, but not the tail.
