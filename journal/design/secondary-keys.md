# Secondary keys and the cost of apply

The queues, subscriptions and proofs of this entry were replaced by [delta streams](delta-streams.md).

## Problem

An event is acknowledged by its card's partition, but must also count exactly once for its merchant, which lives in another partition. Every
replica applies every event and one delta per event, so apply is the largest cost per event on a node. The goal was 500 ns for both together,
and 250 ns for validating a request and writing its command.

## Design

- Apply appends a delta to a queue per destination. Numbers follow from the log, so every owner sends the same sequence. The destination skips
  the numbers that it has and ignores a batch after a gap.
- A delta, an input in a checkpoint and an input of the digest have the same bytes, about 19 for the example schema. The destination copies a
  delivered delta into its next checkpoint without encoding it again.
- A batch is always applied to its end, so only its header carries a source offset and the schema version.
- The queue's chunks hold 128 sequence numbers each, not a fixed number of bytes. Finding the start of a retransmission is a shift and a mask.
- A delta is sent even if the event has expired at the source: the destination's log time may be earlier, and its window would miss the event.
- At 18 partitions and 1,000,000 events/s, a pair of partitions exchanges about three deltas per millisecond. Prefetching within one batch
  would overlap almost nothing, so apply flattens the appends and deltas of an entry into steps, and prefetches across commands.

## Measurements

`ApplyBenchmark` runs three partitions on one thread with 48 appends and about 48 deltas per entry. These runs have 6 million events, of which
the first half fills the window, so the window is smaller than a shard's at peak. It does not check answers; `ModelPropertyTest` does.

```
./mvnw -q -Dquick -pl processor -am test -Dtest=AppendTest
cd processor
class_path=$(sed -n 's/.*"surefire.test.class.path" value="\([^"]*\)".*/\1/p' target/surefire-reports/TEST-*.AppendTest.xml)
java -XX:+UseZGC -Xms1g -Xmx1g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "$class_path" com.nivaro.velocity.processor.ApplyBenchmark owner 6000000 48
```

The machine, a 32-vCPU AMD EPYC, was shared, with a load average of 15 to 44, and four runs went on at once. Equal code varied by up to 50%.
Each cell has three runs, in ns per append plus its delta.

| Phase | ns |
|---|---|
| Validate the request | 120, 139, 167 |
| Look up the recent record | 189, 207, 277 |
| Write the command | 28, 29, 55 |
| Write, validate and log delta batches | 70, 81, 102 |
| Apply on an owner | 1081, 1237, 1505 |
| Apply on a follower | 996, 1008, 1539 |
| Sweep | 83, 94, 142 |
| Apply on an owner without prefetching | 1715, 1768, 2824 |
| Apply on an owner with window updates and their prefetching removed | 506, 516, 776 |

Validation and the command meet their goal. **Apply misses its goal by a factor of 2 to 3.** Prefetching saves over a third. Windows are about
55% of what remains. The profile of the rest is flat: the record generation 16%, writing and reading variable-length integers 23%, the digest
8%, hashing keys 5%. An event takes 67 bytes of log with its delta, and 38 bytes of heap, which are the window chunks of the next checkpoint.

Two more experiments, before a later change to the window store:

| Experiment | Apply, ns | Result |
|---|---|---|
| 16 steps per prefetch group | 1249, 1362, 1398 | |
| 32 steps | 1210, 1244, 1245 | |
| 128 steps | 1040, 1181, 1310 | Chosen, though its gain over 32 is within the noise |
| Without windows, byte-by-byte integers | 365, 386, 496 | Kept |
| Without windows, branch-free integers in 8-byte words | 456, 494, 568 | No gain. The guess was that their lengths cause branch mispredictions. |

## What the tests missed

Dropping inputs from checkpoints 3 s before their expiry passed the first version of the model test, which restarted replicas too rarely
after a checkpoint. The test now reads every key after each restart. Applying one delta of an overlapping batch twice was caught from the start.

## Known costs

The outbox is on the heap and is copied into each checkpoint's metadata on the shard thread, so that pause grows with the backlog while a
destination is down. A checkpoint's window inputs are deleted together, so the longest window in a schema keeps the others' inputs on disk.

## A cut link between two owners

The independent check cut only the link between zones b and c. Every partition kept its owner and its majority, but deltas went
straight from owner to owner, so those between b and c waited for the whole cut. About two thirds of merchant reads failed, and
a long cut would have filled the outbox and refused authorizations.

