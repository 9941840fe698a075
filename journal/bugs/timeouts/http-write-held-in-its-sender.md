# An HTTP write that waited in its sender was stored after its timeout

- **Found by** an independent test of [the fix for large batches](http-batch-after-a-pause.md).
- **Symptom.** A write with a timeout of 4 s was pipelined behind 3,000 reads to a node that was paused for 6 s. It was stored, once. Behind 500 reads it was refused.
- **Cause.** The receive queue was full, so the write waited in the sender. It arrived after the node had emptied its socket, exactly as a write that was sent then. HTTP requests have no send time.
- **Fix.** If at least 16 KiB waited during a stall of 500 ms or more, `SenderBacklogTracker` charges the stall also to the input that follows. A blocked sender continues as soon as the queue has space,
  so the charge ends once the sender has been idle for 300 ms in total. For one that is never idle it ends after 8 MiB, twice Linux's largest default send buffer.
- **Tests.** `HttpProtocolTest.refusesAWriteThatWaitedInItsSenderForABlockedThread` failed before. `chargesNoEarlierStallToAWriteIfTheReceiveQueueHadSpace` is its control. On real nodes, 6 of 6 such writes get 429.
- **Cost.** After a stall, timely writes on such a connection can get 429 until the charge ends. A node that has not stalled charges nothing more.
  Stalls within those 8 MiB add up. In an independent test, a caller kept 80 batches in one pipeline while the node was paused for 0.7 s every 3 s; after about 11 pauses, 3,837 of 7,382 batches got 429, against none on 0.2.0.
  That is kept, because charging only the longest stall would store a write that had waited through several.
- **Elsewhere.** Current binary clients state their send time.

## Still open

A write can also wait in its sender while a healthy node executes a slow request of the same pipeline. That node sees the same bytes at the same times as from a caller that sends each request when
the queue has space for it, so any charge would refuse that caller's timely writes, which was [a bug before](steady-pipeline-refused.md). The same holds for a wait in a proxy or beyond the limits above.
The caller has an unknown outcome, which may still take effect, and does so at most once. Since 0.4.0 the manual states this as a limit. `HttpProtocolTest.refusesAWriteThatWaitedInItsSenderForASlowRequest`, which was expected to fail, is deleted.
