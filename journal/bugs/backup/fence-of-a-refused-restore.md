# A restore that refused its configuration had already fenced the archive

**Found by** an independent test of the operator's commands, by reading.

**Symptom.** While a live cluster's follower was stopped, a restore with a wrong path, secret or data directory failed, and the cluster could never continue its archive.

**Cause.** The command selected its cut, and so fenced, before it read the configuration.

**Fix.** The [fence follows the checks](../../design/takeover-of-an-archive.md#when-a-restore-fences).

**Tests.** `ArchiveTakeoverTest.fencesNothingIfTheConfigurationIsRefused`, and `BucketBackupTest` for the command.

**Cost.** The first node's second run waits again for the 2 s that show a stopped archive.
