# An HTTP write that waited in its sender is stored after its timeout (open)

- **Found by** an independent test of [the fix for large batches](http-batch-after-a-pause.md).
- **Symptom.** A write with a timeout of 4 s was pipelined behind 3,000 reads to a node that was paused for 6 s. It was stored, once. Behind 500 reads it was refused.
- **Cause.** The receive queue was full, so the write waited in the sender. It arrived after the node had emptied its socket, exactly as a write that was sent then. HTTP requests have no send time.
- **No fix.** Charging the pause to all that follows on the connection would refuse a steadily pipelining client without end, which was [a bug before](steady-pipeline-refused.md). Limiting that charge to the size of a send buffer is left to try.
- **Test.** `HttpProtocolTest.refusesAWriteThatWaitedInItsSenderForABlockedThread` is expected to fail.
