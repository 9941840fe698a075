# A replay of `export --from` lacked the earlier key state

**Found by** an independent test of the manual, in release 0.4.0.

**Symptom.** A card that was blocked before `--from` was approved in the replay, and its features stayed wrong after all windows had passed. The same happened to state that an expired event, or a decision on one, had set.

**Cause.** State never expires, but the rows that had set it were not in the file.

**Fix.** Every outcome shows the state after it. `RecordedStates` adopts a shown value that no row of the file explains. A decision on an event that the file lacks keeps its outcome.
The export names the values that differ from its own defaults, because a replay with another default could not tell them apart. See [the design](../../design/replay-of-history.md#key-state).

**Tests.** `ReplayHistoryTest.takesTheStateFromBeforeTheFileFromItsOutcomes`, `continuesACounterThatRowsOutsideTheFileHaveRaised`, and `ExportCommandTest.replaysAnExportWithTheStateFromBeforeItsStart`.

An independent test of the first fix found three gaps, for which `ReplayHistoryTest` has `takesTheStateOfExpiredEventsThatFollowAnEarlierDecision`, `keepsTheOutcomeOfAGuardThatHasResetUnknownState` and `stopsIfAMutableValueDependsOnUnknownState`.

**Cost.** Such an export has one more column. One of release 0.4.0 lacks it, and must be repeated.
