# `--stop-at-end` exited before the records behind an open transaction

**Found by** an independent test of the clients: 0 of 1,000 records were counted, with exit status 0.

**Cause.** Under `read_committed`, the consumer's lag ends at the last stable offset. A negative lag, from a position beyond the end, also counted as the end.

**Fix.** When the lag first is exactly 0, `EndDetector` reads the high watermarks, and waits until the positions have reached them. It reads them again after a seek.

**Test.** `ConsumerLoopTest.isNotAtTheEndBeforeAnOpenTransaction`. The original case counts 1,000.

**Cost.** The run waits for the transaction, at most for its `transaction.timeout.ms`.
