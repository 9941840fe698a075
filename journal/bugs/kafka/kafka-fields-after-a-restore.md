# After a restore, the Kafka connector dropped a field for good

**Found by** an independent test of the connectors.

**Symptom.** `fee` was added after a backup. After the restore, the supervisor started the connector before the operator could apply that schema again. It read 100 lost records
again, stored them without `fee`, and exited with 0. Their sum was 0 instead of 700, and reading them once more gave 100 identity conflicts.

**Cause.** A commit recorded the history of the partitions, but nothing of the schema, and the connector ignores members that the schema does not have.

**Fix.** A commit has the count and a checksum of the columns (`ColumnDigest`). Fields are only ever appended, so the confirmed schema of a batch must start with them. Otherwise the
connector stops before it appends, with the remedy. The rewound commit keeps the digest, so that a restart stops too. `--trust-offsets` gives the fields up.

**Elsewhere.** `import`, HTTP and the Java client refuse an unknown field. Bounds or a retention that a restore has narrowed have [their own check](kafka-lost-schema-version.md).
A field that the group never read with leaves no evidence, so `docs/operate/backup.md` says to apply the schema first.

**Test.** `ConsumerLoopTest.appendsNothingWhileARestoredSchemaLacksAFieldThatTheGroupHasStored` failed in all three cases before the fix.

**Cost.** About 20 bytes in each commit. Lost fields that are added again behind other new ones also stop the connector, and need `--trust-offsets`.
