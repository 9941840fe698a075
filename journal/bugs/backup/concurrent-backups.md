# Concurrent backups exhausted each other's attempts

**Found** as a lead by independent tests of backups.

**Symptom.** Backups to eight targets started together, twice. At least 10 of the 16 commands failed, with `another backup has started` or `the node retains no files`.

**Cause.** A new cut aborts the one that a replica records, and a third cut evicts a node's files of the oldest. Both counted among the five attempts, and as a failure of the source.
The delays were fixed, so the commands collided again.

**Fix.** A node remembers the last 1,024 evicted tickets, and names the cause when it refuses their download. Such a conflict counts neither as an attempt nor against the source.
The command waits for a random time, whose limit doubles.

**Test.** `ConcurrentBackupsTest` failed before; it covers aborted cuts. On real processes, 16 of 16 commands completed, as did three paced backups that evicted each other's files.

**Cost.** A command waits for as long as others keep displacing it. A running download is [no longer evicted](evicted-backup-download.md). An eviction by a node of 0.2.0 still counts as an attempt.

**Elsewhere.** Retries after a move were already exempt from the limit.
