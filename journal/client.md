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
would reduce that; neither was tried.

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

The batched goal of 100,000/s per node is met. **The goal of 35,000 single events/s is not shown.** At 31 µs one thread cannot
reach it, so a node now runs an HTTP thread per two cores, up to four; that has not been measured, and the 31 µs has not been
profiled. A first measurement gave 57 to 100 µs, which was JIT warm-up on starved cores: the table is after 30 s of traffic.
