# Performance until release 0.2.0

This was the manual's performance page. It has runs of nine commits, none later than 0.2.0.

The job is the authorization: a client submits a card transaction and receives the card's exact 5-minute count and spend,
once the transaction is durable in two zones. The **sustained rate** is the highest offered rate at which p99.9 is at most
20 ms, in each client zone and on burst cards, and every verified answer is right, for 10 minutes. [Scale-out](scale-out-until-0.1.0.md) has the
measurements on separate machines, and [import](../../docs/develop/import.md) those of files and Kafka.

## Hardware and method

- One AMD EPYC virtual machine with 32 vCPUs and 125 GiB runs the three nodes, the generator and the delay line. The nodes
  share one virtio disk, whose synced write takes 0.3 ms. Other tenants of the host take CPU time from some runs, which
  changes p99.9 by a factor of two or more.
- Unless stated otherwise: three nodes pinned to 7 CPUs each, default settings, fsync on, hashed card numbers, no TLS, 72
  connections, and the [zone lab](../../docs/internals/zone-lab.md) with a 2 ms round trip.
- The [load generator](../../docs/internals/load-generator.md) applies [`peak.yaml`](../../workloads/peak.yaml) in an open loop: reads and refunds
  come on top of the stated rate, and a failed request counts as late. A run is **invalid** if the generator's own p99.9 send
  delay, which the latencies include, exceeds 1 ms.
- **Only the next two sections and the long runs fill the 5-minute window.** All others start from empty state.
- No run had a wrong answer. Each figure is from one run of commit `6156ffe`, which is release 0.1.0, unless stated.

## One million authorizations per second

Commit `681ee5f`, three runs on a machine that ran nothing else. The window is full, and merges and expiry are running. The retention is 5 minutes, because
the shared disk holds little more. **The limit held in one run of three**, and the runs measured 2 minutes instead of the 10 that a sustained rate needs.

```sh
benchmarks/run --rate 1000000 --warmup 5m --duration 120s --retention 5m --cpus-per-node 7 --poll-idle-cpus --set ramp_up=15s
```

| | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| Authorization p50 ms | 7.2 | 7.8 | 6.7 |
| p99 ms | 13.8 | 82.3 | 11.4 |
| **p99.9 ms** | 20.7 | 160.0 | **16.5** |
| Result | Missed; invalid | Missed; invalid | **Held** |
| Read p99.9 ms: all modes; default merchant reads | 16.5; 25.9 | 108; 250 | 13.4; 18.4 |
| Refund p99.9 ms | 52.7 | 421 | 41.7 |
| CPU µs per authorization, all nodes | 13.3 | 12.1 | 11.1 |
| Bytes written per event and replica, log included | 148 | 147 | 149 |
| Steal time | 0.07% | 0.01% | 0.02% |
| An independent fsync: p99.9, longest, in ms | 7.0, 17 | 38.9, 92 | 6.4, 14 |
| The generator's p99.9 send delay, ms | 2.1 | 48.6 | 0.8 |

No request failed. A node had 15 GiB resident. Its state took 63 bytes per retained event: 47 for the history, and 16 for the inputs of the merchants' windows.

Release 0.1.0 was not run on a full window at this rate, because its state does not fit the disk. From empty state and with today's generator, it held 1,000,000/s for 15 s
in two runs of three, at 11.5 µs and about 220 bytes written. The [journal](../design/authorization-path.md) has those runs, and the cost of each stage.

## 250,000 authorizations per second

