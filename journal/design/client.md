# The Java client and the HTTP gateway

All figures come from a shared 32-core AMD EPYC machine with a load average of 19 to 42, on loopback, with everything confined
to 4 cores. They are CPU times of single threads unless stated; rates and latencies taken there are only indications. The
drivers were throwaway programs and are not in the repository.

## Problem

The load generator and every node's HTTP API run on the client, so its cost is paid at up to 1,000,000 requests/s. The goal was
300,000 requests/s per client at 1.5 µs of CPU each, with no linger. It must also keep "the outcome is unknown" exact through
retries, and hide a lagging replica within 20 ms.

## Design

These choices were reasoned, and their alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| At most one unanswered attempt per replica, tracked by three bits | An object and an id per attempt | The outcome is unknown exactly if a bit is set or an attempt was lost. A late answer from a deposed owner still completes the request. |
| Request id = generation and slot | Sequential ids in a hash map or a ring | No boxing or probing, and one 10-minute request does not make a ring grow. |
| A timing wheel that links the requests | A timer per request, or a periodic scan | Nothing is allocated, and the cost does not grow with the backlog. |
| Lag is tracked per partition and per read mode | Per node | A replica that is 2 s behind answers loosely bounded reads at once. With one flag they would clear it, and token reads would keep paying the hedge delay. |
| Hedges and overload retries each get a tenth of the requests | Back-off alone | With back-off alone, a 2 s timeout still allows about eight attempts per refused request. |
| Silence is counted in health checks | Elapsed time | A pause of the client must not look like the failure of every node. |
| A feed page is empty only at the end | Skipping unavailable partitions | A reconciliation job that stops at an empty page would miss outcomes. |
| Pipelined HTTP requests run one at a time | In parallel | A pipelined read must see the append before it, and a connection holds one body. |

## Cost per append

An open-loop caller sent appends (UUID id, 16-digit card, merchant, amount, time) to three fake nodes that answer at once, over
18 connections. Old and new were run alternately, three times each.

The first `PackedText.write` converted to UTF-8, classified the bytes and then packed them, with branches on every random
hexadecimal digit. The second packs straight from the string through a table, and checks once at the end.

| | First | Second |
|---|---|---|
| Packing id, card and merchant | 306, 330, 307 ns | 65, 125, 91 ns |
| Caller's thread at 300,000/s | 0.78, 0.88, 0.84 µs | 0.49, 0.52, 0.53 µs |

With the second version:

| Offered | Caller wakes every | Caller | I/O thread | Total |
|---|---|---|---|---|
| 300,000/s | 0.1 ms | 0.69 to 0.84 µs | 3.20 to 3.26 µs | 4.0 µs |
| 300,000/s | 1 ms | 0.49 to 0.53 µs | 1.96 to 2.18 µs | 2.6 µs |
| 1,000,000/s | 1 ms | 0.39 to 0.46 µs | 0.85 to 0.98 µs | 1.3 µs |

**The 1.5 µs goal is missed at 300,000/s**, and met only near saturation. One run at 1,000,000/s failed 4% of its requests; two
failed none. The I/O thread's user time, recorded in one run, was 0.8 µs in all three rows, so the difference is system calls: without a linger the
thread writes to 18 sockets as often as it can, and batches grow only once it is busy. Fewer connections per client or a linger
would reduce that. The client now limits its rate of writes: see [write pacing](write-pacing.md).

## Removing work from a call

