# A new cluster kept a field registered that it never had

- **Found** by reading, with [the same fault after a restore](kafka-registered-lost-field.md).
- **Symptom.** A group moved to a new cluster that lacked a field, stopped, and continued after one run with `--trust-offsets`. It stopped for that field again when its topic was replaced.
- **Cause.** A new cluster accepts every registration, so the refused start had registered the field, and nothing could change that.
- **Fix.** `--trust-offsets` replaces the columns of a registration that has a field or schema version that the cluster lacks. Omitting the first registration would make the group look new, and drop the field without an error.
- **Tests.** `ConsumerLoopTest.dropsAFieldThatANewClusterLacksPermanentlyAfterOneRunWithTrustedOffsets` failed before. `SourceRegistrationTest` covers the replacement, its role and the limit.
- **Cost.** One more flag in the request. Nothing is replaced once the registrations have reached their limit.
- **Elsewhere.** A restore or a loss of metadata erases the registrations.
