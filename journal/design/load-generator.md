# Load generator and history checker

## Problem

The generator must offer about 1.3 million requests/s with its own p99.9 send delay under 1 ms, and verify answers exactly
while nodes fail. The hot merchant alone has 15 million events in a window at 1,000,000/s.

All figures are single runs on a shared 32-vCPU virtual machine with a load average of 14 to 30, so tails are noisy.
Capacity runs used a throwaway one-thread server that answers at once with constant values: 3 nodes of 6 shards on
loopback, hence 108 connections of 6 clients.

## Verification

| Question | Choice | Rejected, without building it |
|---|---|---|
| Events of earlier runs | Verified keys and all ids contain a per-run nonce; other keys are shared between runs | Reading a baseline first: its events expire at unknown times. Cost of the choice: the hot keys' partitions differ between runs, and their windows start empty. |
| When to check | After the traffic, once unknown outcomes are resolved | Online: an unknown outcome leaves every later answer of its key open, and checking takes CPU from the senders |
| Window sums | Sort events and answers by offset, and sweep with a Fenwick tree over milliseconds | Prefix sums by offset: times are up to 5 s out of order, so each hot-merchant read would scan thousands of events per source |
| Real-time order | Per partition and per key, the earliest acknowledgement of each suffix and the latest send of each prefix | A general linearizability search: positions already give the order |
| Storage | Off-heap rows in small chunks | Heap arrays, which would tie the length of a run to the heap size; files, which would compete with the nodes' fsync |
| Old charges | Recomputed from seed and index, with one bit for "acknowledged" | A reservoir, whose few charges would stay in the cache |

Checking 9.7 million events of one merchant and 484,000 answers with 18 sources each took 30 s on one thread, and 12 s with
partitions checked in parallel on three CPUs.

Against a real cluster at 8,000/s with a 4 s window and every key verified, one node was killed and restarted, one and then
two were paused, and all three were killed: 36,125 unknown outcomes were resolved and 801,548 answers checked, with no
violation. The same cluster checked against a 5-minute window gave 3,647 violations, and the constant-value server 129,655.

## Send delay

| Setup | Authorizations/s | Send delay p99 / p99.9, ms | CPUs used |
|---|---|---|---|
| Not pinned, default heap | 500,000 | 1.3 / 4.1 | 5.8 |
| Not pinned, 1 GiB heap touched at start and reused | 500,000 | 0.25 / 0.51 | 6.0 |
| 3 CPUs, that heap | 600,000 | 5.0 / 9.1 | 3.1 |
| 3 CPUs, 54 connections | 600,000 | 4.7 / 7.7 | 3.0 |
| 3 CPUs, senders with a 100 us scheduler slice | 600,000 | 3.1 / 7.0 | 3.1 |
| The same, and I/O threads at nice 7 | 600,000 | 5.3 / 19, with 276,000 refusals | 3.1 |
| 3 CPUs, I/O threads in `SCHED_IDLE` | 600,000 | 303 / 355, with 2.3 million refusals | 3.1 |
| 2 CPUs shared with other work | 2,000 | 0.68 / 5.1 | not measured |

- **Heap.** With its default sizing ZGC grew to 5.9 GB, so senders kept touching new pages. `bin/velocity` now gives `load`
  and `benchmark` a pre-touched heap with a soft limit of 1 GiB.
- **Throughput is sufficient; the delay is not when CPUs are scarce.** Three CPUs sustain 600,000 authorizations/s, or
  760,000 requests/s, of which the senders use 0.8 CPU. The client's I/O threads take all the rest: they write as soon as
  one request is queued, and batch only once they are saturated. Senders then wait for a CPU. 1.3 million requests/s on five
  CPUs has not been run.
- **Wrong guess: scheduling priority would fix that.** Lower priorities starved the I/O threads, and a short slice gained
  little. Neither was kept. Fewer, larger writes in the client are the remaining option.

## JIT warm-up

- The first ramp-up was quadratic over 2 s. On contended CPUs senders fell up to 1.4 s behind. It now lasts 5 s, starts at
  15,000/s or less, rises with the fourth power, and drops arrivals that are over 20 ms late. It uses the real cluster,
  because a mock would give the client's code another profile.
- The first measured second had a maximum of 42 to 91 ms in five of six runs without refusals, against 12 to 20 ms in the next.
  `-Xlog:deoptimization` showed the cause: "this gap is the longest so far" had been compiled as never taken. Running that
  branch during the warm-up too did not help, since it is just as rare there. With a branch-free maximum, the first second's
  maximum fell from 91 to 14 ms on the same workload.

## A larger heap for 225 clients

With 2,025 connections the generator's p99.9 send delay was 2.75 ms over ten minutes, and we suspected its collector. With a 16 GB heap and no proactive collections it was
9.6 ms, with stalls of 177 ms. That run also had one client CPU fewer and a busier host. The defaults stay.

