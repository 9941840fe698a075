# What the fixes after 0.3.0 cost on the authorization path

## Method

Nodes of `1a408f6f` and of `fc7a6e6a` ran alternately on a quiet machine of 32 vCPUs, both with the generator and the lab of `fc7a6e6a`. Each run had a preloaded, full window.

```sh
benchmarks/run --node-checkout CHECKOUT --rate 250000 --cpus-per-node 7 --poll-idle-cpus --preload --warmup 10s --duration 60s
```

## Runs, in order

| Nodes | p50 ms | p99.9 ms | Longest ms | Late | CPU µs | Of that on shards | Bytes written | Steal | fsync p99.9 ms |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| `1a408f6f` | 5.42 | 10.42 | 18.9 | 0 | 30.62 | 22.16 | 221 | 0.11% | 4.0 |
| `fc7a6e6a` | 5.24 | 9.57 | 15.1 | 0 | 28.92 | 22.40 | 172 | 0.05% | 3.0 |
| `1a408f6f` | 5.24 | 10.79 | 93.8 | 3,614 | 26.40 | 19.81 | 175 | 0.06% | 2.4 |
| `fc7a6e6a` | 5.25 | 8.63 | 17.4 | 0 | 27.81 | 21.63 | 168 | 0.03% | 2.6 |
| `1a408f6f` | 5.09 | 8.38 | 80.3 | 2,810 | 24.74 | 19.30 | 172 | 0.02% | 2.1 |
| `fc7a6e6a` | 5.07 | 8.95 | 17.6 | 0 | 27.98 | 21.59 | 175 | 0.03% | 1.7 |

Every run was valid, held the limit and had no violation. The audit took 10 to 13 s.

Latency is unchanged. The medians of CPU time are 26.4 and 28.0 µs, and the new one lies inside the old range, but the first run of `1a408f6f` also had a merge of 1.9 µs that no other run had.
In the other two pairs the shards took 1.8 and 2.3 µs more. Two runs of `1a408f6f` had one stall of 80 to 94 ms without a slow fsync or steal; its cause is not known, so its absence from the new runs is no claim.

[A profile](shard-cpu-after-the-fixes.md) at lower rates found about 1% more, and no single cause.

## Faults

The same method with nodes of `1a408f6f` and `32cd5c36`, and `--duration 130s --faults pause=1s,zone-cut-nodes-only --fault-count 7`. The time sufficed for seven pauses and six cuts per run.
Each cell has the median and the worst.

| Nodes | Pause: gap ms | Late | Cut: gap ms | Late | Steal |
|---|---|---|---|---|---|
| `1a408f6f` | No result: the host was disturbed, and the run exceeded its 270 s | | | | |
| `32cd5c36`, invalid | 129, 159 | 21,102; 76,179 | 129, 194 | 20,435; 26,309 | 0.31% |
| `1a408f6f` | 95, 100 | 18,279; 24,355 | 104, 110 | 12,741; 22,402 | 0.02% |
| `32cd5c36` | 97, 120 | 17,745; 22,494 | 106, 118 | 12,568; 13,846 | 0.02% |
| `1a408f6f` | 94, 133 | 18,365; 22,370 | 105, 162 | 12,903; 18,145 | 0.02% |
| `32cd5c36` | 92, 123 | 18,394; 29,750 | 110, 124 | 13,096; 14,497 | 0.02% |

No completed run had an error, a needless election or a violation. The two builds do not differ. A run has about 120 s of preload, start and audit, and a fault takes about 9 s.
