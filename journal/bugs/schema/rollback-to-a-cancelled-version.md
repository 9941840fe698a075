# A rollback to a cancelled version omitted its wider range

**Found** by an independent test of random rollbacks.

**Symptom.** Version 2 widened a range, and was cancelled. After another version had added a field, `schema rollback --schema-version 2` applied its aggregates but not its range.

**Cause.** The merge assumed that ranges only grow from version to version, which holds only for those that have served.

**Fix.** `FieldRanges` takes the union of the named version's range and the serving one, for fields, state and parameters.

**Test.** `RollbackTextTest.appliesTheWiderRangesOfACancelledVersionThatIsNamed` failed before.

**Cost.** None.
