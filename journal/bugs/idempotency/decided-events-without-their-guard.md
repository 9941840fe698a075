# Decided events conflicted when they were sent without their guard

**Found** by an independent test of the clients and connectors.

**Symptom.** A command stopped at [a late event](../import/late-events-in-import-and-kafka.md), the 11th of 1,000. Run without `--decision`, as the message advises, it rejected the other 999
with `identity_conflict`, although they counted. With `--id-from` it could never store the late row or the equal rows after it.

**Cause.** The decision is part of an append's payload.

**Fix.** After a conflict, a command without `--decision` repeats the append with each decision that has no required parameter (`GuardedDuplicates`). If the event was decided, one
of them is a duplicate, and a declined event stays declined. A command with `--decision` never drops its guard: if the stored event were lost between the two appends, that would bypass the limit.

**Tests.** `FileImporterTest.countsARowThatWasStoredWithAGuardAsADuplicate` and `retriesARowWhoseComparisonWithAGuardHasNoOutcome` failed before.

**Cost.** A conflict takes one more append for each such decision. Before `restore accept`, [the conflict stands](../backup/conflict-before-restore-accept.md).
A node now checks a decision's target before that acceptance (`BackupRestoreTest`).

**Elsewhere.** The remedy for [an added field](../kafka/kafka-added-field-limits.md) also changes the payload, so the connector sends nothing past that stop.
