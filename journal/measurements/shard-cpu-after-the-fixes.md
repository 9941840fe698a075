# Shard CPU time after the fixes

On a quiet 32-CPU machine, at 250,000 authorizations/s on a full window, the shard threads used 22.2, 19.8 and 19.3 µs per authorization
with nodes of `1a408f6f` (0.3.0), and 22.4, 21.6 and 21.6 µs with `fc7a6e6a`, in alternating runs. The means differ by 7%.
**The runs below show 0.7 to 1.6%, and no cause for the rest.** They did not use that rate or pinned CPUs, so they do not refute it.

## Method

Two clusters ran at the same time on the same 16 vCPUs of a busy machine (load average 40 to 60 on 32), so that both had the same noise. Each had
3 nodes of 2 unpinned shards, 6 partitions, its data on tmpfs, and its own generator from the new build:

```console
$ benchmarks/run --node-checkout DIR --rate 75000 --cpus-per-node 0 --shards 2 --partitions 6 --warmup 30s --duration 40s --set ramp_up=10s
```

async-profiler 4.6 sampled every node at 1 ms for 25 to 30 s of the measurement, which gave 70,000 to 97,000 samples of shard threads per cluster.
Each row is one pair of runs. No run had a violation. The generator was late in all of them, so they say nothing about latency.

## Totals

Shard threads' CPU time per authorization, with the profiler's overhead:

| Run | Setup | `1a408f6f` | `8cfcd1ae` | Difference |
|---|---|---:|---:|---:|
| 1 | 75,000/s, loopback, window still filling | 40.25 µs | 40.89 µs | 1.6% |
| 2 | 75,000/s, loopback, full window of 20 s | 42.82 µs | 43.10 µs | 0.7% |
| 3 | 75,000/s, zone lab, preloaded window of 5 minutes | 38.56 µs | 38.98 µs | 1.1% |
| 4 | 125,000/s, otherwise as run 3; the same rate per shard as 250,000/s on 12 | 24.99 µs | 25.27 µs | 1.1% |

## Shares by method

Percent of the shard threads' samples, with callees, as the range over the four runs:

| Suspect | Method | `1a408f6f` | `8cfcd1ae` |
|---|---|---|---|
| Callers' clocks | `ConnectionClock.receiveFrame` | None | 0.14 to 0.19 |
| Request headers and routing, with those clocks | `ClientConnection.receiveFrame` | 2.81 to 4.04 | 2.87 to 4.16 |
| Admission by drain time | `LogBacklog.update` | None | 0.01 |
| The lookup queue, which took over the start of batches | `Owner.poll` and `Owner.proposeCommands` | 4.75 to 5.88 | 4.66 to 5.79 |
| Feature gates | `FeatureGate.isActive` | None | At most 0.01 |
| Silence recording | `DiskConfirmation.poll` | None | 0.17 to 0.34 |
| Recent epochs | `RecentEpochs.hasSkipped` | None | 0.04 to 0.10 |
| Window inputs off the heap | `WindowInputLog.addInput` | 0.18 to 0.24 | 0.02 to 0.30 |
| Command handlers | `EntryApplier.getHandler` | None | 0.12 to 0.25 |
| All of apply | `EntryApplier.applyEntry` | 24.9, 25.8, 25.9, 31.0 | 25.1, 26.0, 26.5, 32.1 |

No new method is among the costly ones, and the bounded log index is not among the largest differences of any run. Apply's share grew by 0.2 points with
small windows and by 0.6 and 1.1 with preloaded ones, so it is the first thing to profile on the quiet machine.

Two wrong guesses came from run 1, where `Configuration.getRank` and `PartitionWindows.setLogTime` had each gained 0.5 points. Their shares
vary by more than that between runs of one build (0.13 to 0.89, and 0.16 to 1.88), probably because samples of inlined code are attributed to them.

## One change

`Schema.hasRetention` created a stream on each call, and an owner calls it for each entry and each check of whether deltas can be logged.
It took 0.6 to 1.5% in both builds, so it is no regression. The constructor now computes it. In one more pair with the setup of run 2:

| | `8cfcd1ae` | With the change |
|---|---:|---:|
| Share of its caller, `EntryProposer.isSteppingTime` | 1.22% | 0.07% |
| Shard threads' CPU time per authorization | 41.48 µs | 41.23 µs |

The total's 0.6% is from one pair, and the spread between two clusters of one build was not measured. The new methods above were left as they are,
because each could save at most a third of a percent.
