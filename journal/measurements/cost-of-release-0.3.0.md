# What the fixes of 0.3.0 cost on the authorization path

`ef833f45` (0.2.0) and `4b99d752` ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC machine: three nodes of 7 CPUs and 4 shards, 12 partitions, TLS and authentication, in the zone lab.
Each run started empty, so the 5-minute window was not full.

`benchmarks/run --rate 250000 --warmup 15s --duration 60s --cpus-per-node 7 --poll-idle-cpus --set ramp_up=10s --auth`

| Commit | p50 ms | p99.9 ms | Maximum ms | Late | CPU µs | Written B | Verdict |
|---|---|---|---|---|---|---|---|
| `ef833f45` | 5.9, 5.4, 5.3 | 22.1, 11.2, 48.9 | 57, 25, 83 | 22,241, 232, 45,549 | 31.5, 28.6, 27.9 | 193, 197, 198 | missed with a late generator, held, missed |
| `4b99d752` | 5.6, 5.2, 5.2 | 15.6, 8.8, 8.9 | 90, 18, 21 | 9,167, 0, 6 | 30.5, 29.4, 28.7 | 202, 209, 201 | missed, held, held |

No run had a wrong answer. CPU time is equal within the spread, and 2 to 6% more bytes are written. The first pair had 0.5 to 0.9% of steal, and in the last run of 0.2.0 the fsync probe took up to 52 ms,
so the tails show no gain.

The same command was repeated with `2db630fc`, which also has the budgets of records and answers, the checksums of deltas and the disk probe:

| Commit | p50 ms | p99.9 ms | Maximum ms | Late | CPU µs | Written B | Verdict |
|---|---|---|---|---|---|---|---|
| `ef833f45` | 5.5, 5.3, 5.3 | 15.1, 10.6, 45.6 | 60, 17, 80 | 5,558, 0, 34,724 | 30.3, 29.6, 28.4 | 200, 201, 204 | held, held, missed |
| `2db630fc` | 5.3, 5.4, 5.3 | 11.0, 10.1, 11.6 | 19, 16, 40 | 0, 0, 1,346 | 30.6, 30.2, 29.1 | 211, 210, 199 | held, held, held |

Again no answer was wrong. Each pair shows 1 to 2% more CPU time. In the missed run the fsync probe took up to 47 ms.

It was repeated with `37956842`, which adds the send times of writes, the bounds on unsent answers and the checks of bindings:

| Commit | p50 ms | p99.9 ms | Maximum ms | Late | CPU µs | Written B | Verdict |
|---|---|---|---|---|---|---|---|
| `ef833f45` | 6.0, 5.1, 4.9 | 17.1, 7.6, 45.3 | 62, 15, 90 | 7,399, 0, 37,225 | 31.7, 28.1, 24.3 | 190, 208, 210 | held with a late generator, held, missed |
| `37956842` | 5.3, 5.0, 4.9 | 9.0, 7.6, 7.4 | 17, 28, 14 | 0, 134, 0 | 29.0, 28.5, 24.9 | 211, 214, 215 | held, held, held |

No answer was wrong. The first run had 0.9% of steal, and the other two pairs show 2% more CPU time. In the missed run the fsync probe took up to 47 ms.

And with `e5effb96`, which adds the comparison of stored window entries and the logging of reflected offsets:

| Commit | p50 ms | p99.9 ms | Maximum ms | Late | CPU µs | Written B | Verdict |
|---|---|---|---|---|---|---|---|
| `ef833f45` | 6.0, 5.2, 5.1 | 15.0, 11.0, 35.9 | 41, 21, 70 | 3,171, 10, 25,454 | 31.7, 27.0, 26.5 | 190, 204, 204 | held with a late generator, held, missed |
| `e5effb96` | 5.2, 5.2, 5.0 | 12.8, 10.0, 12.2 | 23, 20, 24 | 51, 0, 312 | 30.1, 29.9, 27.5 | 214, 212, 218 | held, held, held |

No answer was wrong. The first run had 0.9% of steal, and the other two pairs show 11% and 4% more CPU time. The new build's p99.9 is about 3 ms above that of `37956842`, and it has seconds with a maximum near 20 ms while the
fsync probe took 1 ms. Their cause was not isolated. In the missed run the fsync probe took up to 45 ms.

And with `156bf352`, which adds the gaps between epochs' offsets, the entry of an owner that steps down, and keepalive probes:

| Commit | p50 ms | p99.9 ms | Maximum ms | Late | CPU µs | Written B | Verdict |
|---|---|---|---|---|---|---|---|
| `ef833f45` | 6.0, 4.9, 5.2 | 852, 8.0, 42.5 | 1,092, 13, 70 | 1,673,182, 0, 46,070 | 32.0, 24.8, 28.3 | 200, 209, 207 | missed with a late generator, held, missed |
| `156bf352` | 5.8, 5.2, 5.2 | 13.9, 8.1, 8.1 | 39, 16, 16 | 4,026, 0, 0 | 31.4, 26.7, 28.5 | 195, 206, 213 | held, held, held |

No answer was wrong. The first pair had 3.0% and 0.5% of steal, and the other two show 8% and 1% more CPU time. In the last missed run the fsync probe took up to 49 ms.

Not measured: decisions after an accepted loss, guarded appends, which now keep entries for late events, and the further read of each decision in a cluster that an earlier release created.
