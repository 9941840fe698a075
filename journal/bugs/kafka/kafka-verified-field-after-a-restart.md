# A restart made the connector distrust a field that it had long used

**Found** by an independent test of the connector's fixes.

**Symptom.** The group had stored 1,000 records with the added field `tip`. After a restart, the first record had an invalid `tip`, or a valid one and 40 KB in another field. The connector stopped at every start.

**Cause.** [The verified columns](kafka-added-field-limits.md) were only in memory, and every `too_large` of a probe was attributed to its unverified columns.

**Fix.** Each commit has a bit mask of the verified columns. A rewind after a data loss clears it, because the records that are read again can be older than the field.
A probe whose other strings alone exceed the size limit is dead-lettered.

**Tests.** `ConsumerLoopTest.remembersWhichAddedFieldWasValidAfterARestart` and `deadLettersAnEventThatIsTooLargeWithoutItsAddedField` failed before. `checksAnAddedFieldAgainAfterADataLoss` covers the rewind.

**Cost.** One byte of metadata, and one for every four added fields. After a data loss, an invalid first value of an added field now also stops a connector that kept running.

**Elsewhere.** A connector knows the masks of the partitions that it has been assigned, and not those of the group's other connectors. `import` has no such check.
