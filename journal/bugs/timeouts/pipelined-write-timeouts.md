# A pipelined HTTP write was stored long after its timeout

- **Found by** an independent test of the operator's tools.
- **Symptom.** An append with a timeout of 1 s waited 5 s behind a read, while its caller pipelined further requests. It was then stored.
- **Cause.** The wait counted from the kernel's time of the connection's last data, which every later byte resets.
- **Fix.** `HttpConnection` keeps each message's earliest arrival, from the `InputDelayTracker` that [binary connections](unread-binary-writes.md) use.
- **Test.** `HttpProtocolTest.refusesPipelinedWritesAfterTheirTimeoutAlthoughInputContinues` fails with the fix disabled. On real nodes, 3 of 3 such appends now get 429 and are not stored.
- **Cost.** A write that is sent while its connection is not read is charged that whole interval, and can get 429 before its timeout. Only pipelining suspends the reading, and [the charge is bounded](steady-pipeline-refused.md).
- **Elsewhere.** A write that waits in the socket behind a decoded one had the same defect; the test covers it. Batches and decisions use the same bound.
