# A backup went on downloading after its credential was revoked

**Found** by an independent test of the operator's tools.

**Symptom.** With 401 on every node and a healthy status, the open downloads continued, and the nodes accepted new ones for 6 more of 12 partitions. The backup completed.

**Cause.** A `BACKUP` HELLO was authorized by its ticket alone, and only client connections were checked after a change of credentials.

**Fix.** A node binds each ticket to the caller of its first `BACKUP_STEP`. Once that credential is removed or its roles change, the node refuses and audits new downloads, and a check every 100 ms closes the open ones. No message changes.

**Elsewhere.** The other roles of HELLO are those of nodes, which present no credential, and `INITIALIZATION`, which is one request. The HTTP API authenticates each request.

**Test.** `BackupRevocationTest`; both cases failed before.

**Cost.** Rotating the credential of a running backup fails that backup. A repetition keeps the files copied so far.
