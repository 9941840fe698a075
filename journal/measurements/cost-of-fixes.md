# What the correctness fixes cost

The fixes after 0.1.0 touch the authorization path in several places: cluster time from fresh samples, AES-CMAC instead of SipHash, the
compiled schema, and stored first answers. Each was compared with `7839c6b`, alternately, on an otherwise idle 32-vCPU AMD EPYC machine: three
nodes of 7 CPUs and 4 shards, 12 partitions. Each commit ran its own generator; the newer one verifies about a third more answers.

## Full window

`benchmarks/run --rate 250000 --warmup 5m --duration 60s --cpus-per-node 7 --poll-idle-cpus --set ramp_up=10s --auth`, in the zone lab.
Steal was at most 0.03%, the generator's p99.9 send delay at most 0.52 ms, and no run had an error or a wrong answer.

| Commit | p50 ms | p99.9 ms | Late | CPU µs |
|---|---|---|---|---|
| `7839c6b` | 5.5, 5.1, 5.0 | 54, 66, 44 | 1.5%, 4.7%, 3.1% | 34.7, 27.5, 25.5 |
| `b47a792` | 5.5, 5.1, 5.4 | 112, 55, 171 | 11.8%, 1.5%, 4.0% | 30.6, 26.6, 26.4 |

CPU time is equal within the spread. **Both commits missed the limit in every run**, although 0.1.0 has held it with a longer measurement on
another machine of this kind. The newer commit's p99.9 is worse in two pairs of three. The late requests come in episodes, as in the disk stalls of
[background I/O](../design/background-io.md), but these runs had no fsync probe, so neither the cause nor a regression is established. The next
measurement needs that probe. One change to test is the heap's maximum, which went from 4 to 3 GiB.

One later run of `5122268`, on the host where the fixes were developed, held the limit: p50 5.2 ms, p99.9 13.0 ms, 30.7 µs, 0.09% steal. Its probe, a direct
synchronous write of 4 KiB every 10 ms, took at most 9.9 ms during the measurement. That points to the first host's disk, but has no run of 0.1.0 beside it.

## From empty state

The same with `--warmup 12s --duration 15s --set ramp_up=8s`. The host delayed the first three runs, whose generator was late.

| Commit | p99.9 ms | CPU µs |
|---|---|---|
| `7839c6b` | 39 (invalid), 140 (invalid), 11.7 | 32.5, 33.3, 31.8 |
| `55ff9a52` | 26 (invalid), 12.5, 10.2 | 33.1, 31.1, 31.5 |

## Guarded appends

One Java client sent 100,000 guarded appends per second to `examples/fraud-rules.yaml` on loopback, with a country and a device, on a skewed
choice of 40 million cards. The nodes' CPU time was taken over the last 20 s of 45. About 3.9% were declined on both commits, and none failed.

| Commit | CPU µs per guarded append, all nodes |
|---|---|
| `7839c6b` | 104.3, 100.4, 101.7 |
| `55ff9a52` | 95.6, 92.3, 88.2 |

The median is 9% lower. [The compiled schema](../design/compiled-schema.md) has the share of apply.
