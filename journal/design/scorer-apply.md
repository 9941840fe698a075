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
