# The scorer's workload and its model

## Problem

The generator sent no `include`, and verified only `count_5m` and `spend_5m`. A scorer's call returns 60 features of five keys, over 90 days. Speed work on it needs a baseline, and a check that a faster window store is still right.

## Choices

| Question | Choice | Rejected, without building it |
|---|---|---|
| Where it runs | In the ordinary load run, switched on by parameters, so faults, retries and the audit apply to it | A generator of its own |
| What the model knows | It reads the cluster's schema, and recomputes each answer from the key's events | A list of the 60 features in code, which fits one schema. Running totals, which would repeat the engine's design and its mistakes |
| Included keys, which name no source offsets | All values must match one combination of prefixes of the events in flight | Bounds for every answer, which say nothing about `last`, `first` or `avg` |
| Keys whose events are all recorded | An account's cards are verified together, and a card borrows only devices of cards with the same remainder | A sample for each key, which would record several times as many events |
| Hot keys | About 100,000 event reads per key, and at least three answers | Every answer: the cost is the square of a burst card's 5,000 events |
| History | Through the client, without the guard, since a hard limit refuses an earlier day | Writing window files, which differ between the builds to compare |
| The second limit | A count per day on the card | A limit on the account, which no schema can declare yet |

## Evidence

Against nodes of 0.3.0 with 2,000 cards and 360,000 events of history, 30 s at 2,000/s gave 13,006 exact comparisons, 114 against bounds and 2,848 verdicts, with no violation. The burst card was a quarter of that
traffic, so 15% were declined. `ScorerWorkloadTest` also runs a cluster whose guard marks the wrong field, and gets wrong features and unjustified declines.

The history went in at 19,000 events/s on four shared CPUs with cold nodes. At that cost, 2 million cards do not fit a short benchmark; they need a faster store, or a preload of the windows alone.

## The preload of windows

`benchmarks/preload-windows` now applies the same history to the window stores, without a log or replication, and installs the result as every replica's checkpoint. The 360 million events of 2 million cards took 229 s
(1.57 million/s), and storing them another 130 s, before the copies ran in parallel. The history through the client remains for the comparison with 0.3.0, whose window files differ.

The first such run failed after the preload: the zone lab ends when it is idle. The benchmark now restarts the lab with the nodes.

The preload's partitions shared one pool with the encoders of the next round, and each scanned all events of a round for its own. With a separate pool and events grouped by partition, 300,000 cards took 31 s
instead of 42 and 45 s on 32 CPUs. The window store became faster between those runs too. The barrier after each round remains, so 2 million cards should take about 200 s.

## `fraud-rules.yaml`

One run at 250,000/s from empty state, 30 s on three nodes of 7 CPUs, had a p99.9 of 13.4 ms, against the 13.9 ms of 0.3.0 in an earlier run. So the worse tails of runs on shared CPUs were no regression.
It cost 37.2 µs, 28.9 of them on the shards, and wrote 314 bytes per event. The targets are 32 µs, 260 bytes and 12 GiB.

A full window at a tenth of the rate, cards, merchants and devices, multiplied by ten, gives about 14 GiB per node: windows 7.7, the heap 3, dictionaries 1.3, and recent records, filters and reserves.
The card's 5-minute table is a third of the windows. Moving it into the card's record, as streams with local keys do, saved a tenth of the native memory, and left apply at 3.0 µs per event and replica.
That alone does not reach 12 GiB, and it needs a mark in the stored schema, so it was not kept.
