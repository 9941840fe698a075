# The rates of optional work

## Problem

A rebuild under load copied 95 MiB/s, and the scrub read 6 MiB/s, both near the minimum of their ranges. The [scheduler](background-io.md#one-scheduler) halved them after any log write
of over 3 ms, whatever had caused it, and saw neither a saturated link nor busy shards. Backfills and fetches of deltas had constant rates.

## Design

Every 100 ms, the slowest sampled append and the slowest log write give a penalty: half the logarithm of their ratio to 12 ms and 8 ms. The logarithm of each rate changes by a small growth, less the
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
