# The cost of a start

## Problem

A start loaded a complete snapshot of a scorer's records at 3 CPU s per GiB, but took 15 to 31 after a kill. A pass wrote half as many bytes as the inputs, so it
lasted 39 charges per card, whatever the size of the state, and a start replayed 0.8 passes of them. The limit is 3.

All figures are CPU times on a shared machine with a load of 40 to 80 on 32 virtual CPUs, where the unchanged load of a complete snapshot took 4.5 to 5.0 s per GiB instead of 3.

## The rate of a pass

The replay is 0.8 × the duration of a pass × the charges per second and GiB × the cost of a charge. A card network at peak has 1,340 charges per second and GiB.

| Duration of a pass | Replayed charges per GiB | Written per charge, B | Verdict |
|---|---:|---:|---|
| Half the rate of the inputs, as before | 7 million | 120 | |
| **At most 10 minutes (chosen)** | 0.6 million | 1,300 | 29 MB/s on a node with 17 GiB, at peak only. A pass writes at most 16 times the inputs |
| At most 5 minutes | 0.3 million | 2,700 | Saves a sixth of a start, and doubles the 4 µs per charge that a pass then costs a shard |

These are calculated. A benchmark that gives 2 million cards the whole peak has 20 times the charges per GiB. Its pass still follows the inputs, because the limit there needs over 1 GB/s on each node.

**The faster pass alone would have filled the disk.** A window file stays until its last input has expired, and one exact window of an hour on the device kept every file for an hour, with six passes.
Secondary keys therefore have files of their own. Their inputs are independent of the others, so the order of the two files does not matter, and the manifest is unchanged.
Where the keys with most of the records have long exact windows themselves, the pass takes as long as those.

## Loading records

A record of an absent key was copied three times, and its sections were opened three times. It is now written straight into its block and validated there, and its prefix is hashed once.
For 150,000 cards that took a warm load from 4.5 to 5.0 s per GiB to 3.5 to 4.0, in two alternating pairs. A GiB has 8 million records, and the rest is mostly their cache misses in two hash tables.

## Result

`WindowStoreBenchmark` with `-Dminutes=84`, 30,000 cards at a card network's peak, restores the state of every seventh minute, without the reads of the files:

| Start | CPU s per GiB |
|---|---:|
| From a complete snapshot | 3.7 to 4.1 |
| After a kill, 12 times | 7.1 to 11.2; median 8.3 |

So a kill costs twice a complete snapshot, instead of five to ten times. **The limit is still missed.** Records take 43% of the time, added events 30%, and the large sets of distinct values 11%.
Skipping each input that a later part of a pass overrides would save a third of the added events, but needs the writer's hash seed and a rule for spilled sections. It was not built.

## Running totals

`payments.yaml` has no snapshot: a start adds every event of the last 5 minutes to its card and its merchant. For 37.5 million events and 3.0 GiB that took 11.1 to 13.3 CPU s per GiB in three runs, or 0.9 µs per event. **The limit is missed, and nothing was gained.**

The profile is flat, and about a third of it is cache misses. The limit leaves 0.24 µs per event, of which zeroing new pages and loading the dictionaries already take half.

| Option | Verdict |
|---|---|
| Write an image of the totals | It loads at about 1 s per GiB, but may be only 18 s old at peak. That writes over 700 bytes per event, where all writes may total 135 |
| Sort the events by key, and build the tables in order | It removes most misses, and would reach about 5 s per GiB by the profile. It needs a second way to build every structure, and was not built |

A whole zone's window at peak costs 35 to 40 CPU s, which is half of the [warm-up](warm-up.md#who-gets-one).
