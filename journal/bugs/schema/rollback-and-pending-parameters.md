# A parameter of a pending version confused rollbacks

**Found** by an independent test of the [rollback's fix](rollback-of-a-pending-version.md).

**Symptom.** A pending version added a parameter. After its cancellation, the next rollback changed nothing. If an earlier pending text was compacted, the cancellation was refused.

**Cause.** The served decision gets the parameter at once, but keeps the fingerprint of its text. Two comparisons took the equal decision of the rollback for another.

**Fix.** They compare the compiled decisions without fingerprints. Nothing else reads a decision's fingerprint.

**Test.** `RollbackTextTest.takesAParameterOfAPendingVersionForPartOfWhatServes` failed before.

**Cost.** None.
