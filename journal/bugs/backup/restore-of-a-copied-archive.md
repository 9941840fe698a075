# A restore of a copied archive approved refunds again

**Found by** two independent tests, of the operator's commands and of buckets.

**Symptom.** An archive was copied as the manual says, ten refunds were approved, and the cluster was lost. The restored copy approved all ten again without `restore accept`.

**Cause.** `ArchiveClaims.createFence` took the newest object of any target for the follower's last.

**Fix.** Decisions resume only if the latest cut has a valid [token](../../design/proof-of-an-archive.md), at the fence and at the claim after it. A cluster no longer follows a copy of its archive.

**Tests.** `ArchiveProofTest`, `TargetProofTest`, `S3StoreTest.givesACopyAndAReplicaAnotherIdentity` and `ArchiveModelTest`.

**Cost.** More requests per cut. An archive whose latest cut is of 0.4.0 needs `restore accept`.
