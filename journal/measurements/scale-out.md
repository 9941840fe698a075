# Scale-out

Machines and method are those of [the scale-out page](../../docs/reference/scale-out.md). Rows are single runs of 12 to 15 s from empty state unless
they say otherwise. Equal runs on different machines differed by up to a factor of 2 in p50, so only runs on the same machines are compared.
All sections but the last describe earlier commits, whose clients sent writes to the owner, with an idle round trip of
1.5 to 2.3 ms between any two machines.

## Problem

The first run on separate machines had a p50 of 8 ms on 3 nodes at 100,000/s, and 19 ms on 12 nodes at 300,000/s, which is less
load per node. With N nodes, S shards a node, P partitions and C clients, we listed what a shard does per second:

| Work | Before | Now |
|---|---|---|
| Socket writes for deltas and proofs | up to 1,000 × (N − 1) | 2,500, or 200 × N ÷ S if that is more |
| Socket writes to clients | up to 1,000 × C | 10,000, or 333 × C if that is more |
| A client's socket writes | up to 1,000 × N × S | 12,000, or 333 × N × S if that is more |
| Proof entries | 1,000 × P × replicas of the shard | at most 1,000,000 |
| Outbox memory of a replica | at least 4.6 KB × P | follows the undelivered deltas |
| Delta batches, acknowledgements, trim entries | per pair of partitions, but at most one per delta | unchanged |
| Heartbeats, clock samples | per replica, only to its two peers | unchanged: independent of N |

## Bottleneck 1: packets between all nodes

The write limit of [write pacing](../design/write-pacing.md) was a pause of at most 1 ms, so beyond ten sockets it limited nothing. Two changes,
measured together: `PeerBatcher` lets one shard send the whole node's deltas and proofs to a given node, at a limited rate, and
`PacedEventLoop.writeDeferrable` holds writes between clients and shards for up to 3 ms while replication continues.

| Cluster, offered rate | Variant | p50 ms | Default merchant read, p50 ms | TCP segments/s of a machine |
|---|---|---:|---:|---:|
| 12 × 4 cores, 600,000/s | Before | 19.2 | 80 | 65,000 |
| | Both changes | 15.6 | 83 | 55,000 |
| | The same with a third of the write limits and a proof round every 2 ms | 14.6, 14.1 | 47, 50 | 43,000 |
| 12 × 8 cores, 1,000,000/s | Before | 24.8 | 93 | 114,000 |
| | Both changes | 21.0 | 59 | 91,000 |
| | The same with the lower limits | 17.8, 18.8 | 52, 57 | 77,000, 73,000 |
| 48 × 4 cores, 1,600,000/s | Only the client's deferral | 134.8 | over half time out | 91,000 |
| | Both changes and those of bottleneck 2 | 61.2 | 306 | 75,000 |

The lower limits are not the default: they suit this network, whose packets cost several times those of a network card.
Segments include the tunnels' own. Neither change alters a cluster of three nodes with a few clients, so its CPU per event is unchanged.

| Other option | Verdict |
|---|---|
| The source's follower in the destination's zone sends the deltas | Not built. It cuts a node's delta links to a third, but adds a hop and a second path to time out. Up to 48 nodes, a three times longer interval saves as much at about the same delay |
| Connections between nodes that carry both directions, so that acknowledgements ride on data | Not built |
| CUBIC instead of BBR | No gain: p50 14.3 against 14.1 ms, and 19.8 against 18.8 ms. We had guessed that BBR's window held packets back; it was 11 to 18 with at most 4 in flight |
| Keeping idle CPUs from halting | Much worse: p50 19 against 10 ms on 3 nodes, 33 against 17 ms on 12, with 8 to 14% steal time |

## Bottleneck 2: work for each pair of partitions

Three nodes at 100,000/s, two runs each (the last column on other machines), in CPU µs per authorization on all nodes:

