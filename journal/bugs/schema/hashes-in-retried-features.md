# A retry's feature string differed from the first answer's

An independent test of the computed state changed a `last` between a clear and a sensitive field, and retried a feature call. A clear UUID came back as a hash, and after a rollback a hash came back as a bare UUID.

**Cause.** The values for retries did not say which were hashes, so the client used the present schema. [First answers](hashes-of-dropped-aggregates.md) had been fixed for the same defect.

**Fix.** Each key of a feature answer that has a string aggregate ends with the ids of its hashes, and `RecentValues` stores them. Nodes and clients of 0.4.0 ignore those bytes, so they need no feature level.

**Test.** `HashKeyGrantTest.showsHashOnceAggregateIsRedefinedOverSensitiveField`.

**Cost.** One byte per such key and one per hash. The client looks for the list only when it decodes a string of 36 characters.
