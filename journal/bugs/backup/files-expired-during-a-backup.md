# A node deleted the files of a running backup

**Found** by an independent test of the operator's tools.

**Symptom.** The command took 12 minutes to verify one partition on a slow target. The node had then deleted the other partitions of the cut, and the backup started over.

**Cause.** Only sent bytes restarted the node's timeout of 10 minutes.

**Fix.** While it downloads, the command sends each source a `HELLO` with its ticket and no partition once a minute.

**Test.** `BackupKeepAliveTest`.

**Cost.** One connection per node and minute. A node of 0.2.0 refuses and logs it, and expires the files as before.

**Elsewhere.** The files of a checkpoint transfer belong to its one connection.
