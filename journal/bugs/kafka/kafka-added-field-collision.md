# An added field with the name of an ignored member

**Found** by an independent test of the connectors.

**Symptom.** Records had an ignored object `device`. After an optional string `device` was added, the running connector dead-lettered 2,000 of 2,000 records.

**Cause.** A new field is read from the member of its name at once, and a mismatch counted as a fault of each record. Text under the name of a new `int` did the same.

**Fix.** A commit has the number of columns with which the group began. If a record is invalid only in later columns, which `--map` does not name and for which
the connector has seen no valid value, it stops and asks for `--map`, also after a restart. Dropping the member instead would lose the field for good if the producer is wrong.

**Test.** `ConsumerLoopTest.stopsIfAnAddedFieldDoesNotFitTheMemberOfItsName`; both cases failed before.

**Cost.** A stray invalid value stops it too if it is that field's first [in the group](kafka-verified-field-after-a-restart.md).

**Elsewhere.** `import` rejects such rows, exits with 1, and can be repeated.
