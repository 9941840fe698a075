# The cost of the fixes of 0.5.0

Release 0.4.0 (`bf9e2677`) and `0ea75d35` ran alternately on an otherwise idle machine with 32 virtual CPUs and 128 GiB, each with its own generator:

```sh
benchmarks/run --rate 250000 --preload --warmup 10s --duration 45s --partitions 48 --tls --auth --node-setting pin_threads=false
```

That is three nodes, 2 ms between zones, fsync, a full window and 90 connections. No run had a violation or an error.

| Run | Commit | Authorizations, p50 and p99.9 ms | CPU µs | Refunds, p50 ms | Steal | Slowest fsync ms | Generator's p99.9 delay ms |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 5.98, 13.4 | 39.1 | 12.2 | 0.07% | 9.3 | 2.3 |
| 2 | `0ea75d35` | 5.87, 12.6 | 39.7 | 13.4 | 0.35% | 9.4 | 1.8 |
| 3 | 0.4.0 | 5.72, 31.2 | 36.4 | 11.7 | 0.03% | 44.8 | 1.2 |
| 4 | `0ea75d35` | 5.85, 12.0 | 37.6 | 13.3 | 0.06% | 6.5 | 1.6 |
| 5 | 0.4.0 | 16.2, 48.5 | 49.7 | 34.3 | 20.4% | 19.9 | 9.6 |
| 6 | `0ea75d35` | 5.82, 15.0 | 38.1 | 13.2 | 0.13% | 7.0 | 2.0 |

The generator was over 1 ms late in every run, so none shows a sustained rate, and run 5 counts neither way. Authorizations are no slower within this noise. CPU time was 0.6 and 1.2 µs higher in the two undisturbed pairs, which is less than the spread of 0.4.0.
Refunds take 1.2 and 1.5 ms longer in those pairs. The likely cause is the [check of an erasure before the binding](../bugs/idempotency/binding-after-erased.md), which was not timed alone.

The scorer, the archive, a catch-up and the comparison of records were not part of these runs.