Measured with the [generator's stub](load-generator.md#one-cpu-for-a-sender-and-its-clients) on a loaded machine.

| Change | Measured | Verdict |
|---|---|---|
| A sensitive value is hashed inside the request's body, instead of being copied, formatted as a UUID and parsed again; reads have smaller buffers; the I/O thread counts releases without an atomic operation | Together 170 to 325 fewer bytes per authorization, of 2,100. The CPU time was within the noise of 20% | Kept |
| An append or read reports to the observer itself, instead of through two further futures and a callback | Not measured, because the generator has no observer | Kept |
| Before a batch of responses is completed, one pass loads each request, its callback and its neighbours in the timing wheel | I/O thread 1,233, 1,195 and 1,474 ns against 1,179, 1,048 and 1,599 ns | Rejected. Each miss moved into the new pass and stayed as long, because the loads of one request depend on each other |

## Short timeouts with retries

Callers that give up after 25 ms and try four times quadruple the load during a stall. A node executes what it has read, so afterwards its queue stays longer than the
timeout and nothing succeeds. We gave the generator's stub a cost of 5 µs per append, offered 100,000/s for 8 s, and stopped it once for 150 ms, which alone makes 1.9% late.
The machine was loaded. Each variant ran three times, beside the one without a limit.

| Variant | Late | Verdict |
|---|---|---|
| No limit | 75% to 100%: it never recovers | |
| After a timeout, a `PING` that is unanswered for 10 ms closes the connection to new requests until it is answered | 76%, 76%, 98% | Removed; it is in "Hash sensitive values in place, and hold retries back from a backlog". It bounds the backlog, but then releases all waiting requests at once, with little time left, and they time out too |
| A concurrency limit per partition that halves at a timeout, with a minimum of 8 and a wait of half the timeout | 7.7%, 2.6%, 2.9% | Chosen, with other constants |

The limit is per partition and kind of request, because one per connection would let a partition without a quorum use up the others' share. It leaves timeouts above 500 ms alone.

Runs at twice the stub's capacity were too noisy to choose the constants, with 2,000 to 16,000 answers/s at a load average of 100. So they come from `OverloadModelTest`, a
discrete-event model of one partition. The cells are the share of its capacity that is answered in time while twice as much is offered:

| Minimum, and wait for a permit | 6 clients | 60 clients | 600 clients |
|---|---|---|---|
| No limit | 0 | 0 | 0 |
| 8, half the timeout | 0.88 | 0.81 | 0 |
| 8, a quarter | 0.98 | 0.95 | 0 |
| 2, a quarter | 0.96 | 0.97 | 0.56 |
| 1, half | 0.91 | 0.91 | 0.76 |
| **1, a quarter** | 0.97 | 0.98 | 0.98 |
| 1, no wait | 0.98 | 0.97 | 0.95 |

### On real nodes

On a busy machine, `short-timeouts.yaml` once answered almost nothing. That was no collapse of the nodes: in two repetitions the generator shared their CPUs, and sent its requests seconds late. An attempt cannot succeed
if its client waits 25 ms for a CPU. On a quiet machine, with one run each:

| Run | Result |
|---|---|
| 250,000/s without faults | p99.9 of 7.3 ms, and no error |
| Four stalls of all disks for 80 ms | 857 to 3,813 authorizations used up their four attempts |
| Four pauses of 200 ms | Two had no error. The others had 4,173 and 8,940, the latter beside an fsync of 46 ms |
| 900,000/s for 8 s on nodes of 3 CPUs | Recovery took 3 s, and latencies reached 4.6 s: the generator's one thread for delayed retries had a backlog |
| The same, after the generator gave up retries that are 100 ms overdue | 450,000/s answered, and recovery after 1 s. That is no gain of the product |

Both runs with faults also had errors before their first fault, one of them 226,000 in 3 s after its generator had stalled for 125 ms. Most were `no_quorum`, so those attempts had timed out unsent.
The client's cold code for failures is the suspect. It recovered by itself, and was not traced.

A wait serves requests that only just miss a permit. Overload has not been measured on a real cluster.

## A paused replica

One caller in zone c alternated an append and a token read on a real three-node cluster with no injected latency, for 2.5 s per
phase. One run; every answer was right and no call failed.

| Node of zone c | Read p50 | p99 | Maximum | Longest append | Answered by zone c |
|---|---|---|---|---|---|
| Running | 0.4 ms | 1.8 ms | 5.1 ms | 25 ms | 1,429 of 1,429 |
| Paused with SIGSTOP | 0.3 ms | 0.8 ms | 14.8 ms | 194 ms | 0 of 1,785 |
| Resumed | 0.3 ms | 0.8 ms | 6.7 ms | 38 ms | 1,270 of 1,480 |

## HTTP

Closed loop against one node, with three nodes and the driver on the same 4 cores and one HTTP thread. Two runs each.

| Requests | Events/s | HTTP thread per event | Embedded client per event |
|---|---|---|---|
| Single, 256 connections | 21,660 and 23,293 | 34.5 and 30.8 µs | 5.5 µs |
| Batches of 500, 8 connections | 161,333 and 116,333 | 2.5 and 2.7 µs | 1.7 and 1.8 µs |

At 31 µs one thread cannot reach 35,000/s, so a node runs an HTTP thread per two cores, up to four. A first measurement gave 57
to 100 µs, which was JIT warm-up on starved cores: the table is after 30 s of traffic.

### Three nodes, with wrk

From here on, three nodes of two shards and wrk shared 16 cores with other work, on loopback and without TLS. The first run of
`benchmarks/http --warmup 5 --duration 5 --shards 2`, at a load average of about 20, gave 59,251 single appends/s (p99 36 ms),
336,928 batched events/s and 115,488 reads/s; all 675,966 reads were right. A second one, with a profiler and at a load
average of 44, gave 24,401, 84,875 and 31,595.

The guess was that JSON makes up the 31 µs. The profile of the HTTP threads under single appends says otherwise:

| Share | Work |
|---|---|
| 47% | In the kernel, across the rows below |
| 30% | Sending the response, which on loopback includes the receiver's TCP processing |
| 11% | `epoll_wait` and wake-ups |
| 11% | Netty's header map and response encoder, and allocating the buffer |
| 10% | Writing JSON |
| 8% | Parsing JSON |
| 6% | Parsing HTTP |
| 5% | Receiving |

Under batches, 38% was ZGC committing memory while the heap grew from its initial size. The runs below use a fixed, pre-touched
heap. They alternate between three running clusters for 4 s each, with 768 connections, at a load average of 41 to 53.

| Version | HTTP threads per append | Embedded client | Appends/s, in thousands |
|---|---|---|---|
| Start | 32.1, 30.9, 31.4, 31.7 µs | 5.8 to 6.9 µs | 72, 115, 134, 64 |
| Head and body in one pooled buffer, thread-local Jackson buffers (measured together) | 28.0, 30.7, 29.2, 27.8 µs | 5.9 to 6.6 µs | 110, 116, 132, 78 |
| Also at most 2,000 wake-ups/s per HTTP thread | 26.8, 27.4, 26.3, 29.4 µs | 4.6 to 5.6 µs | 136, 136, 125, 94 |

The second version is kept: it saves 8%. The third saves another 7% of the gateway's CPU at saturation, but with 96 connections
and about 20,000/s the HTTP threads took 56 to 61 µs against 50 to 54 µs, and with 3 connections p50 was 1.2 to 1.4 ms against
1.1 to 1.3 ms. It is in the history as "Limit the wake-ups of the HTTP threads", and was removed.

What remains is half kernel time: a receive, a send and part of a wake-up per request, which HTTP/1.1 without pipelining cannot
merge. JSON is 11%. Batches avoid both system calls per event. io_uring was not tried.

One run with `--tls --network-namespaces`, at a load average of 62, gave 7,311 single appends/s, 84,791 batched events/s and
13,683 reads/s, with no wrong answer. It says little about TLS, and neither case has been measured on CPUs of its own.
