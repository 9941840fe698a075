# Peers

## Problem

Earlier trials of the peers ran on loopback with a generator of their own. A comparison needs the zone lab, Velocity's
traffic and the same limit, and each peer needs settings that suit a 2 ms round trip.

## Design

- The peers share the generator's arrival process, transactions and metrics (`PeerRun`), so the traffic cannot drift.
- The history checker needs log positions, which peers do not have. `SerialOrderChecker` uses the count as the position:
  the counts of a card's charges must be distinct, and each spend must be the previous one plus the amount.
- Each system and round gets a new generator JVM, so that no client library inherits another's threads or JIT profile.
- The clients' threads inherit their zone's network namespace. For Hazelcast and Kafka, `ss` in each zone showed
  connections from every zone's client address and none from the host, which would have bypassed the delay.
- The earlier Valkey client sent `WAIT` and then `WAITAOF` for each batch, because a replica reports an fsync only when
  it is asked again. Across zones that costs four round trips. Here a batch ends with `WAITAOF` alone, and one more
  connection per primary repeats a `WAIT` that times out after 1 ms.

## Tuning

Every row is one run, of 4 s unless stated, with 3 × 4 CPUs for the servers and 4 for the generator and the delay line. **The machine
was shared and had a load average of 33 to 105 on 32 CPUs.** The generator was late in every run and no system held the
limit, so only large effects mean anything. No answer was wrong, and no zone sent more than 15,000 packets/s.

| Peer and setting | Load average | Offered/s | Answered/s | p50 ms | p99.9 ms | CPU µs |
|---|---:|---:|---:|---:|---:|---:|
| Valkey, 6 primaries (default) | 54 | 10,000 | 10,000 | 10.4 | 50 | 247 |
| | | 100,000 | 100,000 | 21.4 | 58 | 45 |
| `polls_replicas=false` | 45 | 10,000 | 10,000 | 10.7 | 28 | 242 |
| | | 100,000 | 99,400 | 25.1 | 705 | 37 |
| `primary_count=3` | 33 | 10,000 | 10,000 | 10.9 | 42 | 143 |
| | | 100,000 | 100,000 | 19.7 | 65 | 28 |
| Hazelcast (default) | 42 | 25,000 | 25,000 | 5.4 | 28 | 89 |
| | | 100,000 | 98,000 | 71 | 445 | 42 |
| Members with `hazelcast.io.write.through=false` | 45 | 25,000 | 25,200 | 29 | 159 | 80 |
| | | 100,000 | 57,400 | 2,126 | 4,116 | 37 |
| Backups acknowledge to the client | 95 | 25,000 | 25,000 | 15.1 | 82 | 63 |
| | | 100,000 | 97,400 | 73 | 615 | 32 |
| Nagle's algorithm on members and clients | 105 | 25,000 | 25,000 | 13.0 | 70 | 68 |
| | | 100,000 | 53,200 | 2,003 | 3,256 | 52 |
| Kafka, `commit_interval=50ms`, `linger=5ms` (default) | 76 | 10,000 | 10,000 | 226 | 343 | 636 |
| | | 50,000 | 47,500 | 289 | 607 | 117 |
| The same again, for 10 s | not recorded | 10,000 | 10,000 | 359 | 619 | 457 |
| | | 50,000 | 19,500 | 8,864 | 14,443 | 240 |

- Valkey without polling had a long tail at 100,000/s, so polling stays. Three primaries used less CPU than six at about
  the same latency. Six stay, because three saturated at 109,000/s in the earlier trials and six at 207,000/s.
- No Hazelcast variant can be ranked from these runs, so the settings of the earlier trials stay. The delay line was far
  from its limit without Nagle's algorithm.
- Kafka with `commit_interval=10ms` and `linger=1ms`, the best latency on loopback, answered fewer than 1,000/s for its
  first 8 s or more in all three runs, and in two of them it never cleared the backlog of its priming traffic. The likely
  cause is that a commit takes longer than the interval, so that each transaction holds few records. On a quiet machine
  an interval between 10 and 50 ms may give a lower latency than the default.
- Hazelcast with 8 GB heaps took 50 s to start and 14 s to stop; with 4 GB, and the members killed at once, 19 s and 7 s.

## On a separate virtual machine

The machine of [docs/reference/performance.md](../../docs/reference/performance.md) ran nothing else, but its host did. "Steal" is the time for which
the 32 vCPUs waited for the host in a run. No answer was wrong in any run.

The first attempt (`08dd1ec`, `--poll-idle-cpus`, 3 s per rate) was spoiled by steal. It suggested only that Hazelcast is
better with backups that acknowledge to the client, which all later runs use. Valkey kept its defaults.

| Setting | Steal s | Offered, 1000/s | p99.9 ms |
|---|---:|---|---|
| Hazelcast, default | 116 | 50, 100, 150 | 94, 295, 121 |
| Backups acknowledge to the client | 62 | 50, 100, 150, 200 | 17, 47, 23, 125 |
| Valkey, default | 29 | 20, 50, 100 | 344, 62, 54 |
| `primary_count=3` | 51 | 20, 50, 100 | 195, 73, 1,003 |
| `batch_interval=2ms` | 178 | 20, 50, 100 | 743, 2,027, 1,435 |
| Velocity | 729 | 400, 500, 600 | 2,001, 2,001, 243 |