| Partitions (replicas per shard) | Before | Rounds spaced by their cost, 32 waiting proofs, pooled chunks | Also flat arrays |
|---|---|---|---|
| 6 (3) | 36.7, 38.1 | 38.2, 39.7 | 39.0, 38.8 |
| 48 (24) | 57.5, 59.3 | 58.4, 53.3 | 54.6, 52.8 |
| 192 (96) | 68.0, 69.4; shards saturated | 67.2, 68.2; shards saturated | 67.5, 70.7; shards saturated |

We expected the spacing to remove most of the difference. It did not show in CPU time; with 192 partitions it only took the p50 of
bounded-stale merchant reads from 689 and 46 ms to 22 and 74 ms, which is within the noise. The profile then had a fifth of a shard in
`SecondaryFreshness.confirmSource`, which followed three pointers per pair to find an empty queue, and 8% in a map lookup per
acknowledgement. Those now read arrays. Both steps
together save about 8% with 48 partitions. With 192 the shards stay saturated, at a p50 of 56 and 112 ms instead of 131 and 226. What remains is mostly apply: with 48 partitions it took 41 to 50% of shards that were 1.7 times as busy,
against 36 to 38% with 6, probably because an entry of a few events has little to prefetch.

## Bottleneck 3: the test network

Packets pass through tunnel processes on each machine. Under load these and the kernel take up to 1.7 of a node's 4 cores, and the
host's own meter showed the busiest machines at 98% while they counted under 3.1 busy cores. A TCP handshake, which runs no code of
ours, shows what that does to latency:

| Machines | p50 ms | p99 ms |
|---|---:|---:|
| Idle | 1.5 to 2.3 | 2.2 to 4.1 |
| 3 × 4 cores at 100,000/s | 1.5 | 5.0 |
| 12 × 4 cores at 600,000/s | 1.9 to 2.6 | 10.8 to 14.1 |
| 12 × 8 cores at 1,000,000/s | 5.2 to 5.8 | 15.1 to 19.8 |

An authorization needs two round trips, and no setting that we tried met 20 ms at p99.9. The closest was 20.4 ms, on 3 nodes at
50,000/s with the lower write limits. The first write to a page is also slow on these
machines: a generator took over 24 s to touch an 8 GiB heap.

## Bottleneck 4: clients × shards (not removed)

At 48 nodes each of 31 clients has 96 connections. At 3,200,000/s a connection carries one authorization per millisecond, so even
with the 3 ms deferral a packet holds about four requests, against dozens on 3 nodes. A machine sends 68,000 segments/s there against
31,000, and saturates at a lower rate although Velocity's own CPU per authorization is the same.

| 48 nodes | p50 ms at 1,600,000/s | Acknowledged of 5,400,000/s |
|---|---:|---:|
| Deferral of 3 ms, deltas at least every 5 ms (default) | 59.9 | 4,261,000 |
| Both 10 ms | 45.3 | 4,425,000 |

A longer deferral lowers latency here but hardly the saturation, since overloaded threads batch by themselves. So packets do not explain
all of the loss: with an even spread the slowest of 48 machines bounds the cluster too, and we did not separate the two. The default
stays, because on a real network 10 ms twice would be the whole latency limit. Not built: one connection per node instead of per
shard, which divides the packets by S for a thread hop.

Two earlier overload runs of 48 nodes are left out of the data, because their generators started 10 and 40 s apart. The first summed to
4,043,000/s of 4,800,000 offered; before the changes above that offer gave 3,573,000/s.

## State size

Cost per event was flat from under 17 GB to 200 GB of records, and the oldest charges were refunded as fast as new ones. Three things
were not good:

- A slow machine keeps its share of partitions. In the fill, one owner had logged a third less than the others after a minute. Two nodes fell
  out of the log and had to copy checkpoints, which is why they were late after the restart. A partition of the slower one reached
  epoch 27.
- A rebuild ran at 37 MB/s on average against a limit of 128 MiB/s. In one sample the sender's disk was 6% busy and the receiver's 16%, so we
  suspect the tunnel, but did not confirm it.
