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

## The design

The generator emits only calls, assignments and branches. All arithmetic stays in `RowFormat` and a few static methods, which the general path uses too, and the JIT compiler folds the constants into them.

| Question | Choice | Rejected |
|---|---|---|
| Unit | One method per section, never inlined | One method per key: the compiler stops inlining after 8,000 bytes, and the remaining steps become calls |
| Sharing | One class per plan and process | One per replica, which the compiler would compile 12 to 48 times |
| Rare cases | The general path of the section | Generating them: more code to compile, and the same logic twice |
| Technique | The JDK's `java.lang.classfile` | Method handles, not built: they need a generated class as their constant root anyway, and are slow until compiled |

The cost is that this code is cold at each start and after a schema change, since the warm-up has another schema. The replay of window inputs at a start compiles the updates, but not the reads.

## Wrong guesses

- I estimated the interpreter at 130 instructions per section, and the compiler produced 200 to 340. Escape analysis also failed wherever one search was not inlined. It gained nothing.
- Entries of 125 charges instead of 20, and the parallel collector instead of ZGC, changed nothing beyond the noise, in one unpaired run each.
