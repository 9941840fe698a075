# Aggregate functions and long windows

## The problem

The [window store](windows.md) has exact counts and sums, and is restored by replaying the inputs of its window. Fraud rules also need
`min`, `max`, `count_distinct`, `first` and `last`, and windows of 30 days or without end. Replaying 30 days of inputs is wrong when a key
has 30 buckets, and a lifetime window would never discard one. The count and spend of the main job must not get slower.

## Where the new functions live

| Option | Result |
|---|---|
| Extend the 64-bit entries of the window store | Not built. Its unsorted buffers merge equal times only after 64 entries, so a lifetime sum would take up to 512 bytes instead of 8, and every change would be on the main job's path. |
| One record per key with all its aggregates | Not built. It saves a hash slot and a cache miss per aggregate, but a key would stay as long as its longest window, and adding an aggregate would rewrite every key. |
| One table per column, each key a B+ tree of 2 or 3 longs per entry | Chosen. One tree with subtree weights serves all functions. |

A key whose only entry fits 8 bytes keeps it in its slot. The price of separate tables is 77 bytes per card and table, 32 of them for
a copy of the 17-byte hashed card number.

- `min` and `max` keep a monotonic sequence. The first version removed dominated entries one by one. That is amortised O(log n), but `min` of a
  timestamp keeps every event, and one outlier would remove millions in a single apply. It now bisects and detaches whole subtrees.
- `count_distinct` keeps the `cap + 1` values with the latest times. A dropped value expires before every kept one, so the count is exact
  whenever it is at most the cap, also after it has been above it. A sketch would never be exact.
- Only counts and sums may read mutable fields. Retracting a maximum would need every value of the window.
- `where` runs in the CEL interpreter on a map of only the fields that it names. It was 12% of apply and allocates about 1.1 KB per event for the
  four filters of the fraud rules, so a compiler for simple conditions was not written. Loading hash slots and blocks ahead was 24%.

## Checkpoints

| Option | Result |
|---|---|
| Buckets as records in RocksDB | Not built. Each changed bucket would be a record for the sort, the key filter and compaction, and a restart would need a range scan and tombstones for expired buckets. |
| A full snapshot now and then | Not built. It needs a pause or copy-on-write, and that checkpoint's cost follows the state. |
| A fuzzy snapshot inside the input log | Chosen. It needed no change to the storage module or the manifest. |

A pass copies the live entries into the log of window inputs, one byte for every two bytes of new inputs. A copied entry overrides what earlier inputs
contributed, so the pass needs no consistent cut and can stop inside a key. When it is complete, the segments from before its start are obsolete.
A pass begins again after a restart, so a node that restarts more often than once per pass keeps its segments until one completes.

A lifetime sum on 200,000 keys, with a checkpoint every 100,000 events:

| Events so far | Last checkpoint, KB | Replayed at a restart, KB | Replay, ms |
|---|---|---|---|
| 1,000,000 | 2,850 | 18,777 | 508 |
| 2,000,000 | 2,450 | 13,116 | 333 |
| 4,000,000 | 2,450 | 13,116 | 236 |
| 8,000,000 | 2,450 | 13,116 | 303 |
| 16,000,000 | 2,450 | 13,116 | 279 |

Exact counts and sums stay in the window store up to 24 h, since their live state is one entry per input anyway. With a filter that is not so, and
the limit is 1 h.

## Measurements

Run `AggregateBenchmark` without arguments, and `ApplyBenchmark owner 4000000 48 [fraud-rules]`, with the command in
[secondary-keys.md](secondary-keys.md). The machine, a 32-vCPU AMD EPYC, was shared, with a load average of 40 to 80, and equal code varied by a
factor of two.

Apply in ns per event with its deltas. Each run before the change ran at the same time as the one after it.

| | Before | After |
|---|---|---|
| `payments.yaml`, owner | 1788, 1694, 1246 | 1604, 1499, 1466 |
| `payments.yaml`, follower | 2560, 1474, 1146 | 2122, 1057, 956 |
| `fraud-rules.yaml`, owner | | 7632, 5738, 6620 |

The main job's log bytes and heap allocation per event are unchanged; its time differs by less than the noise.

One key with an exact 30-day window, rising values, and one event in ten late by up to the whole history. Reads are at random times. Each cell is
append / read in ns, from one run.

| Function | 1,000 events | 1,000,000 | 4,000,000 | Bytes per event at 4,000,000 |
|---|---|---|---|---|
| `sum` | 2014 / 239 | 1002 / 1710 | 933 / 1404 | 27 |
| `min` | 492 / 127 | 870 / 584 | 660 / 750 | 20 |
| `count_distinct` | 928 / 129 | 1395 / 921 | 1900 / 1330 | 57 |
| `first` | 388 / 133 | 502 / 774 | 739 / 2009 | 20 |
| `last` | 1336 / 474 | 845 / 323 | 799 / 389 | 0 |

## Tests

Five defects were injected to check the tests. Discarding segments too early, adding a snapshot's sum instead of replacing it, and removing too
wide a range failed at once; the simulator found the second but not the first, since its passes end within one slice. Two passed: a snapshot that
does not win a tie for `first`, and a correction that is off by one when the difference has 65 bits. The table test now reads a restored table at
more times, and the schema test updates recent events repeatedly, which catches both.
