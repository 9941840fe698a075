# Scale-out until 0.1.0

Measurements on 3 to 48 separate machines, of commit `d721806` unless stated. All precede release 0.1.0, and kept their records in RocksDB instead of the [history store](../../docs/internals/storage.md). No verified answer was wrong. **No run kept p99.9
within 20 ms**, on a network whose bare round trip between zones has a p99 above 10 ms under load. [Performance](../../docs/reference/performance.md) has latency in
the zone lab, and [capacity](../../docs/operate/capacity.md) the sizing rules.

## Hardware and method

- AMD EPYC virtual machines with 4 GiB per core, on shared hosts. Speeds vary between runs, and between machines by up to a factor of 2.
- Three zones, default settings, fsync, no TLS. A node has 2 shards on 4 cores or 5 on 8, and owns as many partitions.
- The round trip between zones is set to 3 ms, this network's minimum. Tunnel processes and the kernel take up to 1.6 cores of a node.
- Each generator machine runs one client with [`peak.yaml`](../../workloads/peak.yaml). The first sends all events of the hot merchant.
  Tables give the generators' median p50 and worst p99.9. Their p99.9 send delay was above 1 ms, so the runs are formally invalid.

```sh
# On generator I of G. SHARE is 0.05 × G on the first, and 0 on the others.
bin/velocity load --servers HOST:7400 --zone ZONE --seed I --rate RATE --warmup 15s --duration 12s --json \
    --set ramp_up=10s --set connection_count=1 --set hot_merchant_share=SHARE
benchmarks/plot scale-out benchmarks/results/scale-out.csv docs/images/scale-out.png
```

## Nodes of 8 cores

Three nodes ran for 20 s, far from a full window; each value in a list is one run. Twelve ran for 5 minutes after the window had filled.
The bare round trip is a TCP handshake during the row's first run.

| Nodes | Offered/s | p50 ms | p99.9 ms | Cores: Velocity, machine | Bare p50, p99 ms: in a zone | Between zones |
|---:|---:|---|---|---|---|---|
| 3 | 250,000 | 11.0, 15.3, 14.0 | 103, 157, 55 | 2.8, 4.2 | 3.2, 12 | 5.0, 19 |
| 3, `pin_threads` | 250,000 | 15.3, 15.2, 19.4 | 54, 64, 64 | 2.9, 4.2 | 4.2, 14 | 5.9, 17 |
| 3 | 500,000 | 19.4, 20.9 | 116, 489 | 3.6, 5.0 | 3.5, 15 | 5.4, 28 |
| 3 | 750,000 | 25.8 | 260 | 4.3, 5.8 | 2.7, 12 | 4.4, 55 |
| 12 | 1,000,000 | 27.5 | 124 | 3.2, 4.8 | 6.4, 23 | 11.8, 51 |

No request failed. Offered 1,000,000/s, three nodes are overloaded and acknowledge 901,000/s, or 803,000/s with `pin_threads`.

## 3 to 48 nodes

Commit `9f35b39`, on nodes of 4 cores and generators of 8: one short run at [each rate](../../benchmarks/results/scale-out.csv), or the median of three at two rates
of 48 nodes. Of 24 generators, the first sends only the hot merchant's 5%.

![Rate and CPU against cluster size](../../docs/images/scale-out.png)

| Nodes | Generators | Saturation/s | Of linear | Cores: Velocity, machine | CPU µs per authorization | p50, p99.9 ms at 8,300/s a node | At about 33,000/s |
|---:|---:|---:|---:|---|---:|---|---|
| 3 | 3 | 447,000 | 100% | 1.9, 3.0 | 12.7 | 12.6, 31 | 11.4, 32 |
| 6 | 6 | 848,000 | 95% | 1.9, 3.2 | 13.6 | 10.6, 36 | 11.7, 50 |
| 12 | 12 | 1,434,000 | 80% | 1.9, 3.2 | 16.0 | 12.8, 64 | 15.7, 90 |
| 24 | 24 | 2,615,000 | 73% | 1.7, 3.1 | 15.5 | 18.5, 63 | 29.1, 115 |
| 48 | 24 | 4,333,000 | 61% | 1.7, 3.0 | 18.5 | 20.2, 76 | 50.6, 364 |

Saturation is the acknowledged rate under overload, 73 to 99% of the offered rate. From six nodes on, under 1% of the requests already fail at 66,000/s a node.
The goal of 80% of linear holds up to 12 nodes and is **missed at 24 and 48**.

## Backup and rebuild

Three nodes of 8 cores at 250,000/s, with 15 GB each when one was emptied. No request failed.

| During | p50 ms | p99.9 ms of the median second | Of the worst second |
|---|---:|---:|---:|
| 32 s before | 17.8 | 53 | 70 |
| A backup's first 110 s, 11 GB | 17.3 | 61 | 122 |
| The rebuild, 247 s | 23.8 | 90 | 309 |

The rebuild copied 60 to 76 MB/s over two connections. One bare TCP connection carries 38 to 58 MB/s here.

## 215 GB of state

Commit `93d5c47`, whose clients sent writes straight to the owner, on 48 nodes of 4 cores with 2.9 billion events. CPU per event was
20.4 µs up to 17 GB, 23.3 µs at 90 GB and 21.3 µs at 200 GB. At 250,000/s no request failed. Lag is the p99.9 staleness of bounded-stale reads.

| During | p50 ms | p99.9 ms | Lag ms: card, merchant |
|---|---:|---:|---|
| Regular checkpoints, with an empty page cache and one starved machine | 27 | 262 | 171, 420 |
| The first 110 s of that machine's rebuild (12 GB in 320 s) | 32 | 93 | 58, 178 |
| The rest of it, and `velocity checkpoint` twice | 37 | 145 | 253, 385 |
| A backup's first 12 GB | 28 | 94 | 80, 194 |

After a kill of all nodes, every partition served in **28 s**; two lagging nodes copied checkpoints until 81 and 177 s.
Refunds of the oldest charges over HTTP had a p99 of 189 ms, against 174 ms for new ones.

## Growing and shrinking under load

Nodes of 4 cores, 24 partitions, 100,000/s, with the commands of [scaling](../../docs/operate/scaling.md). No request failed, and the longest gap of a
partition was 590 ms.

| Nodes | Duration | p50 ms | p99.9 ms of the median second | Of the worst second |
|---|---:|---:|---:|---:|
| 3 | 31 s | 17.0 | 57 | 631 |
| 3 → 6 | 27 s | 26.7 | 145 | 386 |
| 6 | 20 s | 16.9 | 54 | 71 |
| 6 → 12 | 30 s | 21.0 | 92 | 420 |
| 12 | 20 s | 17.3 | 55 | 99 |
| 12 → 6 | 36 s | 20.4 | 72 | 249 |
| 6 | 22 s | 17.1 | 50 | 79 |
| 6 → 3 | 69 s | 22.9 | 109 | 614 |
| 3 | 78 s | 18.0 | 66 | 200 |

Moves about double the tail on these machines, where a transfer shares the tunnel and the cores with the requests.
