# The rates of optional work

## Problem

A rebuild under load copied 95 MiB/s, and the scrub read 6 MiB/s, both near the minimum of their ranges. The [scheduler](background-io.md#one-scheduler) halved them after any log write
of over 3 ms, whatever had caused it, and saw neither a saturated link nor busy shards. Backfills and fetches of deltas had constant rates.

## Design

Every 100 ms, the slowest sampled append and the slowest log write give a penalty: 1.5 times the logarithm of their ratio to 14 ms and 10 ms. The logarithm of each rate changes by a small growth, less the
penalty, plus the **baseline** penalty that the node has without the work. Delays that the work does not cause so cancel, and no threshold needs to fit the disk. A rate grows only while work waits for it.

Checkpoints, merges and deletion keep the earlier scheduler. They always run, so they belong to the baseline.

## Measuring the baseline

All runs had three nodes and the generator on 4 CPUs of a busy machine, which shows the failures well.

| Baseline from | Result |
|---|---|
| Idle intervals, and two of every 16 in which one node slows its work to an eighth | A backfill made 77% of the requests late, against 3% before it. Every node applies the backfills of its peers, which did not slow down at the same time, so the baseline rose with the work |
| Idle intervals, and those in which the rates have fallen to their minimum | 84% late. The JIT had delayed requests just before the backfill began. That baseline stayed, because the work then caused as much delay |
| **Idle intervals, and 0.9 s of every 8 s by the wall clock, in which all nodes use their minimum (chosen)** | A baseline is measured again within 8 s, without the peers' work and after the queues have drained |

The probes cost 11% of the rate, and run only while the baseline is above 0 or a rate is below half of its initial value. `AdaptiveRatesTest` has a model of each failure.

## On a quiet machine

Three nodes of 7 CPUs and 4 shards shared one disk, with 12 partitions, 2 ms between zones, 250,000/s and 72 million events. This is one run of `benchmarks/recovery`, in which the penalty was half the logarithm of the ratio to 12 ms and 8 ms.

| Work | Rate | p99.9 of a second, median and worst, ms | Late |
|---|---|---|---:|
| None, with a node down | | 13.3, 14.2 | 0 |
| Rebuild | 350 MiB/s for the first 8 partitions, and 179 MiB/s for all 12 | 13.4, 22.9 | 0.009% |
| Backfill of a card's 30-day sum | 789,000 events/s | 20.6, 75.6 | 0.24% |

That penalty was wrong at both ends. The rebuild fell to about its minimum although requests had not slowed, probably because their usual 13 ms already counted; the rates were not recorded. The backfill accepted a spike of 20 ms in most seconds.
The penalty now starts at 14 ms and is three times as steep. That has been checked only in the models of `AdaptiveRatesTest`.

The two seconds in which the schema changed had a p99.9 of 151 and 70 ms, before the backfill had a rate. Their cause is not known.
The log was limited to 512 MiB for a later step, so every partition needed a second, short copy, and the whole rebuild took 74 s.
