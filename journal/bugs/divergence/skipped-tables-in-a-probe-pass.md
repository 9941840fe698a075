# A pass of probes counted the tables that it had skipped

- **Found by** a review of [the confirmation of copies](copy-confirmed-too-early.md).
- **Symptom.** After log time was set back, two replicas with different lifetime sums completed a pass with equal digests. A copy of the wrong one would have counted as independent.
- **Cause.** The owner skips a table until an hour after its completion time, but still marked the end of each pass.
- **Fix.** It marks only a pass that has skipped nothing. Replicas apply the commands as before.
- **Test.** `WindowProbesTest.completesNoPassWhileATableIsSkippedAfterLogTimeWasSetBack` failed before the fix.
- **Cost.** A copy stays unconfirmed for that time, so a divergence then needs an operator.
- **Elsewhere.** A table that was skipped midway left its cursor position to the next table, whose first keys were then missed. The cursor is now reset.
