# One conflict stopped an import or a connector before `restore accept`

**Found** by an independent test of the connector's fixes.

**Symptom.** The stream had an append decision, which the command did not use. After a restore, it stopped at one conflicting record at every start: the connector restored 3,999 of 60,000 events, and `import` 8,703.

**Cause.** After a conflict, the append is [repeated with each guard](../idempotency/decided-events-without-their-guard.md). The cluster refuses those with `restore_not_accepted`, which was fatal.

**Fix.** That refusal leaves the conflict standing, so the record is rejected and the command continues.

**Test.** `FileImporterTest.reportsAConflictWithoutStoppingBeforeARestoreIsAccepted` failed before.

**Cost.** Until the acceptance, a decided event that is sent without its guard is reported as a conflict, as in 0.2.0. It counts once.

**Elsewhere.** Both commands use `GuardedDuplicates`. A command with `--decision` still stops, because none of its records can be stored.