Rounds 1 to 3 (`29dd07c`, 4 s per rate) alternated all systems. Only round 2 polled idle CPUs, with no clear gain. Steal was
32, 14 and 1 s for Velocity and Valkey, and 14, 36 and 8 s for Hazelcast and Kafka, in about 2 minutes each. These rounds had
no step near Hazelcast's limit, so rounds 4 to 6 (`d3b36fe`, priming at 150,000/s, steal 38, 49 and 22 s) add it, on another
instance of the machine. The columns are those of [benchmarks/README.md](../../benchmarks/README.md).

```text
system    # offer  done   p50   p99 p99.9 CPUus limit
velocity  1   300   300   7.9  10.9  15.5  23.0 held*
velocity  1   450   451   8.5  12.1  16.6  14.3 held
velocity  1   600   601  10.2  18.5  23.1  13.7 miss*
velocity  1   750   738  86.9  2001  2001  12.1 miss*
velocity  1  1000   748   154  2001  2001  12.0 miss*
velocity  2   300   300   7.7  11.6  13.9  16.7 held*
velocity  2   450   451   8.2  10.8  12.3  14.3 held
velocity  2   600   600   9.8  15.5  18.2  12.3 held
velocity  2   750   751  21.6  63.5  80.7  10.5 miss*
velocity  2  1000   796   141  2001  2001  10.2 miss*
velocity  3   300   300   7.6   9.8  12.2  16.2 held
velocity  3   450   450   8.1  10.8  13.0  13.4 held
velocity  3   600   600   8.6  11.6  13.9  10.7 held*
velocity  3   750   750  14.8  47.1  54.2  10.4 miss
velocity  3  1000   960  58.2  2001  2001   8.7 miss*
hazelcast 1    50  50.1   3.1   6.5  15.4   101 held*
hazelcast 1    75  75.2   3.4   6.2   9.5  75.1 held*
hazelcast 1   100   100   3.4   7.0   9.9  62.2 held*
hazelcast 1   125   125   3.6   8.7  11.5  62.6 held*
hazelcast 1   150   150   3.8   8.7  11.1  46.7 held*
hazelcast 1   280   280   7.4  21.1  27.9  35.4 miss*
hazelcast 2    50  50.0   3.3  13.4  23.3   111 miss*
hazelcast 2    75  75.0   4.7  42.5  64.0  77.8 miss*
hazelcast 2   100   100   4.2  26.9  37.2  69.5 miss*
hazelcast 2   125   125   4.0  11.3  16.3  68.7 held*
hazelcast 2   150   150   6.1  33.1  50.3  51.3 miss*
hazelcast 2   280   280   9.5   129   168  35.6 miss*
hazelcast 3    50  50.0   3.1   6.0  10.9  99.8 held*
hazelcast 3    75  75.0   3.2   5.7   8.6  75.7 held
hazelcast 3   100  99.9   3.4   7.6  10.4  62.3 held*
hazelcast 3   125   125   3.6   7.6  10.1  63.3 held*
hazelcast 3   150   150   3.7   8.3  10.7  47.3 held*
hazelcast 3   280   280   8.8  25.1  32.1  35.0 miss*
valkey    1     5   5.0   8.9  13.2  14.5   378 held
valkey    1    20  20.0  10.6  14.8  18.2   144 held
valkey    1    50  50.1  11.5  15.8  18.3  77.3 held*
valkey    1   100   100  13.4  20.3  27.0  50.4 miss
valkey    1   300   300  97.9   678   809  26.6 miss*
valkey    2     5   5.0  10.2  18.6  24.6   336 miss*
valkey    2    20  20.0  11.0  21.1  24.9   136 miss
valkey    2    50  49.9  15.1  42.1  63.4  64.7 miss*
valkey    2   100   100  17.7  32.3  43.7  45.4 miss*
valkey    2   300   266   850  1183  1285  31.2 miss*
valkey    3     5   5.0   8.7  13.1  20.2   355 miss
valkey    3    20  20.0  10.0  55.9  83.3   147 miss
valkey    3    50  50.0  11.6   128   161  75.6 miss*
valkey    3   100  99.9  13.3  22.4  28.5  49.5 miss
valkey    3   300   303  48.3   234   273  26.0 miss*
kafka     1    10   9.8   146   211   220   341 miss*
kafka     1   200   102  2080  3150  3211  37.3 miss*
kafka     2    10  10.1   142   212   225   401 miss
kafka     2   200   108  2001  2847  2882  38.7 miss*
kafka     3    10  10.1   137   203   218   302 miss*
kafka     3   200   126  1782  2630  2669  28.9 miss*
hazelcast 4   175   175   5.4  19.4  26.0  54.8 miss*
hazelcast 4   200   200   5.8  18.5  24.6  40.4 miss*
hazelcast 4   225   225   7.8  24.2  32.7  39.4 miss*
hazelcast 4   250   250  10.0  23.0  29.1  35.3 miss*
hazelcast 4   380   380  19.8  96.8   124  26.2 miss*
hazelcast 5   175   176   5.0  16.7  23.0  53.4 miss*
hazelcast 5   200   200   5.1  14.2  18.6  36.9 miss*
hazelcast 5   225   225   9.5  24.4  31.5  34.0 miss*
hazelcast 5   250   251   8.2  21.9  29.2  32.4 miss*
hazelcast 5   380   382  19.7  54.5  72.9  25.3 miss*
hazelcast 6   175   175   5.3  16.2  23.7  53.4 miss*
hazelcast 6   200   200   4.5  12.6  17.4  39.4 held*
hazelcast 6   225   225   5.1  14.8  19.7  36.1 miss*
hazelcast 6   250   250   6.5  20.1  27.2  34.6 miss*
hazelcast 6   380   380  16.4  58.3  89.9  25.8 miss*
```

