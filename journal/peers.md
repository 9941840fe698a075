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

## Open

Repeat on a quiet machine, with `--tune`: `valkey.primary_count=3`, `valkey.batch_interval=2ms`,
`hazelcast.client_properties=hazelcast.client.io.write.through=false` (backups acknowledge to the client, which saves
one hop), and `kafka.commit_interval=20ms`.
