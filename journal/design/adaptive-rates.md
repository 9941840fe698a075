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

The two seconds in which the schema changed had a p99.9 of 151 and 70 ms, before the backfill had a rate. The cause was [the JIT](warm-up.md#what-the-first-versions-missed).
The log was limited to 512 MiB for a later step, so every partition needed a second, short copy, and the whole rebuild took 74 s.

## Delays that a copy does not cause

The tests had run one node for 5 minutes. A model of a copy of 60 s, whose rate is the lower of two nodes' rates and whose receiver has just started, showed why a rebuild stayed near 179 MiB/s:

- A probe samples 6 intervals in 8 s, so it mostly misses a delay that comes every few seconds, and the baseline is 0. Each such delay halved the rate, which then needed 4 s to recover.
- The end that did not limit the copy could only fall, until it did.
- On a noisy host, falls of up to two thirds outweighed rises of up to a half.

| The slowest request of an interval | Before: MiB/s; intervals over 20 ms | After |
|---|---|---|
| Log-normal around 9 ms, whatever the rate | 207; 0.4% | 519; 0.4% |
| 25 ms once in 3 s, whatever the rate | 131; 3.5% | 454; 3.5% |
| Log-normal around 20 ms, as on separate machines with steal | 119; 50% | 412; 50% |
| Rises from 400 MiB/s on | 331; 0.1% | 408; 0.2% |
| Rises from 150 MiB/s on | 125; 0.3% | 156; 0.6% |
| 30 ms more, with a probability that rises from 200 MiB/s on | 123; 0.6% | 164; 4.0% |

Now an isolated delay costs a rate at or below its initial value a seventh, the steps shrink with the baseline, and a rate that limits nothing recovers. The initial rates rose to 384 MiB/s and 50,000 events/s.
The last row is the price: where the work itself causes isolated delays below the initial rate, one comes every 2.5 s. Without the rule for isolated delays and the higher initial rate, the second row reached 183 MiB/s.

**These are models.** The one run on a 32-CPU machine had about 17% steal and no usable latency. It did show the former rates swing between 64 and 1,024 MiB/s from one second to the next.

Four alternating rebuilds of 2 GB at 3,000/s, with everything on 4 CPUs of a machine with a load of 80 to 180, copied 69 and 75 MiB/s after the change, and 55 twice before it. Up to half of the requests were late before
each copy, so they show neither the rate nor the latency of a real node. The receiver used 2.4 CPU s per GiB and the senders 1.8, with a flat profile: a third of the receiver's time verifies the files, and a fifth copies bytes.

What stands in the way of 300 MiB/s on 7 CPUs is probably the restore. In `benchmarks/recovery` after `fill:90`, all 72 million events are in the window, and [replaying them](start.md#running-totals) takes about 60 CPU s on the two CPUs that also run the copy.