| Option | Verdict |
|---|---|
| Move ownership to the zone that reaches both | Not built: it needs a view of all links, and puts all load on one node |
| Relay in the transport | Not built: it would hide the cut from elections and timeouts too |
| A follower passes the batch to its owner | Chosen, until [subscriptions](#deltas-from-the-same-zone) replaced it. The sender already tried the other replicas after a timeout |

The follower acknowledges from its own applied state, which is committed, so the owner needs no route back. A batch is relayed at
most once, so two replicas that each take the other for the owner cannot loop. The sender tries the owner again after 2 s, if
that link is up.

## Deltas from the same zone

A default merchant read took 11 ms at p50 and missed its limit at p99.9. It waits for the newest entry of every source to be committed at its
owner (a round trip), sent across zones, and committed at the destination. But a follower [commits that entry first](local-answers.md), and has the same deltas.

| Option | Verdict |
|---|---|
| Add the source's undelivered deltas to the answer | Not built: the value would no longer be the state at the reported position |
| A proof for the read's key only | Not built: it helps rare merchants, but the hot ones decide p99.9 |
| Followers push to the owners in their zone | Not built: every replica would have to track all owners, and the source's owner would have to guess when to step in |
| The destination's owner subscribes inside its proof requests | Chosen. Those already go to the zone's replica and fall back to other zones, so routing, relaying and per-pair acknowledgements were deleted |

Followers pass the delivered numbers to their owner, which trims. With 12 partitions, deltas and proof rounds now wait about 0.25 ms instead of 1 ms;
that part was not measured by itself. At 250,000/s, 10 s each, consecutive runs:

| Design | Authorization p50 ms | Default merchant read, p50 ms | By token, p50 ms | Cores of all nodes |
|---|---:|---:|---:|---:|
| Owner to owner | 5.2 | 11.6 | 5.1 | 7.0 |
| Subscriptions | 5.4 | 9.6 | 3.4 | 7.3 |
| Owner to owner, before [Agrona](warm-up.md) | 5.7 | 12.4 | 5.2 | 7.2 |

Their p99.9 was 24, 31 and 27 ms, which the host's stalls decided. A default merchant read depends on every shard of the cluster, so each stall of
any of them delays all such reads. Without any pacing its floor is about 6 ms, which is the goal.

An independent review found two defects that 4,000 simulator seeds had not. A replica that had missed an accepted data loss could deliver the deltas of lost
events; a replica now sends only if it was proven current within 1 s. And without the relay, an owner that reached no replica of a source stopped
that source's deltas; it now hands over. After a retransmission, one batch is outstanding at a time.

## Proofs per key

We had rejected a proof for the read's key, because hot merchants decide p99.9. But under a tenth of the reads have a delta in flight, so the slow path's p99 would
decide it instead of its p99.9.

| Option | Verdict |
|---|---|
| The request names the keys of waiting reads | Not built: rounds are shared, and reads arrive after they are requested |
| Each source keeps the last offset per bucket of key hashes | Not built: 1,200 deltas in flight need 64,000 buckets, and a cache miss per event |
| The proof lists 16-bit fingerprints of the undelivered deltas | Chosen. Routing has already computed the hash, and no stored format changes |

Consecutive runs of 15 s at 250,000/s, in which the host favoured the second:

| Proof | Default merchant read: p50, p99, p99.9 ms | Authorization p99.9, maximum ms |
|---|---|---|
| Per key | 5.3, 9.9, 16.2 | 11.1, 27.8 |
| For all keys | 9.0, 12.0, 15.3 | 10.2, 15.9 |

The [long runs](../../docs/reference/performance.md#long-runs) have the tail. Writing the fingerprints one by one took 1.6% of a shard at 1,000,000/s; they are now copied by chunk, which was not
measured again. Restored deltas and coverage announcements match every key. An independent review found no violation.

## A source that is connected but not current

With zone b cut from nodes 1 and 3 of six, node 5 reached only node 2 of the replicas on nodes 1 to 3, and node 2 had no majority. Node 5 counted the
connection as reachability and kept its partitions, so their deltas stalled and 6 to 16% of merchant reads failed in every zone.

| Option | Verdict |
|---|---|
| Relay requests, proofs and batches through a peer | Not built. It also covers cuts in which every replica misses some source, but it adds a second route to messages that are about to be redesigned |
| A source is unreachable if no replica has given a proof for 1 s | Chosen. A proof needs a majority, so it shows what a connection cannot |
| Keep one penalty bit for peers and sources | Rejected: while a third node is down, both remaining replicas have that bit, and nothing moves. The penalty now counts sources |

Followers count a source after 500 ms and owners after 1 s. Otherwise an owner could notice a complete outage of a source one round before its followers, and hand over for nothing.

The fallback also alternated between the two other zones, so with one of them cut off, every second round went unanswered. A shard now asks both, and keeps the first that answers.

## Partial answers

With one replica set down, every default or bounded read of a secondary key failed, also where the key's own partition was available.

| Question | Decision |
|---|---|
| What does `staleness_ms` cover? | All sources, so its promise holds word for word for a caller that ignores `missing_sources`. Covering only the others would have kept it within the bound, but made it false |
| May a token of a missing source be skipped? | No, that would break P5. The token of a new authorization is of an available partition anyway |
| When is a source missing? | After 500 ms without a proof, or half of the read's timeout. The first rule alone fails short reads at the start of an outage, and the second alone delays every read of the outage |
| May a cut-off replica answer? | No. It would list every source, while another zone has a complete answer |
