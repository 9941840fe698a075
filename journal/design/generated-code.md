# Generated code for window records

## Problem

The scorer saturated at 226,000/s, and its shards took 63 µs per call. A profile of three nodes put 70% of that in apply, with no method above 5%.
`WindowStoreBenchmark` ([method](window-records.md#method)) showed the same flat profile, of which cache misses were a fifth.

The machine has no hardware counters, so we single-stepped the benchmark's thread with `ptrace`, and counted instructions by compiled method. After the first change below,
a charge still took about 49,000 without its deltas. Each reference load costs three instructions with ZGC, and is repeated after every call. A loop over two or three cells costs as much as its body.

## Steps

`examples/scorer.yaml`, 40,000 cards with 90 days, entries of 20 charges, µs of thread CPU time per charge with its deltas and the sweep. The builds of a row ran at the same
time on one CPU of a busy machine, so compare only within a row. The figures are those of the second to fourth round.

| Change | Before | After |
|---|---|---|
| Keys are encoded, hashed and looked up once. The guard reads the totals of the features. Operands are not staged, and simple filters skip the evaluator | 11.8, 12.7, 11.3 | 9.7, 9.8, 10.4 |
| An interpreter that keeps a section's header in registers, with short paths for sums of fields and for conditions | 9.7, 9.8, 10.4 | 9.6, 10.0, 10.6 |
| Generated code in place of that interpreter, and a prefetch of whole key prefixes | 8.4, 10.3, 12.0 | 7.6, 8.8, 11.1 |

The interpreter is commit `b91e2b6b`. Two later changes were not timed by themselves:

- One input for an event's primary and local keys took the window files from 510 to 380 bytes per charge. The snapshot keeps its pace, because a start replays each key as before.
- Additions to a large set of distinct values wait until 32 are due or the set is read. The miss of their slot had been 2.7% of the samples.

## The design

The generator emits only calls, assignments and branches. All arithmetic stays in `RowFormat` and a few static methods, which the general path uses too, and the JIT compiler folds the constants into them.

| Question | Choice | Rejected |
|---|---|---|
| Unit | One method per section, never inlined | One method per key: the compiler stops inlining after 8,000 bytes, and the remaining steps become calls |
| Sharing | One class per plan and process | One per replica, which the compiler would compile 12 to 48 times |
| Rare cases | The general path of the section | Generating them: more code to compile, and the same logic twice |
| Technique | The JDK's `java.lang.classfile` | Method handles, not built: they need a generated class as their constant root anyway, and are slow until compiled |

The cost is that this code is cold at each start and after a schema change, since the warm-up has another schema. The replay of window inputs at a start compiles the updates, but not the reads.

## Other schemas

Random schemas on the same five keys, 8,000 cards with 60 days, µs per charge in three rounds. They ran side by side on a busy machine, but their rounds did not coincide.

| Schema | µs |
|---|---|
| `scorer.yaml` | 7.8, 7.5, 9.1 |
| 60 random aggregates | 12.4, 9.2, 10.2 |
| 60 other random aggregates | 8.7, 8.3, 8.9 |
| 200 random aggregates | 15.6, 15.9, 15.6 |

## Memory

After 90 days, the records of a card used 4,050 bytes, but the process held 5,740 at 40,000 cards and 5,470 at 100,000. Records that grow leave gaps in the slabs of their earlier size classes.
The sweep moves only blocks of the highest slabs, which cannot fill the gaps of another class. A snapshot visits every record anyway, and now moves those of sparse slabs: 4,845 bytes at 40,000 cards, in one run.

The pairs of card and merchant take 2,760 of the 4,050 bytes, about 92 each, with their keys, section headers and index slots. 3 KB would need them inside the card's record, which was not built.
Both figures leave out the values for retries, which take about 100 bytes per call for 5 minutes.

## On three nodes

One run each on a quiet machine of 32 virtual CPUs, with 7 per node, 250,000/s and the profiler running. Neither has a run of the earlier code beside it.

| Run | Result | CPU µs on all nodes |
|---|---|---|
| The scorer: 500,000 cards, 6 unpinned shards, tmpfs, 25 s | 249,500/s answered, with no violation. The limit was missed: p50 42 ms, and 18,894 errors | 78.5: shards 60.2, checkpoints 10.0, `periodic` 3.9 |
| `fraud-rules.yaml` from empty state, on disk, 40 s | The limit held, with a p99.9 of 17.3 ms, 301 bytes written and 8.0 GiB resident | 38.6: shards 30.3, checkpoints 3.5, the log writer 2.2 |

**The gain of the single partition has barely shown here.** Apply took 16 µs per replica, 79% of the shards, where the benchmark has about 9. The shares of the methods are nearly the same, and SHA-256
takes 1.8 times as long too. We suspect that the nodes fill both hardware threads of every core. That was not verified, and does not explain why the earlier code's shards took only 63 µs, on another instance of that machine.

## What stands in the way

[A later entry](scorer-apply.md) continues from here.

Shares of the scorer's shards in that run:

| Part | Share |
|---|---:|
| Adding to the records of five keys, with their lookups. SHA-256 for distinct values is 4% | 24% |
| Reading the records, with their lookups, and encoding the values for retries | 15% |
| Prefetching | 9% |
| Operands and filters | 4.5% |
| The guard's conditions | 3% |
| The rest of apply: decoding, the event's record, inputs, deltas and exact windows | 24% |
| Outside apply | 21% |

No method exceeds 4%. Followers that do not evaluate features would save about 7%, or 4 µs, less the cost of an undo record, so that was not built: the lookups and the guard's reads remain.
55 µs needs about 6 µs per replica for apply on this machine. That seems to need fewer sections per key and fewer keys per event, such as local keys inside their primary key's record, and not more tuning.

## Wrong guesses

- I estimated the interpreter at 130 instructions per section, and the compiler produced 200 to 340. Escape analysis also failed wherever one search was not inlined. It gained nothing.
- Entries of 125 charges instead of 20, and the parallel collector instead of ZGC, changed nothing beyond the noise, in one unpaired run each.
