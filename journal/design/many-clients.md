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

## What stands in the way

- **The generator's nine CPUs are full.** Sending, receiving and sleeping in the kernel are over half of its time. Its senders now park for 300 µs instead of 100, which was 12% of it; that was not measured again.
- **A shard spends over half of its time in sockets**, with one send and one receive per request. That is about 17 µs per authorization more than with six clients.
- **The lab does not recover from a disturbance.** A client that loses its zone's replica sends to other zones, one packet per request, and the delay line saturates at three CPUs. Replication then lags, which sends more clients
  to other zones. Both resets and the cold start ended with most requests timing out until the end of the run. The delay line's CPU time shows this; we did not confirm it on a network without that limit.
- A reconnection costs about 40 µs on the node's one acceptor, 90 on a shard and 170 on the client, mostly in the kernel (on a busy machine).

Not built: a caller that writes to an idle socket itself, which saves a real client a wake-up but changes nothing for the nodes.
