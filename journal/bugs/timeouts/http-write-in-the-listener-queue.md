# An HTTP write on a connection that waited for the listener was stored after its timeout

- **Found by** a script of an independent test, while [another fix](http-write-held-in-its-sender.md) was checked on a busy machine.
- **Symptom.** 32 callers connected to a node that was paused for 6 s, and each sent a batch with a timeout of 4 s. 16 batches were stored.
- **Cause.** The listener shares a thread with connections, and accepted the second half after the process had forgotten the pause. The threads that got them showed no stall either.
- **Fix.** A connection's first input counts from the time at which the kernel established it, unless the node has seen its socket empty since.
- **Test.** `HttpProtocolTest.refusesAWriteWhoseConnectionWaitedForABlockedListener` failed before.
- **Cost.** One `getsockopt` for each connection.
- **Elsewhere.** A caller with TLS sends no request before the node has answered its handshake.
