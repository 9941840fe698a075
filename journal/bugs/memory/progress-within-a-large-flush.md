# A client that read steadily was closed as not reading

- **Found by** an independent test of the fix of [large answers](large-answers-closed-the-connection.md).
- **Symptom.** A client read 19 MB of answers at 2 MB/s, and the node closed its connection after 12.7 MB.
- **Cause.** Progress was measured by Netty's pending bytes, which fall only once a whole buffer is sent. One flush is one buffer.
- **Fix.** The sent part of the current buffer counts as progress.
- **Test.** The delayed case of `AnswerBacklogTest.respondsToEveryWrite` failed before the fix.
- **Cost.** A slow reader holds its buffer for longer, within the shard's limit of buffers.
- **Elsewhere.** The connection's other uses of the pending bytes bound memory, which a partly sent buffer still holds in full.