Velocity's other short runs (`d3b36fe`) are each in docs/reference/performance.md, with at most 8 s of steal, except for these details:

- The first fault run had 30 s of steal. It gave the kills of 468 ms (8 partitions owned) and 254 ms (1), the restart (5) and
  the cut of 0.1 s. The generator's p99.9 send delay was 1.7 to 3.5 ms in the three runs with faults.
- Three faults hit a node that owned no partition and are left out of the table: a restart (gap 15 ms) and two pauses (61 and 8 ms).
- The overload run's first step, 300,000/s after only 5 s of JIT warm-up, missed the limit with a p99.9 of 40.7 ms.

## Open

The Valkey variants are not ranked, `kafka.commit_interval=20ms` is untried, and neither Hazelcast nor Valkey was driven
beyond its saturation.

## Rounds after the new functions

Three rounds each at `9fcd192`, with the JIT's [trap options](../design/failover.md#the-trap-options-removed), and at `5bdcecd`, without
them. In the latter, Velocity held 450,000/s once and Hazelcast 175,000/s twice. The generator was late in almost every step.

| At `9fcd192` | Rate | p99.9 ms, by round |
|---|---:|---|
| Velocity | 300,000 | 17.5, 20.1, 51.2 |
| | 400,000 | 26.9, 27.1, 27.7 |
| | 500,000 | 31.8, 26.5, 39.3 |
| | 600,000 | over 2,000, 90.6, 121 |
| Hazelcast | 125,000 | 15.6, 17.2, 29.4 |
| | 150,000 | 14.6, 13.2, 11.5 |
| | 175,000 | 28.0, 17.7, 16.5 |
| | 200,000 | 42.8, 26.2, 25.2 |

Without the options, Velocity's first step (350,000/s) still missed in every round, by more than the next step did in two. Why is not known.

With [local answers](../design/local-answers.md), background work on both spare CPUs and 20 s of priming, both steps held in all three rounds
([peers.csv](../../benchmarks/results/peers.csv)). The three changes were not measured apart.

## Rounds on a quieter host

With `8199399` twice and `d721806` once, Velocity held 450,000/s in every round (p99.9 16.4, 14.0 and 12.5 ms), and Hazelcast under 150,000, 150,000 and 175,000/s. The
[current rounds](../../docs/reference/performance.md#peers) ran on a busier host, where both held less.

## Aeron Cluster

A standalone trial showed that a service on Aeron Cluster is the fastest peer, so it became a system of `compare`. The service and
the settings are those of the trial's fastest runs. That trial rejected unbatched requests, Aeron's default MTU and receiver window, backoff idling,
dedicated driver threads and further shards; none of them was tried again.

- **Class path.** `aeron-all` contains its own Agrona, and `compare` starts Velocity's nodes from its own class path. The separate `aeron-cluster`
  artifact, which would share Velocity's Agrona, could not be resolved. The jar therefore has a directory of its own, and only Aeron's processes load it.
- **Snapshots** are requested during the measured traffic, and not after the last step as in the trial, so that the stall is in the row's latencies.
  The generator gave up 34 s after a step, which a snapshot of a full window outlasts. Raising `timeout` was rejected, because a refused request is
  recorded with that latency. A peer's run now waits 5 minutes for its last answers.
- **Clients** stay at two per zone, and may use any CPU of the generator. One per sender, on the sender's CPU as for Velocity, would double the number of batches. It is untried.

These checks ran on a loaded machine at 100,000/s or less, so they give no performance figure. No answer was wrong in any of them.

| Check | Result |
|---|---|
| `strace` delays each `fdatasync` by 300 ms on one member, for each member | The median latency rose above 300 ms for one member, evidently the leader, and did not change for the other two |
| The same on each pair of members | It rose above 300 ms for all three pairs, so an answer needs the leader's sync and one follower's |
| A snapshot under traffic, with one and with two shards | Answers stopped until it was written |
| A snapshot that delayed syncs lengthened to 45 s | The sessions survived, and the run completed |
