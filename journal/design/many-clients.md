# Many clients

A deployment has hundreds of scorer processes. Each then sends a few hundred requests per second, so a packet holds one request.

## Generating that load

A light client with its own thread costs 50 to 60 µs per request, most of it for sleeping and waking. 600 of them at 250,000/s would need about 18 CPUs, which a machine
that also runs the nodes does not have. The generator also gave one client all arrivals of 100 µs, which batched requests that real processes cannot batch.

`VelocityClientBuilder.shareIoThread` runs several clients on one event loop. Each keeps its own connections, routes and limits, so the nodes see separate clients. The workload's
`light_client_count` uses one such thread per sender, and picks a client for each request. Such a run omits the clients' wake-ups, and with them the part of a node's send that wakes a sleeping receiver.
