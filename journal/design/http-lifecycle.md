# HTTP connections, readiness and stopping

Four faults had one cause: the gateway treated its connections and its probe as local matters, while a load balancer acts on them.

| Problem in 0.1.0 | Known from |
|---|---|
| 8,192 idle connections locked out new callers and all probes, with no log line | 10,000 keep-alive connections to one node |
| With a limit of 4,096 descriptors or fewer, idle connections ended the node at its next checkpoint | 1,100 connections at a limit of 1,024 |
| With one replica set of six nodes down, `/readyz` failed on every healthy node | Sampling the probe beside successful appends |
| SIGTERM answered accepted requests with `outcome_unknown` | 64 connections appending during a stop |

## Connection limit

A shorter idle timeout would only move the rate at which the limit is reached, so the longest idle connection yields instead. The
limit is enforced on the accepting thread, which stops accepting until the evicted connections are closed: a check on the connection's
own thread, as before, lets descriptors pile up in that thread's queue. One scan evicts 1/128 of the limit more than needed.

With 10,000 connections against a limit of 5,625, 300 of 300 new appends and all probes succeeded.

## Readiness

`/readyz` required a recent proof from every source partition, so one unavailable partition anywhere failed it everywhere. The gateway
routes to any replica, so a node is useful for as long as it belongs to some majority. Two rules were rejected on paper:

- "No replica is catching up" fails all three nodes together when an overload makes all of them lag.
- "Some replica is current" alone lets a rolling restart continue while the restarted node still copies checkpoints.

So a node must catch up once after its start, and afterwards needs only one current replica.

## Stopping

HAProxy retries a refused connection on the same server unless `option redispatch` is set, and by default drops a server only after
three failed probes that are 2 s apart. A node must therefore fail its probe for 6 s while it still serves. A fixed delay would slow every
stop, also where nothing probes, so the delay applies only if two successful probes were 0.5 to 35 s apart. A script that polls until the node
is ready gets one success, and does not count. A balancer that checks only the TCP port cannot be told in advance; it needs `option redispatch`.

`LoadBalancerTest` restarts three nodes in turn behind HAProxy with `option httpchk`; no request failed.
