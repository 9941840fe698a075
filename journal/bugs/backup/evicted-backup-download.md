# Later backups evicted or blocked a running download

- **Found by** an independent test of [concurrent backups](concurrent-backups.md).
- **Symptom.** Beside two schedules of short backups, a slow one started over without end, and its target grew with every attempt. Beside two slow ones, a third failed with timeouts.
- **Cause.** A node kept its two newest cuts, also if the oldest was being downloaded. It had two threads for sending, and accepted further downloads into their queue.
- **Fix.** A cut is not evicted from the start of its download until that ends or fails. A node serves four downloads, each on its own thread, and refuses a fifth as a conflict, so that command waits and starts over.
  Of the other cuts it still keeps the two newest, so commands that keep failing retain no more than before.
- **Tests.** `ConcurrentBackupsTest.keepsTheFilesOfARunningDownloadDuringLaterCuts` and `refusesAFifthDownloadUntilAnotherHasFailed` failed before.
- **Cost.** A node retains up to six cuts instead of two. A command that ends between two partitions, or without closing its connection, counts as a download for another 10 minutes.
- **Elsewhere.** A new cut still aborts the one that a replica is recording. That loses no copied byte, and the random delay separates the commands.
