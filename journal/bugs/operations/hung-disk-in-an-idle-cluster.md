# A hung disk stayed `healthy` in an idle cluster

- **Found** by an independent test of the operator's tools.
- **How it showed.** One node's fsync hung while there was no traffic. Status stayed `healthy`, `node safe-to-stop` allowed the stop of another node, and writes then ended.
- **Cause.** The only evidence of a hung disk was the age of a replica's unsynced log write, and an idle replica has none. Its freshness rounds need no disk.
- **Fix.** `DiskProbe` overwrites and syncs one block of the file `probe` twice per second, on its own thread. After 1 s without a success, the node reports `is_disk_stalled`, which is one more condition of [the rule](safe-to-stop.md) that both verdicts use.
- **Test.** `NodeConditionsTest.reportsADiskThatHangsWhileTheClusterIsIdle` and a new case of `HealthTest` failed before the fix. On real processes, with a preloaded library that blocks every sync of node 2, `safe-to-stop 3` said yes three times out of three before the fix.
  After it, status named the node at the first check, after 1.5 s; node 3 could not stop, node 2 could, and the problem ended with the hang.
- **Elsewhere.** A probe that fails counts like one that hangs, which covers a read-only file system.
- **Cost.** Two syncs of 4 KiB per second and node, one thread and one file. A hang shows after up to 1.5 s. A node of 0.2.0 reports nothing, and a `wal/` that is linked to another volume is not probed.