One valid run of commit `09473ae` with TLS and authentication, by the command of the [long runs](#long-runs) with `--duration 60s`. The limit held, and no request failed.

| Measure | Result |
|---|---|
| Authorization p50; p99.9; longest | 4.7; 11.0; 105 ms |
| Read p99.9 | 3 to 9 ms by mode, except **34 ms** for default merchant reads |
| Refund p99.9 | 18.2 ms |
| CPU per authorization, all nodes; bytes written per event and replica | 20.4 µs; 176 |
| Resident memory of a node | 9.7 GiB |
| Restart of all nodes until they serve | 13.9 s |
| Steal time; an independent fsync's p99.9 | 0.04%; 4.6 ms |

The remaining sections describe release 0.1.0 with its own generator, and have not been measured again.

## Long runs

250,000/s on 40 million cards, measured after the window has filled. No request failed. Higher rates have no long run, because
their state does not fit the disk.

```sh
benchmarks/run --rate 250000 --warmup 5m --duration 10m --cpus-per-node 7 --poll-idle-cpus --set ramp_up=10s --auth --time-restart
```

| Condition, in place of `--auth` | p50 ms | p99 ms | p99.9 ms | CPU µs, all nodes | Result |
|---|---:|---:|---:|---:|---|
| **TLS and authentication** | 5.3 | 9.8 | **14.8** | 30.5 | Held |
| The same, with [faster file deletion](../design/background-io.md#deletions) (`8ed3c98`) | 5.2 | 8.8 | 16.2 | 30.1 | **Missed**: 2.4% late in the worst 10 s |
| `--zone-down` (`8ed3c98`) | 5.7 | 9.8 | 13.2 | 19.1 | Held |
| `--set connection_count=2000 --cpus-per-node 5` | 7.7 | 11.7 | 18.3 | 26.0 | Held; invalid, with a send delay of 1.8 ms. Default merchant reads **missed** at 26 ms |

On another host, three alternating runs of that command with `--duration 60s` (`7839c6b`) all missed, with a p99.9 of 54, 66 and 44 ms; the [journal](cost-of-fixes.md) has them.

The host [stops one vCPU for 10 to 26 ms](../design/background-io.md#what-the-host-adds) up to once a second, so a repeat can fall on
either side of the limit. The first run had one unexplained stall of 230 ms during its warm-up. At its end a node had 10.9 GiB resident and 19 GiB of state, and after all
nodes were killed they served again in **21 s**.

| First run: p50, p99.9 in ms | Card | Merchant |
|---|---|---|
| Default read | 4.1, 11.4 | 5.6, 17.4 |
| Read with a token | 1.0, 5.0 | 3.3, 12.2 |
| Bounded-stale read | 1.0, 5.1 | 1.0, 5.2 |
| Staleness that those reads reported | 4, 10 | 11, 24 |
| Refund | 11.2, 29.3 | |

## Short runs

`benchmarks/run --cpus-per-node 7 --poll-idle-cpus --set ramp_up=8s --warmup 8s --rate N`, with 6 to 20 s of warm-up and 8 to 30 s measured.

| Offered/s | Condition | p50 ms | p99.9 ms | CPU µs | Result |
|---:|---|---:|---:|---:|---|
| 250,000 | Three runs | 5.3, 4.6, 4.8 | 11.6, 7.6, 9.4 | 22 to 26 | Held |
| 250,000 | The [`baseline`](baseline.md) commit, alternately with those | 141, 145, 92 | 1,054; 929; 710 | 49 to 52 | Missed; invalid |
| 250,000 | [`fraud-rules.yaml`](../../examples/fraud-rules.yaml) (`d721806`) | 6.7 | 12.9 | 46.9 | Held |
| 500,000 | `d721806` | 6.1 | 12.7 | 19.9 | Held; invalid |
| 750,000 | Two runs, near `7ab53c1` and `252b250` | 6.4, 6.5 | 18.4, 26.7 | 15.7, 16.0 | Held; **missed** and invalid |
| 1,000,000 | `--shards 5 --set ramp_up=25s` (`7ab53c1`) | 8.2 | 32.4 | 15.3 | **Missed**; invalid |
| 1,000,000 | The same with four shards | 7.6 | 128 | 12.9 | **Missed** |

The journal has what bounds 1,000,000/s: the CPUs of the [nodes](../design/thread-placement.md#what-bounds-1000000s) and of the
[generator](../design/load-generator.md#dividing-the-cpus) and, once compaction runs, the [shared disk](../design/background-io.md#what-bounds-higher-rates).

## Peers

Commit `c86e4a8`. Each system has 3 × 4 CPUs and 6 s at each rate. Velocity and Hazelcast ran alternately; Valkey and Kafka Streams ran earlier, on a quieter host. [benchmarks/README.md](../../benchmarks/README.md) has the
configurations and caveats. The generator was late in all steps of Velocity and Hazelcast, so those are formally invalid.

| System | An answer means | Highest rate that held, by round | p99.9 ms there | CPU µs there |
|---|---|---|---|---|
| Velocity | fsync in two zones | 300,000; 450,000; 300,000 | 12.3; 16.5; 12.3 | 16–21 |
| Hazelcast | in memory in two zones | 100,000; under 100,000 twice | 12.9 | 75 |
| Valkey | fsync in two zones | 20,000; 50,000; 20,000 | 15.9; 16.9; 15.0 | 75–149 |
| Kafka Streams | in the brokers' page cache | none in two rounds: p50 is 140 ms at 10,000/s | | |

![Latency against rate](../../docs/images/latency-by-rate.png)

The highest steps that held differ by a factor of 3 or more, but the steps are coarse: the first round proves only a factor of 2. On the quieter host, `d721806` held 450,000/s against 175,000/s. Hazelcast has the lower median latency.
A hand-written service on Aeron Cluster, which fsyncs in two zones but keeps no history and serves no reads, is faster than Velocity: in separate runs
of authorizations alone on 3 × 4 CPUs, also with a late generator, it held 2,000,000 to 2,500,000/s against 600,000 to 750,000/s for release 0.1.0.
[All steps](../../benchmarks/results/peers.csv); [earlier rounds, up to saturation](peers.md).

```sh
benchmarks/compare --warmup 2s --duration 6s --max-misses 9 --poll-idle-cpus --csv peers.csv --rates valkey=20000,50000,100000 --rates kafka=10000 \
    --rates velocity=300000,450000,550000 --tune velocity.priming_rate=300000 --tune velocity.priming_duration=20s \
    --rates hazelcast=100000,150000,175000 --tune hazelcast.priming_rate=150000 --tune hazelcast.priming_duration=20s \
    --tune hazelcast.client_properties=hazelcast.client.io.write.through=false
```

## Failures

At 250,000/s. The gap is the longest time in which some partition acknowledged nothing. No request failed. A zone cut also isolates
that zone's clients, whose requests fail if it outlasts their timeout.

| Fault | At | Gap ms | Late requests, until recovery |
|---|---:|---:|---:|
| Pause for 2.4 s | 0 s | 86 | 27,149 |
| Kill | 9 s | 75 | 17,003 |
| Graceful restart | 32 s | 35 | 2,444 |
| Zone cut for 55 ms | 53 s | 131 | 37,699 |
| Pause for 2.3 s | 59 s | 130 | 23,127 |
| Zone cut for 5.8 s, in a run of `c86e4a8` | | 111 | 734,327, with the failed ones |

![Latency through five faults](../../docs/images/latency-through-faults.png)

The limit holds again in the second after each fault. Three later seconds missed it, with 21, 36 and 34 ms; in the last two a restarted node took its partitions back.

```sh
bin/velocity fault-test --rate 250000 --cpus-per-node 7 --duration 60s --faults kill,restart,pause,zone-cut --set ramp_up=8s --set warmup=15s --seed 816
```

## Maintenance under load

The commands of [backup](../../docs/operate/backup.md) and [scaling](../../docs/operate/scaling.md), run during `benchmarks/run`. No request failed. The disk does not fit 200 GB of state.

| Operation | Nodes, rate | Duration | p99.9 ms of the median second | Of the worst |
|---|---|---:|---:|---:|
| None | 3 × 7 CPUs, 250,000/s | 15 s | 9 | 12 |
| Backup of 1.9 GB, to tmpfs | The same | 18 s | 9 | 13 |
| Rebuild of an emptied node from 1.9 GB on, without the second of the kill | The same | 42 s | 12 | **22** |
| Drain of three nodes (near `7ab53c1`) | 6 × 3 CPUs, 100,000/s | 8 s | 19 | **49** |

## Overload

Commit `d721806`: `benchmarks/run --cpus-per-node 4 --rate 450000 --warmup 15s --duration 20s --set surge_duration=6s`. Offered
900,000/s, the nodes answered 854,558/s, and latency recovered 1 s after the surge.

## HTTP

Commit `d721806`: `benchmarks/http --cpus-per-node 8 --network-namespaces --warmup 8 --duration 5`. The loop is closed, so the
connection count and the latency bound these rates.

| Route | Connections | Per second | p50 ms | p99 ms |
|---|---:|---:|---:|---:|
| Single append | 768 | 102,700 | 6.6 | 14.7 |
| Batches of 500 | 24 | 835,000 events | 13.1 | 26.3 |
| Read | 768 | 152,000 | 4.6 | 8.5 |
