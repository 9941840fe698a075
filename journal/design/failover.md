# Failover

## Problem

At 250,000/s the longest gap of a partition was 254 to 468 ms for a kill (goal 100), 334 for a pause and 252 to 277 for a zone cut
(goal 250), and 48 for a planned restart (goal 20). One zone cut in a long run cost 909 ms.

All figures below are from the zone lab with four unpinned shards per node, at 100,000/s unless stated, on 26 vCPUs that builds kept
at a load average of 15 to 85. Most are single runs. They rank the causes; they do not show whether the goals are met.

## Where a kill's time went

Timelines came from temporary log lines in the owner, the client and the gap tracker. Times are milliseconds after the killed node's
last frame, at a load average of about 15. Both runs already had the silence detector.

| Step | Default JIT | Without traps |
|---|---|---|
| The followers suspect the node | 83 | 73 to 78 |
| Its connections are reset | 97 | 98 |
| A new owner for the first and the last partition | 105, 180 | 100, 103 |
| The last client has learnt the last owner | 203 | 140 |
| Every partition has answered | 343 | 147 |

- The guess about the reset was right: it came about 100 ms late even for a node with little state.
- The larger cause was not guessed. C2 had compiled the branches of an election as traps, so the shards fell back to the interpreter
  just when the clients resent their backlog. From the first new owner to the last answer took 238 ms, and 47 ms with
  `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. They were later removed: see below.
- The last client learnt the last owner 37 ms after its election. With the same options in the client's JVM, and the nodes' classes
  preloaded, that took 11 and 13 ms in two runs. The generator does not use them, since an application would not by default.
- `-Xlog:deoptimization` then still showed traps for unloaded classes, such as `Owner` on a node that had only followed. A node now
  loads the classes of its data path at start. This was not measured by itself.

## Suspecting a silent node

A lower election timeout would also depose an owner whose one shard has stalled. Instead a thread checks every 5 ms whether any shard
has had a frame from each peer. After 40 ms plus three times the longest recent silence, the shards react as to a reset. The PreVote
fails unless the other follower agrees. A silence is forgotten with a time constant of 30 s, and the first 3 s after a peer returns
are ignored: a cold node was silent for 180 ms, which would have turned the detector off for a minute.

On this machine the timeout was mostly 70 to 140 ms. On a quiet one the formula gives 40 to 55 ms.

| Run | Needless elections |
|---|---|
| No faults, 3,000/s for 200 s; three nodes, the generator and the delay line on two CPUs that builds also used. Silences reached 200 ms | 0, and no suspicion |
| The fault suite, 20,000/s for 200 s, load average 45 to 80 | 0 caused by a suspicion |
| An early version, load average 23, just after the traffic had ended | 1: a restarted node was silent for 90 ms |

The first long stall on a machine that was quiet before can therefore cost one election. The owner was not answering during it anyway.

| Fault, gap in ms | Before | After |
|---|---|---|
| Kill, alternating, load average 35 to 60 | 306, 365 | 145, 258 |
| Kill, load average 80, with a send delay of 139 ms | | 706 |
| Graceful restart and return, alternating | 83, 205 | 90, 93 |
| Zone cut of 2.7 s, 20,000/s | 255 | 102 |
| Zone cut of 52 ms, 20,000/s | 446 | 179 |

The 909 ms gap did not recur and is still unexplained. Two candidates remain. A short cut can cost more than a long one, as the last
row shows, probably because each direction of a link waits for its own TCP retransmission. And while a zone is down, every commit
needs both other nodes' fsync, so a stall of the shared disk shows in full.

## Handover and return

A new owner used to wait until its epoch's first entry was committed. It now proposes once all earlier entries are applied, which
after a handover is at once. That should save one commit, about 5 ms; the noise here was larger. Before that change, a graceful restart
had a gap of 28 ms, of which 14 ms lay between the first new owner and its first applied entry.

| Return of a restarted node | Gap ms | Slowest authorization, ms |
|---|---|---|
| Default JIT | 90 | 102 |
| Without traps; by chance, one partition came 290 ms before the rest | 48 for that one, under 30 for the rest | 57 |

So one partition now goes first, and the others follow after 1 s, 100 ms apart. A synthetic warm-up of the owner's path was not built.

Requests failed while a node returned: 5, 7, 73, 76, 117 and 264 in six restarts. In the four that were examined, they were reads.
Clients sent their zone's reads to the node as soon as
it listened, more than the hedge budget could move away. A replica whose connection was lost now gets only probes until it answers
first. The one run afterwards had no failed read.

While the node caught up, 10 to 15% of authorizations were late for 2 s, the slowest at 62 ms. A smaller window per follower (64 KiB
batches, 128 or 256 KiB in flight) showed no gain above the noise and was dropped. This remains open.

## A cut link, and a shortage

Relaying writes through the third zone would add a second write path. Instead each follower reports a penalty: it does not hear some
voter's node, or it is short of disk or memory. An owner hands over to a follower whose penalty has been lower for 100 ms. A dead node
gives both survivors the same penalty, so nothing moves. Followers report their highest value of the last 1.5 s, because the links
of a returning node recover at different times. In a 2.9 s cut at 5,000/s, 1,304 requests failed before and none after; the slowest
authorization took 509 ms.

A shortage moves ownership only while no other replica has one. A follower still stores every write, so otherwise a healthy third
node would fill a majority of the disks.

Not built: serving entries from before a restarted owner's checkpoint. Recovery drops them, and a peer needs them only if it was
down or lagging while that owner checkpointed and restarted.

## Overload

With one CPU per node, 20,000/s and a surge to 160,000/s for 8 s, 116,398/s were acknowledged. Latency was below its level before the
surge from the third second after it. The report said "did not recover", because over 1% were late at any rate on that machine, which
also left no sustained rate to compare with.

One connection could fill a partition's queue of 16,384 requests, after which every other connection was refused. Pausing its socket
would also hold back its pings and its writes to other partitions. Instead a reserve of 2,048 is open only to connections with fewer
than 128 requests waiting. Nothing is counted while the queue is less than half full.

## Even ownership after each fault

The suite's first version required it within the recovery timeout, and failed with seed 1 after 168 s. That version was never
committed, so the check was rebuilt from [its description](fault-suite.md). `fault-test --seed 1 --duration 200s` passed with it before
the changes above (11 faults, even after at most 32 s) and after them (12 faults, at most 22 s).

## The trap options, removed

With them (`9fcd192`), the highest rate that 4-CPU nodes held was 300,000/s, in one of three rounds; it had been 450,000 to
600,000/s. A comparison at 800,000/s on 7 CPUs had shown no cost, and was believed. These runs are at 450,000/s on 4 CPUs, 14 s
each, on one machine. The first figure of each cell is from minutes in which the host took 0.2 to 0.3 CPUs.

| Code | User CPU of a node's two shards | p99.9 ms |
|---|---|---|
| `c838836`, before the new functions, hashed cards and metrics | 1.25, 1.17 | 21.3, 13.4 |
| `77c85ce`, with the options | 1.54, 1.55, 1.31 | 32.4, 17.9, 21.0 |
| `77c85ce`, without them | 1.35, 1.18 | 27.2, 15.0 |

On a quiet machine at 250,000/s the options did not shorten the gaps either, so the gain is that of the other changes.

| Gap ms | Kill | Pause | Zone cut | Restart |
|---|---|---|---|---|
| Before this entry's changes | 254, 326, 468 | 334 | 252 to 277 | 48 |
| With the options (`f10b9fe`) | 107, 139 | 119, 117 | 89, 99 | 29, 13 |
| Without them (`5bdcecd`) | 102, 102 | 119 | 81 | 33 |
