# Reads that had timed out used up a slow disk

- **Found** while examining an independent check in which one disk at 50 operations/s failed 559 requests. The figures below are from the simulator.
- **How it showed.** With twice as many reads as the disk could serve, 1,004 were answered in time, of 2,500 possible.
- **Cause.** Every read went straight to the storage's queue, where it ran even after its timeout. Later reads, and the lookups of writes, waited behind it.
- **Fix.** `ReadQueue` runs at most 32 lookups. Further reads wait there, and get `overloaded` after half of their timeout.
- **Test.** `SlowDiskTest.answersAsManyReadsAsTheDiskCanServeWhenTwiceAsManyArrive` requires over 2,400 answers, and fails with the fix reverted.
- **Cost.** A read that could have been answered in the second half of its timeout is refused, and must be retried.
