# Many clients

A deployment has hundreds of scorer processes. Each then sends a few hundred requests per second, so a packet holds one request.

## Generating that load

A light client with its own thread costs 50 to 60 µs per request, most of it for sleeping and waking. 600 of them at 250,000/s would need about 18 CPUs, which a machine
that also runs the nodes does not have. The generator also gave one client all arrivals of 100 µs, which batched requests that real processes cannot batch.

`VelocityClientBuilder.shareIoThread` runs several clients on one event loop. Each keeps its own connections, routes and limits, so the nodes see separate clients. The workload's
`light_client_count` uses one such thread per sender, and picks a client for each request. Such a run omits the clients' wake-ups, and with them the part of a node's send that wakes a sleeping receiver.

## Measurements

600 clients at 250,000/s on one machine of 32 CPUs: three nodes of 6 CPUs, nine senders and the delay line. One run each, from empty state. **None held the limit, and none is valid.**

| Run | Steal | p50; p99.9 ms of the seconds | Shards, µs | Generator, CPUs | Reconnection of all clients to one node |
|---|---:|---|---:|---:|---|
| 4 shards, cold nodes, a ramp of 5 s | 0.1% | Over 2,000 | 42 | 9.3 | |
| 4 shards, warm nodes, a ramp of 15 s | 6% | 9 to 15; 21 to 43 | 35 | 9.3 | 2,400 connections: 78% after 291 ms, all after 426 |
| 5 shards | 9% | 16 to 23; 42 to 59 | 36 | 9.3 | 3,000 connections: 79% after 288 ms, all after 439 |

The times count from the start of `ss -K`, which took 80 ms, and were polled every 100 ms. The CPU figures include the seconds after that reset.

Two later runs never answered at the full rate, with nodes of 6 CPUs and nine senders (3% steal) or 5 CPUs and twelve (0.1%). They had collapsed before the measurement began. The delay line used 2.8 and 2.9 CPUs,
and in the first the shards spent 0.3 µs per authorization on replication and 10 µs on scanning reads that waited for it. In the second, half of 2,400 reset connections were back after 428 ms, and all after 1,663.

## Breaking the feedback

| Feedback | Change | By calculation |
|---|---|---|
| Clients' packets between zones delayed replication, which sent more clients across zones | [A device for the clients](zone-lab.md#a-device-for-the-clients). This changes the lab, and is no gain of the product | |
| A read is hedged after 8 ms, and each client could hedge 1,000 at once. Slow nodes so got up to three attempts per read, two of them across zones | `AttemptBudget`: saved hedges expire after about a second, down to 20. A client with 10,000 reads/s keeps its 1,000 | 600 clients can hedge 18,000 reads at once instead of 600,000 |
| Every connection to a failed node retried by itself, after up to 200 ms | Only that to the first shard retries often, after up to 100 ms, and its WELCOME starts the others | 9,200 attempts per second instead of 16,000 with four shards. With a zone down and 1,000 authorizations/s, the generator took 1.10 CPUs instead of 1.21, in one noisy pair |

The budget for retries after `overloaded` keeps its burst of 10,000, because a new client with a large batch would otherwise fail sooner.

With the first two changes, 120 clients on four shared CPUs were back at their former latency within two seconds of the end of an eightfold surge, without an error. We did not run that before the changes, and it does not fill the delay line.
On those four CPUs, 600 clients at 1,000/s replaced 2,400 reset connections in 829 ms, of which `ss -K` took 439, and then recovered.
**600 clients at 250,000/s have not been run with them.**

## What stands in the way

- **The generator's nine CPUs are full.** Sending, receiving and sleeping in the kernel are over half of its time. Its senders now park for 300 µs instead of 100, which was 12% of it; that was not measured again.
- **A shard spends over half of its time in sockets**, with one send and one receive per request. That is about 17 µs per authorization more than with six clients.
- A client that loses its zone's replica sends to other zones, one packet per request. The delay line forwards about 150,000 packets per second and zone, which suffices for one zone's clients but not for all.
- A reconnection costs about 40 µs on the node's one acceptor, 90 on a shard and 170 on the client, mostly in the kernel (on a busy machine).

A profile of the light clients' I/O thread has 43% in the kernel and no Java method above 3%. Against the stub, in simultaneous pairs of 67 clients, none of Netty's pooled allocator, huge pages for the heap and the parallel
collector changed the cost by more than 5%.

Not built: a caller that writes to an idle socket itself, which saves a real client a wake-up but changes nothing for the nodes.

## The tail was the placement of the shards

600 clients at 250,000/s on a quiet machine, with 4 shards per node and 7,200 connections. Each row is one run of 15 s from empty state. No change of the product between them concerns clients.

| Nodes | p50; p99.9 ms | Observation |
|---|---|---|
| 5 CPUs | 9.1; 66 | 21% late, in every second, although the shards were 61% busy on average |
| 5 CPUs with `pin_threads` | 5.2; 22 | One stall of 80 ms. The shards were 55 to 75% busy |
| 6 CPUs with `pin_threads` | 5.3; **10.7** | One request was late, at 34 µs |

Two shards that are each over half busy cannot share a CPU, and [the kernel places them so](thread-placement.md). The benchmark pins shards by itself only if a node has two further CPUs.
