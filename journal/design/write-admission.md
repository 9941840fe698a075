# Admission of writes by the time that a queue takes to drain

**Problem.** With 6 million stored events, a `filter_budget` of 1 MiB and 3,000 disk reads/s per node, a partition acknowledged nothing for 15 to 26 s of a 30 s run, at 30,000 appends/s
or at 13,000/s after the loss of a zone. Admission counted 16,384 pending writes however slowly they drained. Once that queue was longer than the timeout, each write was read from disk and then refused.

The simulator showed the same collapse in two more queues. Answers within the timeout of 2 s, by second (`WriteOverloadTest`):

| Queue | Offered; capacity | Before | After |
|---|---|---|---|
| Disk lookups | 500/s; 200/s | 185, 196, 200, 158, 83, 175, 220, 93 | 188, 197, 199, 200, 190, 204, 201, 199 |
| The latch of one record that is on disk | 500/s; 25/s | 22, 23, 2, 0, 0, 0, 0, 0 | 22, 23, 23, 22, 23, 23, 23, 22 |
| Replication over a slow link | 2,000/s; about 380/s | 398, 377, 177, 0, 0, 0, 0, 0 | 388, 378, 363, 368, 374, 377, 361, 360 |

In the first row, hand-overs of ownership emptied the queue now and then, which hid most of the collapse.

## The rules

| Queue | Rule |
|---|---|
| The storage's own, which all partitions share | `LookupQueue` limits the writes in it, and adapts the limit to a latency of 100 ms. A fixed limit is too low for a fast disk, or too high for a slow one with many partitions. |
| Waiting for the storage, for appends and apart for decisions | Refuse at arrival if the queue takes over half of the timeout, or over 500 ms. Without that cap, an import with a long timeout would lock out every authorization. |
| Latches, and the record budget | A write that leaves the queue while others wait needs a quarter of its timeout left. |
| The log | `LogBacklog` refuses if the pending writes take over half of the timeout. It has no cap and always admits 256: where a commit is slow whatever its size, refusing only shrinks the entries. |
| Deferred for a new owner or schema | Expired writes are removed before validation, and when the queue is full. |
| Forwarded | The owner's rules apply, and its refusal is passed on. |

`DrainRate` measures only while a queue stays backlogged, and gives no estimate for the first 250 ms. The throughput of a queue that keeps up is its arrival rate, and says nothing of its capacity.
A stall of all disks for 80 ms at 90% utilization therefore causes no refusal.

## What failed

- Dropping only expired writes does not help: in a standing queue, the next one has a millisecond left.
- The first version checked the quarter again after the disk read, and so refused every write that had just passed it. The second row stayed at 0. The margin now applies once for each wait.

## Real processes

The case above, on 4 CPUs of a busy machine:

| Case | Longest gap of a partition before | After | Disk reads/s |
|---|---|---|---|
| 30,000/s | 14.8 to 22.9 s | 0.46 s | 8,781 of 9,000 |
| The same, later, on a larger store and a busier machine | | 0.16 s | 5,980 of 9,000 |
| 30,000/s with a timeout of 60 s | 0.5 to 0.7 s | 1.14 s | 8,761 of 9,000 |
| 7,000/s, within the capacity | 0.3 s | 0.07 s, and no error | 3,299 |
| 13,000/s and a killed node | 22.1 to 26.3 s | 0.14 s | 5,624 of 6,000 |

**Cost.** A write that reads no disk pays two comparisons. A burst that would have finished in the last quarter of its timeout gets `overloaded` instead, and so does one that queues over 500 ms of lookups.

**Open.** A sixth to a half of the failures with a timeout of 2 s were `outcome_unknown`. An owner hands its partition over after a wait of 300 ms, also when every disk is overloaded,
and the logs show such a change every few seconds. That is the likely cause of those failures, and of the second run's idle third of the disks.

## A shard that is short of CPU

**Problem.** The rules above see only the owner's queues. When the CPU is the limit, the backlog is in the sockets instead, and only the clients' `maxInFlight` bounds it. With enough in flight, each
request was read just before its timeout.