## Dividing the CPUs

At 750,000/s bounded-stale reads had a p99 of 8 to 13 ms, although few shard iterations took over 6 ms. Six client threads and the collector had four CPUs, which were 70 to 80% busy at 1,000,000/s, while
the delay line used 1.3 of its three. That, and not only the host, is why this rate had stopped holding once [idle polling](zone-lab.md#idle-polling) left the last CPU free.
Runs of 12 to 22 s:

| CPUs of delay line, senders, clients | p99.9 ms at 750,000/s | Bounded-stale p99.9 ms | Send delay p99.9 ms |
|---|---|---|---|
| 3, 3, 4 | 33.5, 34.9 (traced), 25.0 | 20, 25, 18 | 2.3, 6.9, 1.2 |
| 3, 3, 4 with the parallel collector | 21.4 | 10 | 2.5 |
| 3 shared with the senders, 7 | 541 | 532 | 531 |
| 3, 3, 5, with a sender on the last CPU | 35.1 | 21 | 19.7 |
| **2, 3, 5 (chosen)** | 18.4, 26.7 | 7, 10 | 0.4, 1.5 |

On two CPUs a delay line thread waits 15 to 23% of the time while a zone's clients cross zones, so failures now see a longer round trip than configured.

Since [local answers](local-answers.md), 2,025 connections need only 1 to 1.7 cores in the delay line. Giving its second set of three CPUs to the 225 clients changed p99.9 from 19.8 ms (under a profiler) to
15.2 ms, so the second queue per zone was removed. Shorter pauses of the shards made that case worse: 29.7 ms at 0.4 ms, and 1,003 ms if responses were also deferred by only 1.5 ms.
G1 on the nodes collapsed at 750,000/s.

At 1,000,000/s, with 2, 3 and 5 CPUs, p99.9 was 32 ms with five shards and 128 ms with four. It was 28 ms with five shards when the senders shared the clients' CPUs, but they were then 11 ms late.

## One CPU for a sender and its clients

Most runs above 600,000/s were invalid. `GeneratorBenchmark` measures the generator and its clients against `StubCluster`, which answers with made-up values from one thread.
**Every figure of this section is from a machine that other work loaded**, at a load average of 9 to 87. Equal runs differ by up to 40%, and a pinned CPU was not free of other threads.
Costs are per authorization of `peak.yaml`, which includes 0.26 other requests.

At 2,000,000/s on three sender CPUs and four client CPUs, the previous generator fell 3 s behind. Its profile had no expensive algorithm. The top entries were first
loads of objects that another CPU had written, and atomic counters that the threads of a zone shared. A request is about ten objects, and each moved from the sender's cache
to the I/O thread's.

| Change | Measured | Verdict |
|---|---|---|
| A sender and its clients' I/O threads share one CPU; histograms per sender, cumulative, with 5 atomic operations per request instead of 11; a sample of the tokens; history chunks allocated ahead | See the next table | Kept. Measured together |
| That, with the default scheduler | Send delay p99.9 2.8 ms at 1,000,000/s on six CPUs, against 3.9 ms before | |
| With a time slice of 100 µs for the senders | 0.57 ms | **Kept.** The same setting gained little [earlier](#send-delay), when all threads shared saturated CPUs |
| With `SCHED_FIFO` for the senders | 0.23 ms, but at 2,000,000/s the run collapsed | Rejected. A sender spins in the client's queue while the I/O thread that it has preempted is growing that queue |
| A busy sender sleeps at least 300 µs instead of 100 µs | Sender 1,174 to 910 ns, one pair of runs | Kept, from 100,000 requests/s per sender on. It adds about 0.1 ms to the mean measured latency there |
| Shenandoah with huge pages, compressed pointers and compact headers | 1,380 instead of 1,790 bytes, but 2.18 instead of 1.99 µs, and five times the collector's CPU | Rejected. Wrong guess: the 4 KiB pages of ZGC's heap are not the cost |
| A longer prefetch distance for allocation | Within noise, three pairs | Rejected |

One sender at 250,000/s, with the stub polling every 5 ms. The three variants ran at the same time on different CPUs, three times:

| | Sender ns | I/O thread ns | Total µs | Bytes allocated |
|---|---|---|---|---|
| Before | 1,323, 1,321, 1,582 | 1,456, 2,010, 1,916 | 2.78, 3.33, 3.50 | 2,082 to 2,151 |
| Only the [client's changes](client.md#removing-work-from-a-call) | 1,513, 1,250, 1,491 | 1,669, 1,864, 2,189 | 3.18, 3.11, 3.68 | 1,826 to 1,913 |
| All changes | 1,076, 862, 1,032 | 1,482, 1,257, 1,654 | 2.56, 2.12, 2.69 | 1,792 to 1,896 |

At a load average of 27 the last row cost 1.99 µs. The prototype's generator and client cost 1.07 µs, with no object per request. The public API needs strings for the id and
both keys, an event, a future, its callback and a result, which is about 1,200 bytes. Socket writes are an eighth of the cost, and the three reads of the clock a twentieth.

Two single runs on three sender CPUs, at a load average of 83 to 101, had the rates per CPU of the targets. Appends alone at 875,000/s, like 3,500,000/s on twelve CPUs, cost 2.1 µs and were all
answered in time, with a send delay of 0.8 ms at p99 and 3.2 ms at p99.9. `peak.yaml` at 1,000,000/s, like 2,000,000/s on six, cost 3.0 µs and saturated those CPUs. **No valid run at these rates exists yet.**

The delay line's TUN devices now offload TCP checksums. Between writes of 4,000 and 60,000 bytes, its cost per byte fell from 0.61, 0.61 and 0.49 ns to 0.46, 0.35 and 0.43 ns
in alternate runs. At 300 bytes per authorization and 2,000,000/s that is a quarter of a CPU; the rest of its time is per packet and per wake-up.

The history is not level: it grows by about 10 MB/s at 2,000,000/s, by calculation, two thirds of it for the hot merchant. Checking it during the run would take CPU from the senders, and
writing it to a file would compete with the nodes' syncs. Neither was built.

## Late senders at 1,000,000/s

Three nodes of 7 CPUs on tmpfs, six sender CPUs, a quiet machine, 12 s from empty state after 5 s of warm-up, one run each:

| Senders | Steal | Send delay p99; p99.9; maximum, ms | Late sends | Generator, µs | Longest safepoint, ms |
|---|---:|---|---:|---:|---|
| A short time slice | 0.30% | 0.54; 3.4; 10.8 | 0.56% | 4.07 | 0.3 |
| Also nice -15, and so for the VM thread and the progress thread | 0.06% | 0.31; 2.8; 10.3 | 0.25% | 3.49 | 3.8, of which 3.2 to reach it |

**Neither run is valid**, and the hosts differed, so the cost is no gain. We found three causes. The first is shown above; with all three fixes, one run under the profiler with 1.2% of steal still had a p99.9 of 4.1 ms, at 4.4 µs.

| Cause | Evidence | Change |
|---|---|---|
| A short slice preempts the I/O thread only while the sender has used less than its fair share | One sender at 200,000/s on a loaded machine, with its CPU 95% busy: median delay 133 ms, and 0.17 ms at nice -15 | Nice -15. Unlike `SCHED_FIFO`, it lets a preempted I/O thread finish what the sender spins on |
| A safepoint waits for a thread that a compiler or the collector has preempted | By elimination: the 3.2 ms above, and no safepoint explains more than a tenth of the late sends | All threads on the other CPUs get that priority too, except compilers and collector workers |
| A rare branch discards the whole send path, which is one compiled unit | `-Xlog:deoptimization` after the ramp-up: the tail of `nextExponential`, the first reading of the released count, the growth of a queue, Netty's allocator | `generator-jvm.options` keeps 13 groups of methods from being inlined. In two simultaneous pairs against the stub: p99.9 2.7 and 3.0 ms instead of 6.6 and 6.1, half the compiler time, and equal cost |

Wrong guesses, each from simultaneous pairs against the stub: the collector is not the cause, and neither Shenandoah, the parallel collector, compact headers nor huge pages for the heap changed the cost by more than 5%.
The parallel collector paused for 8 to 12 ms every 7 s, which alone makes a run invalid.

The cost is flat. Sleeping, waking and sockets are a third of the I/O thread and a sixth of the sender, and no Java method exceeds 5%. Six CPUs therefore carry at most about 1,700,000/s, and 2,000,000/s needs nine.
Beyond that limit the priority starves the I/O threads: at 2,000,000/s on six CPUs, with 8% of steal, the nodes idled and 117,000/s were answered. Such a run says nothing about the nodes.
Overload can still make a run invalid. Against a stub that answered every 300 ms, with a full CPU, the sender fell up to 210 ms behind. A collection of the waiting requests took about as long, but we did not trace it.

## Retention, and guarded appends

| Question | Choice | Rejected, without building it |
|---|---|---|
| Which charges are retained | Each sender records its transaction count once per second, which bounds any charge's time from below | A time per charge: 8 bytes instead of one bit |
| An unknown outcome early in a long run | A thread retries it within two timeouts | Accepting `invalid_input` for an expired retry, which leaves the hot merchant without an exact model |
| Uneven zones | Senders stay equal, and pick a client by weight | Senders with unequal rates: their transaction indexes drift apart, so the zones would burst on different cards |
| Approvals | Replay each verified card's events in log order against the limit | Comparing with the answer's own `approved_spend_today`, which trusts the engine |
| Nodes of 0.1.0 | A parameter leaves out two features, and `benchmarks/run` sets it only for another checkout | Detecting them by their errors, which would hide a regression |
