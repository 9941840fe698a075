# One record per key

**Problem.** With 60 aggregates on five keys, every column had its own hash table and tree. A card took 43 KB for 90 days, an event touched about 70 tables on each
replica, and a start replayed every entry at 35 CPU s per GiB. [The window store](../../docs/internals/window-store.md) describes the result.

## Method

`WindowStoreBenchmark` measures one partition of one replica, in entries of 20 charges. After `bin/test processor`, in `processor`:

```sh
java -XX:+UseZGC -Xmx6g --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp target/classes:target/test-classes:$(cat target/test-class-path.txt) \
    com.nivaro.velocity.processor.WindowStoreBenchmark ../examples/scorer.yaml 16000 90 /tmp/history.bin
```

All times are thread CPU times on a shared machine with a load of 40 to 120 on 32 virtual CPUs, where a miss of the second-level cache took 130 to 190 ns. Single rounds vary by 20%.
Compare them with each other, not with a cluster's. They cover all of apply, with the guard, the record and the outbox.

## Result

"Tables" is `109addd7`, which lacks `stddev` and feature sets, so the first rows omit those.

| | Tables | Records |
|---|---:|---:|
| `scorer.yaml`, 8,000 cards: bytes per card after a start | 37,900 | 4,200 to 4,900 |
| µs per charge at peak, with its deltas and the sweep | 37 to 40 | 11 to 13 |
| Digest command with three batches, median; maximum ms | 8.7; 13.1 | 1.0; 1.3 |
| Start after 90 days, CPU ms per card | 2.0 | 0.14; 0.02 after a complete pass |
| `fraud-rules.yaml`, 200,000 cards: bytes per card after two days | 288 | 135 to 168 |
| µs per charge; bytes of window files | 4.3 to 5.0; 100 | 3.7 to 4.3; 100 |
| Digest command, median; maximum ms | 8.6; 13.4 | 0.6; 1.0 |
| `payments.yaml`, both at once on one CPU, µs in the last round of three runs | 1.20, 1.00, 1.26 | 1.24, 1.01, 1.27 |

The whole `scorer.yaml` takes 4,300 bytes per card at 16,000 and at 20,000 cards. The process that has applied the 90 days holds 5,700 to 5,900, with its buffers and
the free space of 2 MiB pages, which is large at this size. Two random schemas of 60 aggregates took 12 to 16 µs beside its 12 to 15.

A start loads a complete pass at 3.0 to 3.2 CPU s per GiB once the code is compiled. After load at peak it takes 15 to 30, because it replays inputs.

## Decisions

**Records hold exactly the entries of the tables.** The alternative was a new layout that a command activates, with a conversion and a second digest. Since a section can write and
restore the entries of each column, one mechanism serves the digests of 0.3.0, its window files, and the move of a large key to its tables. Only the format of snapshots and a
shorter probe wait for the feature level.

**Cells have one width per record, and sums are cumulative.** Variable-length cells would save a few bytes, but a read would decode 90 rows and an update would move them.

**A retry gets stored values, not undone events.** An undo record needs the operands, the replaced values of every `last` and distinct count, and three links: an estimated 45 to 60 bytes. It would
also need expiry delayed by 5 minutes, a second path for trees and running totals, corrections and backfills, and its own persistence. The values themselves take about 100 bytes and are exact by construction.
The price is that every replica evaluates them, which is 21% of apply. Undo was not built.

**Large sets of distinct values are hashed.** The two trees of a merchant's `cards_1h` took 4.1 µs per charge, 23% of apply. A set that keeps a superset of the latest `cap + 1` values, and sheds the
rest when it is full, takes 0.6 µs. The deltas of a charge fell from 5.8 to 2.4 µs.

**Exact windows join the record on primary and local keys.** Their five tables, with keys too long to be inline, had been 12% of the samples. The gain in total time was within the noise.
It removes the replay of an hour of inputs from a start. A card with more than 1,024 charges in an hour then has a tree per column, which is O(log n) and takes about ten times the memory of running totals, by calculation.
A card at 500 charges per second cost 11 to 16 µs per charge, as any other did. The entry in which its rows moved to the trees took up to 3.4 ms.

**A start skips what a later snapshot overrides**, per key name. On average it then replays about 0.8 passes of inputs instead of 1.5, by calculation.

## What stands in the way

- **Apply costs four times the roofline's 3 µs on this machine.** The profile is flat: adding to records 26%, values for retries 21%, the guard 11% with prefetching, operands and filters 7%, and no method above 5%.
  [Generated code](generated-code.md) has since been built. Undo in place of stored values has not.
- **A start at 3 CPU s per GiB at peak contradicts the bytes written.** It takes the load, plus half the CPU time of an event divided by the snapshot bytes per event. With 3 µs that needs about 800 bytes per event,
  where a pass writes 120. Below about 2,000 charges per second and partition, a pass follows time instead, and the replay shrinks up to 32-fold.
- **`fraud-rules.yaml` writes almost as much as before.** On three nodes at 25,000/s its window files took 96 bytes per event in two runs, against 102 on 0.3.0. Each key's input repeats
  its key and operands, and a pass adds half of that. Smaller records make a pass shorter, not cheaper per event. A pass at a quarter of the inputs would save about 18 bytes and double the replay.

## Wrong guesses

- The first sweep visited 0.25 records per millisecond of log time, which is negligible in real time. A preload compresses 90 days into minutes, and spent two thirds of its time there.
  The pace now follows the share of the visited bytes that the sweep frees.
- Staging operands once per cell, sharing the clocks' event times and caching cutoffs removed about 5% of the samples, but no gain in total time showed above the noise.
- A profile without `-XX:+DebugNonSafepoints` charged the misses of inlined code to harmless methods.