Three nodes with one CPU each ran only profiled first-tier code, so that one generator could overload them. They answer 55,000 to 65,000/s. The rate rose from 25,000/s to 100,000/s for 12 s, with up to 2 million requests in flight. The machine was busy, and the generator late in every run:

| Nodes | Answered per second in the surge, two runs | Median latency while no more than half failed | Seconds until the median is back |
|---|---|---|---|
| Release 0.3.0 | 53,500; 63,500 | 1.7 to 2 s, once the queue is full | 4; 3 |
| With `LoadShedder` | 56,800; 46,400 | Mostly 170 to 840 ms | 1; 1 |

So it gains latency and recovery, and no throughput: every excess request now reaches a node and is refused there, where many used to time out in the client.

On a quiet machine, nodes of 4 CPUs at 450,000/s were offered 1,170,000/s for 7 s. They answered 797,000/s, and from 1 s after the surge at most 0.4% were late. That is one run, with windows of 20 s.

| Option | Verdict |
|---|---|
| Refuse above a fixed queueing delay, as CoDel does | Rejected on paper: a bulk load keeps a standing queue on purpose, and would get errors that it never had |
| Refuse at half of the timeout | It keeps the throughput, but leaves 1 s of backlog, which takes over 3 s to drain at 77% utilization |
| Start at half of the timeout, then keep 1/32 of it until the overload ends | **Chosen** |
| Use the delay alone as the signal | Rejected on paper: a pause or a slow link would turn late answers into errors. The shard must have had unread input or long iterations for 500 ms |

**Stalls.** 16,384 pending writes are 200 ms of a partition at 1,000,000/s with 12 partitions, and half of that with 6. The limit now rises to what the partition commits in 300 ms. Four stalls of all disks for 80 ms at
1,000,000/s each made about 150,000 authorizations late, and none failed. The client's default `maxInFlight` stays: one client has one I/O thread, which cannot send 65,536 requests in 100 ms.

**Blocked reads.** Each change of a replica's progress checked all of them again, which took 35 to 70% of an overloaded shard in one profile. Above 256 of them, a read now waits for half of its age until its next check.
That collapse did not recur with or without the change, so its gain is not measured.

## Followers that fall behind in a long surge

**This target is missed.** Three nodes of 3 CPUs and 2 shards at 330,000/s were offered 891,000/s for 8 s, on a quiet machine. They answered more than before the surge, but the limit did not hold in the 8 s after it.
With timeouts of 25 ms, and 300,000/s before and after, [latency recovered after 1 s](client.md#on-real-nodes), probably because the clients' own limit keeps the queues short.

A temporary build logged each shard's iterations, and for how long its replicas had not been proven current. That time rose to 7 to 11 s on most shards, and many iterations took 20 to 80 ms. In the samples, no owner was refusing for its checkpoints or its log.
A commit needs a follower's sync but not its apply, and a follower takes 32 MiB before it pauses its owner. So the cluster acknowledges more than its followers can apply, and they pay that back after the surge.

The first guess was the [budget of a catch-up](returns-and-moves.md#a-budget-in-time). Each row is one run, and a failed authorization counts as 2,000 ms.

| Budget of a lagging voter | Answered per second | p99.9 ms in each second after the surge |
|---|---:|---|
| As long as the other work, up to 10 ms (kept) | 564,776 | 2,000, 2,000, 1,067, 354, 108, 76, 30, 37 |
| The same, again | 516,791 | 2,000, 2,000, 1,300, 2,000, 2,000, 2,000, 2,000, 1,026 |
| Up to 100 ms | 611,865 | 2,000, 455, 208, 155, 172, 49, 44, 53 |
| A quarter of the other work | 592,142 | 2,000, 2,000, 152, 248, 160, 151, 88, 90 |

Neither variant prevents the lag, and the two runs of the kept budget differ by more than a variant gains. The runs ended before a recovery, so its time is not known.
Not built: an owner that refuses writes while both followers are behind in applying, or a much smaller backlog at which they pause it. Either must still ignore one slow node.
