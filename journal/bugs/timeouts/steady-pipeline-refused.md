# A steadily pipelining HTTP client got 429 long before its timeout

- **Found by** an independent test of [an earlier fix](pipelined-write-timeouts.md), which caused it.
- **Symptom.** With 8 batches of 55 KB in flight on one connection, 38 to 80% were refused as too late, most within 512 ms of a timeout of 2 s.
- **Cause.** The wait counted from the last instant at which the socket was empty, and it never was.
- **Fix.** After a read that leaves input, `ReceiveQueueTracker` samples the length of the receive queue. Bytes beyond it arrived later. It adds the backlog's longest interval between reads, for input that a full queue held back in the sender.
- **Test.** `HttpProtocolTest.chargesAWriteOnlyItsOwnWaitInAPipelineThatIsNeverEmpty` failed before.
- **Cost.** One `ioctl` per full read. A sender that pipelines more than the receive buffer holds is not charged its whole wait in its own buffer.
- **Elsewhere.** Binary clients of 0.2.0 state no send time, and keep the rule of the empty socket. Their requests run concurrently, so a lasting backlog there is a real overload.
