# A second rollback changed nothing

**Found** by an independent test of the core.

**Symptom.** Version 1 has a limit of 1,000, version 2 of 100,000, and version 3 is pending. The first `schema rollback` cancels version 3. The second exited with 0, and left the limit at 100,000.

**Cause.** A revision had one rollback version. A pending version replaced it by the serving one, and the cancellation kept that.

**Fix.** A pending revision also keeps the serving version's rollback version and its text, and a cancellation returns to it. A version cancels if its declarations equal those that serve,
including the fields that the pending one has added. Before `upgrade finalize` the format has no room for it, so the second rollback is refused, and asks for `--schema-version`.

**Tests.** `SchemaHistoryTest.rollsBackBeyondTheServingVersionAfterAPendingOneIsCancelled` and `recordsNoRollbackVersionAfterACancellationInTheFormatOfRelease020`; both failed before.

**Cost.** Such a pending revision has format 2, which the `velocity` command of 0.2.0 cannot read.

**Run.** With the fix, one run of the original case on real nodes returned to version 1.