- The key filter takes 3.5 bytes of memory per stored record. For months of charges that, not the disk, decides the
  [size of a cluster](../../docs/operate/capacity.md).

## After writes moved to the client's zone

Commit `d721806`. We expected lower latency and a better curve, because a write crosses zones once and a client writes to a third as
many sockets. **Neither showed on this network.** The columns are not a controlled comparison: the old commits were not run again, the
machines differ, the round trip between zones is now set to 3 ms, and the curve has more and larger generators.

| Measure | Old (`e04f052`, `1ace962`) | New |
|---|---|---|
| Saturation of 3, 6 and 12 × 4 cores, thousands/s | 392, 843, 1,590 | 385, 721, 1,412 (of 1,600 offered; before, of 1,800) |
| Saturation of 48, thousands/s | 4,261 of 5,400 offered; 68% of linear | 3,734 of 4,658; 61% |
| 48 nodes, acknowledged thousands/s | 3,127 of 3,200 | 2,728 of 3,105 |
| 3 × 4 cores at 100,000/s: p50, p99.9 ms; CPU µs | 11.5, 30; 34.8 | 12.2, 64; 37.5 |
| 48 nodes at 400,000/s: p50, p99.9 ms; segments/s of a node | 36.3, 122; 72,400 | 38.2, 208; 72,500 |
| 12 × 8 cores at 1,000,000/s, full window: p50, p99, p99.9 ms | 27.9, 66, 87 over 90 s | 27.5, 67, 124 over 300 s |
| Moves: p99.9 ms of the median second; longest gap ms | 79 to 112; 246 | 72 to 145; 590 |
| Rebuild, MB/s | 37 (`93d5c47`) | 60 to 76 |

The design assumes that a hop inside a zone is nearly free. Here it passes the same tunnels: at 1,000,000/s on 12 nodes a handshake
took 6.4 ms at p50 inside a zone and 11.8 ms between zones, together two thirds of the p50 of 27.5 ms. A node also sends no fewer
segments than before. With 48 nodes the handshake between zones took 9 to 26 ms at p50.

| Tried on 8 cores | Result |
|---|---|
| No added delay between zones, same machines; p50, p99.9 ms | Little change. 3 nodes at 250,000/s: 11.9, 60 against 14.0, 55. At 500,000/s, with a starved generator: 19.7, 403 against 20.9, 489. 12 nodes at 1,000,000/s: 29.3, 216 against 31.8, 141 |
| `pin_threads` at 250,000/s, alternating twice on the same machines | p99.9 of 54 and 64 ms against 103 and 157; p50 of 15.3 and 15.2 ms against 11.0 and 15.3 |
| `pin_threads` at higher rates, one run each with 8 s of warm-up after the ramp, on warm nodes | No gain in the tail: p99.9 of 128 against 116 ms at 500,000/s; 514 ms and 719 refusals against 260 ms and none at 750,000/s; saturation of 803,000 against 901,000/s, with more steal time |

**Rebuild rate.** One bare TCP connection carried 38, 47 and 58 MB/s between idle nodes and 51 MB/s under load, which is the order of the earlier
37 MB/s. The rebuilt node was ready after 247 s, while the state grew from 14.7 to 18.7 GB. It fetches two partitions at a time, and both
came from the same source nearly throughout: ten partitions from one node at 21 to 42 s each, then five from the other at 15 to 18 s. Each
fetch thread also took about 3 s between two transfers. Not tried: one fetch from each source at a time.

**What failed in the measurement.** The rates ran on a fixed schedule without a barrier, and two generator machines fell 45 s or
more behind it.

- Rows of the curve count only the generators that ran together, so some offer less than planned. With the late generator, p99.9 was
  221 and 1,238 ms on 12 nodes at the second and third rate, and 2,018 ms on 48 nodes at the second.
- 24 nodes have no saturation figure. At 2,400,000/s the generators split into two groups 44 s apart; the larger one got all of its 1,730,000/s.
- The highest rates of 24 and 48 nodes hit the harness's timeout before their verification and are left out, as is the late generator
  of two other runs. Every report that was completed has 0 violations.
