# A follower archived nothing while the nodes were short of disk

**Found by** an independent test of the operator's commands.

**Symptom.** A follower that started while all nodes were below their disk reserve archived none of 20 acknowledged events, and `backup unfollow` failed.

**Cause.** Its reports were admitted like decisions, which a shortage of disk refuses, and it read no log before every partition had logged its claim.

**Fix.** Reports may use the reserve: they take a few bytes per second, and release the log that replicas keep for the archive. Nodes that have exhausted the reserve still log nothing. A follower whose archive every partition already expects then goes on without its claim's report.

**Test.** `ArchiveReportAdmissionTest`.
