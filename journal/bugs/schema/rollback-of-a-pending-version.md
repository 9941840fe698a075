# A rollback put parts of the cancelled version into effect

**Found** by an independent test of the core.

**Symptom.** A pending version widened a range and added a field. After `schema rollback` the wider range served, and could never be narrowed. In another case one pending version added a stream,
and a second gave it a retention and another rule. The rollback applied both, and the retention deleted the stream's events.

**Cause.** `RollbackText` took what it must keep from the text of the latest version, which was the pending one.

**Fix.** It starts from the version that serves, and takes from each pending version only the streams, fields and parameters that this version added. `Transition` lets exactly those serve.

**Elsewhere.** The state defaults and the parameters of decisions had the same mistake, and have the same fix.

**Tests.** `RollbackTextTest.keepsNoRangeOfAPendingVersion` and `keepsAStreamOfAPendingVersionAsItServes`; both failed before.

**Cost.** If the pending version that added a stream or field has been compacted, and a later one has changed it, the rollback is refused, and the operator applies a file instead.
The first fix refused after any such compaction, which the same test found (`replacesACompactedPendingTextOnlyWithOneThatDeclaresWhatServes` failed with it).
