# Baseline

The tag `baseline` is commit `4b86ab0`, the first that runs `benchmarks/run`.

`benchmarks/run --cpus-per-node 7 --rates 50000,250000 --set ramp_up=2s --warmup 8s --duration 8s`, alternately with `d3b36fe`,
on the machine of [docs/reference/performance.md](../../docs/reference/performance.md). Each commit used its own generator, lab and default shard
count, so the gain includes their changes. "Steal" is the time for which the vCPUs waited for the host; for `d3b36fe` it
includes a minute of another benchmark.

| Commit | Steal s | 50,000/s: p50 ms | p99.9 ms | CPU µs | 250,000/s: p50 ms | p99.9 ms | CPU µs |
|---|---:|---:|---:|---:|---:|---:|---:|
| `baseline` | 259 | 29.6 | 105 | 151 | 221 | 698 | 44 |
| `d3b36fe` | 38 | 6.4 | 11.8 | 103 | 7.7 | 12.3 | 25 |
| `baseline` | 0 | A node exited at start; cause unknown | | | | | |
| `d3b36fe` | 49 | 6.3 | 11.0 | 100 | 7.6 | 11.2 | 24 |
| `baseline` | 10 | 16.5 | 181 | 175 | 196 | 864 | 51 |
| `d3b36fe` | 22 | 6.4 | 11.1 | 99 | 7.5 | 10.7 | 23 |
| `baseline`, repeated later | 38 | 23.1 | 69 | 189 | 115 | 492 | 54 |

The baseline sustained neither rate, and its generator was late at both; `d3b36fe` sustained both in every run. At 250,000/s
the median p99.9 fell from 698 to 11.2 ms, and the CPU time per authorization from 51 to 24 µs. No answer was wrong.

Repeated with `9fcd192`, at 250,000/s for 8 s, with seed 7107, alternately:

| Commit | p50 ms | p99.9 ms | CPU µs |
|---|---|---|---|
| `baseline` | 132, 199, 165 | 1,107, 924, 396 | 56, 54, 51 |
| `9fcd192` | 8.0, 8.0, 7.9 | 12.0, 11.9, 11.5 | 25, 24, 25 |

Three more alternating pairs, with `d721806` and new seeds, gave 990, 2,001 and 2,002 ms against 9.0, 9.2 and 9.0 ms.

The long runs are in [docs/reference/performance.md](../../docs/reference/performance.md#long-runs); the baseline has none.

With `c86e4a8`, on a busy host, p99.9 was over 2,000, 624 and 863 ms against 17.3, 13.7 and 13.5 ms.
