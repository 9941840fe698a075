# Large answers still closed the connections of clients that were reading

- **Found** by reading [the first fix](large-answers-closed-the-connection.md).
- **How it showed.** 3,000 reads and 3,000 appends with answers of 960 KB, on 48 partitions, made the nodes close 253 connections. Each closure also ends the connection's other requests.
- **Cause.** A node produced answers however many were unsent. The client's window is per partition, and covers neither reads nor the first burst.
- **Fix.** The node bounds each connection. From 8 MiB of unsent responses, its reads wait until the client has caught up. From 20 MiB, a large answer that cannot wait is replaced by `outcome_unknown`, so that
  only this request is repeated. The 5 s for which a connection may be paused restart whenever a buffer has been sent. This needs nothing of the client.
- **Test.** In both cases of `AnswerBacklogTest` the node closed the connection before. On real nodes the case above closes none, with the current client or that of 0.2.0.
- **Elsewhere.** Routed and forwarded requests answer through the same buffer. Several such clients at once can still reach a shard's 64 MiB, which closes the connections that hold most.
- **Cost.** Two comparisons per response. A dropped answer is produced again, and its append is then reported as a duplicate.
