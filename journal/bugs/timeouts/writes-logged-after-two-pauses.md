# Writes were still logged after a second pause, or behind a backlog

- **Found** by an independent test of the operator's tools, on [the first fix](writes-logged-after-their-timeout.md).
- **How it showed.** After a pause of over 5 s, charges with a timeout of 2 s were stored after their reversal had been declined: up to 328 of 900 waiting HTTP requests, and 99 of 100 if a second pause followed within 10 ms.
- **Cause.** `PauseDetector` forgot a pause 500 ms after its end, whether or not its input had been read, and even if the process was paused again meanwhile.
- **Fix.** A pause that begins in that time is added to the first. An HTTP write is also charged the time since the kernel last received data on its socket (`TCP_INFO`), which needs no estimate of the backlog.
- **Tests.** `PauseDetectorTest.addsThePausesThatBeginBeforeTheInputHasBeenRead` and `HttpProtocolTest.refusesAWriteWhoseTimeoutHasPassedSinceItReachedTheSocket` failed before the fix.
  `forgetsALongPauseAlthoughShortOnesKeepFollowing` now expects the exact sums of its pauses. On real processes, at a lower load than the finder's, 0 of 1,800 charges were stored with the backlog, and 0 of 20 with two pauses.
- **Elsewhere.** Shards and routed requests use the same detector.
- **Cost.** One system call per HTTP write. A node that is short of CPU refuses somewhat more writes, and a pipelined write's timeout counts from its arrival.
- **What remains.** Later data on a connection hides the age of earlier requests. The binary protocol, whose connections are shared, therefore needed [another fix](unread-binary-writes.md). HTTP without epoll has only the detector's estimate.
