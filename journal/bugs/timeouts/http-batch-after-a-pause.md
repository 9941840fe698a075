# Large HTTP batches were stored long after their timeout

- **Found by** an independent test of the clients.
- **Symptom.** 48 connections each sent 5,000 events with a timeout of 4 s to a node that was paused for 8 s. Up to 72,207 events were stored after the callers had closed.
- **Cause.** Only a request's last part was timed. It did not fit the receive buffer, and so arrived after the pause. The process also forgets a pause after 500 ms, while its HTTP threads were still parsing other bodies.
- **Fix.** A request is charged the longest wait of any of its parts. `PollClock` gives each HTTP thread the last instant at which it is known to have polled its sockets, which also covers a thread that is only busy.
- **Test.** `HttpProtocolTest.refusesAWriteWhoseFirstPartWaitedForABlockedThread` failed before. `chargesNoUploadTimeToAWrite` is its control.
- **Cost.** Each HTTP thread wakes 20 times per second. A write that arrives within 100 ms after a stall can be charged the stall.
- **Elsewhere.** Binary connections already subtracted their shard's pause, and current clients state their send time.
