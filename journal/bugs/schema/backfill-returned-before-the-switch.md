# `schema apply --backfill` returned before the switch

**Found** by an independent differential test of the core.

**Symptom.** A version redefined a guarded window to 1 s, and lowered the limit. The command exited with 0 and the status `pending`, and the old limit approved a charge afterwards.

**Cause.** With a guard, the switch needs the aggregates to have been complete for 5 s. A backfill covers the lateness, which is at most the window, so a shorter window still had to wait. The command did not count that as activity.

**Fix.** It also waits while every awaited aggregate is already complete.

**Test.** `SchemaStateTest`; its first case failed before.

**Cost.** The command takes up to 5 s longer in that case.
