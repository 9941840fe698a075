# Answering from the client's zone

Three nodes of 7 CPUs and 4 shards in the zone lab, 15 s from empty state, one run per row unless stated.

## Problem

Two thirds of the clients are outside the owner's zone and paid two round trips: a floor of 4.7 ms and a p50 of 8 ms. Every client also
wrote to every shard of every zone, so the [write limit](write-pacing.md) held each hop for up to 1 ms. A host stall of 12 ms then made a
request late, and 2,000 connections saturated the delay line.

## Options

| Option | Round trips | Verdict |
|---|---:|---|
| The client writes to the owner | 2 | The design up to `938711f`, and still the fallback |
| The local follower is a proxy for request and answer | 2 | Not built: it saves packets only, and adds two hops |
| The client writes to the owner, and the follower answers | 1 | Not built: the follower would have to find the client's connection, and packets stay as many |
| The follower forwards, commits by itself, and answers from its own apply | 1 | Chosen |

Apply is deterministic, so any replica can compute the answer. The owner only tells the follower which command of which entry each
forwarded request became, in the same packet as the entry.

## Why a follower may commit

An entry of the current epoch that two of three zones have synced is committed, whoever knows it. Three things had to change with that:

1. **Read index.** A follower can answer before the owner's commit index covers the entry, which is why [we had rejected this](replication.md#considered-not-built).
   A freshness round now waits for the durable index that the owner had announced when it started. The cost: while no follower can sync,
   default reads wait too. Such an index can name entries that never commit, so a later proof supersedes an earlier, higher one.
2. **An owner that loses its disk.** Its announcement could arrive after it has been verified without the entry. A follower therefore uses
   an announcement only if it echoes a round that started after that node's last nonce.
3. **Membership changes.** Nothing is announced while the configuration is joint or uncommitted.

Forwarded writes are numbered per follower incarnation and epoch, so a replayed batch cannot be both refused and logged.

## Measurements

| Rate | Design | p50 ms | p99.9 ms | Default merchant read, p99.9 ms | CPU µs | Delay line, cores |
|---:|---|---:|---:|---:|---:|---:|
| 250,000 | To the owner | 7.98 | 13.9 | 21.7 | 24.8 | 1.88 |
| 250,000 | Forwarded | 5.13 | 10.0 | 17.4 | 27.6 | 1.45 |
| 250,000 | Forwarded, twice the write limits; not kept | 4.32 | 9.5 | 17.3 | 35.9 | 1.74 |
| 250,000 | Forwarded, higher limits, deltas and proofs every 0.5 ms; not kept | 4.54 | 12.2 | 21.0 | 32.7 | 1.64 |
| 1,000,000 | To the owner | 9.62 | 20.6 | 33.8 | 13.9 | 1.98 |
| 1,000,000 | Forwarded, two runs | 11.7, 7.98 | 222, 193 | 401, 219 | 14.4, 13.8 | 1.46 |

The forwarded rows include direct checkpoint writes and [larger prefetch groups](thread-placement.md#a-fifth-shard-on-seven-cpus).
With 2,025 connections on 5-CPU nodes, p99.9 fell from 19, 21 and 47 ms to 12.6 ms.

**The trade-off is at the top rate.** Copying requests costs about 2.5% of a shard, and shorter pauses make smaller entries. Four shards were 85
to 88% busy at 1,000,000/s instead of 80%, and in both runs a shard fell behind after 30 s. Seven CPUs now need a fifth shard for that rate.
We kept forwarding, because neither design held 1,000,000/s, and it is faster at 250,000/s and has the lower median up to 750,000/s. On
[separate machines](../measurements/scale-out.md), where a hop inside a zone costs over half as much as one between zones, it gained nothing.

## Failures

A write now depends on two nodes, so a paused node also delays its zone's writes to the other owners, until the client gives up on it after
200 ms. A shorter hedge was rejected: its second attempt can be answered `duplicate` in a healthy cluster.

A restarted node is current long before its JIT has finished, so a client returns its writes to the local replica over 10 s. With five shards,
a fixed pause of 100 ms instead made 104,000 and 98,000 requests late in the first two faults, and the ramp 89,000 and 86,000, on another machine:
no clear gain by itself. The shard count mattered more.

An independent review found no violation of a promise. It found a retry loop without back-off while the owner was unreachable, resends
during a planned handover, a replayed reply that ended other requests, and a changed peer format under the old version number. All are fixed. Two findings
remain: a forwarded write that takes over 1 s is retried and can be answered `duplicate`, and a zone's clients share one admission reserve at the
owner for their first attempt.

## Worse runs

On a host with more contention, before the larger prefetch groups, 10 to 20 s each:

| Rate | p99.9 ms |
|---:|---|
| 250,000 | 13.3, 23.7 and 30.1; 21.2 with twice the write limits |
| 750,000 | 44; writing to the owner, over 2,000 |
| 800,000 under the profiler; 1,000,000 twice | Over 2,000, with refusals |

On the quieter host, 2,025 connections with 7-CPU nodes, which leave the generator fewer CPUs, missed at 20.6 ms.
