# Delta streams and the spilled outbox

## Problem

Deltas, proofs, trims and reads took 560 ns per authorization and node in a profile at 700,000/s. Subscriptions, proofs and batches each named a pair of
partitions, so 192 partitions cost 1.8 times the CPU of 6. The outbox was on the heap and in every checkpoint's metadata: with one replica set down, the
others ran out of heap or refused all appends within minutes. [Secondary keys](../../docs/internals/secondary-keys.md) describes the result; [the earlier entry](secondary-keys.md) has what came before.

## Roofline

A delta is about 20 bytes. Every replica hashes its key, copies it twice and into native memory, and copies a notice; a third of them also validate and copy it.
That is about 100 instructions and under 2 cache lines per delta, so 40 to 60 ns if the lines are in a cache. With many partitions a run has one delta, and each
structure per pair of partitions adds a miss. A read needs two misses in the windows, which overlap if reads are answered together.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What does a proof list? | Every pair, as before. The pairs with undelivered deltas. Each run once, in a stream | The stream. The second would repeat a run in every round while it is in flight |
| How is a gap found? | A counter per stream. The source's offsets | Offsets. They are equal on all replicas, so a change of supplier needs no handshake |
| Who repeats lost deltas? | The source, with a window per pair. The destination, by fetching | The destination. The source keeps nothing per pair, and one queue per shard gives fairness and the rate limit of a drain |
| Where do runs wait? | A buffer per pair (`e05985b5`). One log per source | One log; see the measurements. Buffers per destination exist only for what overflows |
| Where do they spill? | Files beside the window segments. Records of a new kind | Records. Checksums, transfers, backups, restores and the simulator's storage needed no new code |
| How is a spilled block found? | An entry per block in the metadata. Geometric marks and a binary search | Marks, because the metadata must not follow the backlog. A drain reads one record per block |
| Run headers in the log | Relative to the previous run, about 5 bytes. Absolute, about 11 | Absolute, so that apply still rejects repeats and gaps by itself. The relative form was not built |
| Validation of received runs | Replace it by a checksum. Keep it | Kept, once, in `Inbox.writeRun`. It took 25 ns of 2,700, and a bad delta in the log would stop all three replicas |
| `KeyFingerprints` | | Kept; see the measurements |
| `PeerBatcher` | Delete it and lengthen the tick with the node count. Keep it | Kept. Every shard still has messages for every node of its zone, so without it a node writes as many times more packets as it has shards. Not measured |
| Objects per read | Pool them | Not built. Preparing a read took about 10 ns per authorization; the misses in the windows were the cost, so due reads are prefetched together |

## Measurements

`ClusterBenchmark` runs three nodes of three shards on one thread in virtual time, at 1,000,000/s with the reads of `peak.yaml`. One core's caches then hold nine shards, so its times are
higher than a real shard's, most of all with many partitions. The machine was shared, at a load average of 40 to 125 on 32 CPUs; equal code varied by 40%. The stages are shares of an
async-profiler profile, in ns per authorization and node.

```
./mvnw -q -Dquick -pl engine -am test -Dtest=DeltaStreamTest
class_path=$(sed -n 's/.*"surefire.test.class.path" value="\([^"]*\)".*/\1/p' engine/target/surefire-reports/TEST-*.DeltaStreamTest.xml)
java -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -cp "$class_path" com.nivaro.velocity.engine.host.ClusterBenchmark 12 1000000 4
```

Each line compares two versions that ran at the same time.

| Partitions | Versions | Deltas | Reads | Everything else |
|---:|---|---|---|---|
| 12 | Pairs of partitions; streams with a buffer per pair | 477; 403 | 243; 162 | 2,045; 2,134 |
| 12 | Pairs of partitions; streams with one log | 604; 300 | 286; 142 | 2,094; 1,939 |
| | | 624; 211 | 283; 113 | 2,035; 1,590 |
| | | 551; 307 | 242; 164 | 2,125; 2,244 |
| 192 | Pairs of partitions; streams with a buffer per pair | 3,722; 2,050 | 1,082; 339 | 8,500; 7,248 |
| 192 | A buffer per pair; one log | 1,917; 1,289 | 298; 301 | 6,775; 6,389 |

Relative to everything else, deltas and reads together fell by about half with 12 partitions. We had expected the streams alone to do that. They did not, because appending to a
buffer per pair and keeping an object per open run missed the cache for almost every run. The second step also removes notices from the front instead of scanning them.

| Independent of the machine | 12 partitions: before, after | 192: before, after |
|---|---|---|
| Log bytes per event | 64.0, 62.3 | 76.1, 70.0 |
| Heap bytes per authorization and node | 446, 368 | 1,115, 718 |
| Default merchant read in virtual time: p50, p99.9 ms | 3.0, 5.5 both | 10.5, 20.5; 4.0, 8.0 |

Without fingerprints the p50 of a default merchant read at 250,000/s rose from 3.0 to 5.5 ms of virtual time, and p99.9 stayed at 5.5 ms. Their CPU time was below the noise.

### 192 partitions still miss their target

In the benchmark they cost about four times as much as 12, and four fifths of that is outside deltas and reads: apply 3,890 ns, replication 1,165 and the owner's path 1,100. An entry has
under three events there, so every stage misses the cache for each. Holding entries open for 4 ms gave 6,831 ns against 2,472 with 12 partitions, in one pair of runs.

A loopback cluster at 200,000/s, with 3 shards and a soft heap limit of 1 GiB per node, one run each at a load average of 60 to 75, in ns per authorization on one node:

| Partitions | Deltas | Reads | Apply | Replication | Rest of the shards | Other threads |
|---:|---:|---:|---:|---:|---:|---:|
| 12 | 416 | 247 | 1,920 | 440 | 4,105 | 4,906 |
| 192 | 1,497 | 1,124 | 2,980 | 1,000 | 3,418 | 22,792 |

The run with 192 was saturated by its collector and had timeouts, so its reads include rescans. Neither run had a violation, and neither is valid for latency. The probable cause of the collector's load is the
replication log's tail, whose limit of 8 MiB is per replica: in the benchmark with 192 partitions, 2.3 million `LogEntry` objects and their payloads were most of the live heap.

### Outages

| Run | Result |
|---|---|
| Six nodes, 48 partitions, two nodes down for 210 s, merchants of 250 digits | 12,454,000 appends, none refused. Native memory went up and down with the checkpoints, between 0.1 and 0.9 GiB. We stopped it during the recovery, at 8 GB of disk |
| The same for 70 s with heaps of 1 GiB | 4,476,000 appends. All merchants could be read 31 s after the nodes were started |
| Disks of 800 MiB that fill during the outage | The status named the disk and 320 MiB of backlog. 23 s after the nodes were started, the backlog had drained, 250 MiB were free again and appends succeeded. The merchants counted all 2,400,000 events |

The first run with full disks had no more free space when the backlog had drained. A checkpoint was requested only if the node was below its reserve at that instant, and
it was within 1 MiB of it. A backlog now gets a checkpoint whenever it has halved. The latency of requests during a drain was not measured.

## Rare bounded-stale reads

On 36 machines, bounded-stale reads of merchants lagged 66 ms at the median and 235 ms at p99.9. A shard had too few of them to profit from the round that each one requests, so they got the background round of every 100 ms: 50 ms on average,
plus the round's own time. A silent source was also noticed only by the next round. For 10 s after such a read, a shard now starts a round every 20 ms. In the simulator, reads 437 ms apart are at most 35 ms stale.
The run on 36 machines has not been repeated; its tail also had the stalls of the slowest of 48 sources.
