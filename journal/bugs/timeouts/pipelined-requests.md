# One client's pipelined requests held a shard

An independent test of earlier leads pipelined 20,000 `STATUS` requests on each of 24 connections. All appends of another client failed, and partitions held elections.

A connection's handler ran every frame that a read had returned, and Netty reads up to 16 times per event, so one iteration of the shard's loop could last seconds.

A connection now runs for a time slice of 1 ms. It then stops reading, and `InputScheduler` continues such connections in round robin for 2 ms per iteration, with replication and the other
clients in between. The limit is on time, so it covers every kind of expensive request. HTTP already executes one request of a connection at a time, on other threads. Peers are not limited.

`ConnectionTest.runsTheShardBetweenPipelinedRequests` failed before the fix, with 3,641 answers in one iteration.

The cost on the authorization path is one reading of the clock for every 16 frames. A burst that takes over 1 ms is spread over several iterations.
