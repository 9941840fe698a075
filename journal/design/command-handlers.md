# One definition per log command

## The problem

`EntryApplier` dispatched on 37 command types in five places, and a backup classified a new type by a `default` branch. The appliers of appends and decisions passed a flag for release 0.1.0 through every method.
Each new feature adds commands, and would have edited the same methods.

## The design

- `CommandType` declares a command's code, whether it takes an offset, and the backup step after which it is omitted. The constructor has no defaults.
- One exhaustive switch in `CommandHandlers` assigns each type a `CommandHandler`, so a type without one does not compile. `APPEND` and `GUARDED_APPEND` stay inline.
- `processor.legacy` decodes the commands of 0.1.0. Its decisions run in a subclass of `DecisionApplier` that overrides the four steps that differ.

| Option | Result |
|---|---|
| Apply every rare command at once, after the pending group | Rejected before it was built. Refunds and duplicates would cut the groups that overlap cache misses. It would also change the digest, as described below |
| Convert a delivery of 0.1.0 into the current command | Rejected. The current decoder refuses runs that the old one accepted, so the handler passes its own decoder instead |
| A frozen copy of the decision applier for 0.1.0 | Rejected: about 200 duplicated lines. It becomes the better choice if the live applier is rewritten |
| Handlers with two passes | Chosen |

The first guess was that the boundaries of groups affect only speed. They do not: the recorded window inputs are flushed at 32 KiB, each flush repeats the base time, and the digest covers those bytes. Nodes of two releases must therefore
end their groups at the same steps, and a handler's first pass is part of its command's format.

## Evidence

`CommandBytesTest` was recorded with the processor of 0.3.0 before the change. It has all 37 commands, their answers, the digest after each entry, the records, and a backup's replay after each step. It passes unchanged.

`ApplyBenchmark owner 6000000 48` ran alternately on four CPUs of a machine with a load average of 36 to 65. The new version also has its window inputs [off the heap](../bugs/memory/heap-behind-a-failing-checkpoint.md).

| | Apply, ns per event | Median | Heap bytes per event |
|---|---|---:|---:|
| Before | 772, 895, 806, 1,037, 980, 999, 891, 1,014, 968 | 968 | 15.0 |
| After | 975, 1,006, 901, 1,058, 894, 950, 861, 965, 876 | 950 | 1.3 |

The first three pairs looked 12 to 26% slower, but so did the phases whose code had not changed. The other six ran in the opposite order. The difference is within the noise.