- A pinned run of 12 nodes is left out, because one generator started before the nodes listened.
- The worst second of the resize run, 631 ms, came before the first move. We did not find its cause.

## After deltas moved into the zone

We expected [subscriptions](../design/secondary-keys.md#deltas-from-the-same-zone) to remove most packets between nodes, since a node now sends deltas to 15 others instead of 47. The
batcher's rate limit had already bounded those packets, so the gain is small. 48 nodes and 24 generators, the two commits alternately on the same machines:

| Offered/s | Measure | `9f35b39` | `d721806` |
|---:|---|---|---|
| 1,550,000 | p50 ms | 54, 51, 48 | 55, 55, 49 |
| | p99.9 ms | 629, 364, 740 | 442, 247, 568 |
| | Thousands of segments/s of a node | 73, 74, 73 | 76, 79, 82 |
| 4,800,000 | Thousands acknowledged/s | 4,215, 4,333, 4,356 | 3,936, 4,125, 4,112 |
| | CPU µs per authorization | 19.6, 18.5, 18.9 | 21.0, 20.0, 20.2 |

**The tail at the lower rate is worse in all three pairs.** The cause is unknown; the client's shorter ramp, which returns writes to a slow follower sooner, is a candidate.
A handshake took 15 ms at p50 there, inside a zone too. With 48 generators offering 6,000,000/s, 4,186,000/s were acknowledged. Seven more clusters of three nodes saturated at
361,000 to 443,000/s; against their median, 48 nodes reach 65% of linear.

## Twelve nodes with the history store

**Question.** Do twelve nodes acknowledge 90% of four times the saturation rate of three, with the hot merchant? On one machine of 32 CPUs, twelve nodes and their clients fill the machine before any node saturates, so that run could only compare CPU time. The smallest cluster that answers it has twelve nodes and twelve generators of 4 cores.

**Runs.** Commit `f53f26f6`, in this order, by the method of [Scale-out](../../docs/reference/scale-out.md). Each cluster was new, and its first run also warmed it up. Latencies are those of the median generator. No run had a violation.

| Nodes | Offered/s | Acknowledged/s | p50, p99.9 ms | Errors of all kinds of requests | Steal time of the nodes |
|---|---:|---:|---|---:|---|
| 4 × 3 | 1,560,000 | 1,559,000 | 26, 201 | 44,114 | Not recorded |
| 4 × 3 | 2,760,000 | 2,709,000 | 74, 2,001 | 845,406 | Not recorded |
| 12 | 1,560,000 | 1,549,000 | 40, 2,001 | 205,447 | Not recorded |
| 12 | 2,760,000 | 2,338,000 | 35, 2,001 | 7,902,205 | 1 to 38% |
| 12 | 3,600,000 | No result | | | 1 to 39% |
| 4 × 3 | 1,560,000 | 1,556,000 | 18, 187 | 83,566 | Not recorded |
| 4 × 3 | 3,600,000 | 2,680,000 | 891, 2,001 | 16,550,321 | 1 to 31% |
| 12 | 1,560,000 | 1,562,000 | 30, 491 | 0 | Not recorded |
| 12 | 3,600,000 | 2,440,000 | 1,068, 2,003 | 22,124,994 | 1 to 31% |

The run without a result was stopped after 120 s, while seven generators were still in their audits, in which each reads the feed of all twelve. The other five had acknowledged 220,000/s each on average.

**Answer.** 86% and 91%, so the target is neither clearly met nor clearly missed. Two pairs on hosts with this much steal time cannot separate those. Three nodes now saturate at about 675,000/s, where they reached 447,000/s before 0.1.0.
In the run of twelve nodes at 2,760,000/s, eight generators got 99% of their rate and four got 29 to 69%. Those four had send delays of 170 to 730 ms, so part of that loss lies on the generators' machines. The shards of the nodes were 49 to 73% busy, and no node stood out as the hot merchant's.
