# Replay gave imported history the features of the import's time

**Found by** an independent test of the manual, in release 0.4.0.

**Symptom.** After `import`, `export` and `replay`, 17,257 of 20,000 rows had wrong features, and 7,641 contained later events. Events that were imported with recorded outcomes were rejected as too late, so all later features lacked them.

**Cause.** Every row was evaluated at its log time and in log order, and every guard was decided again.

**Fix.** An event that was logged long after its time gets its features in [a pass of its own](../../design/replay-of-history.md), and keeps its outcome. So does an event that its guard can no longer check.
Any other rejected row of an export now stops the replay, which then leaves no file.

**Tests.** `ReplayHistoryTest.givesImportedHistoryTheFeaturesOfTheImportedFile`, `keepsTheOnlineFeaturesOfTheEventsAroundAnImport`, `keepsARecordedOutcomeThatTheGuardCannotCheck` and `leavesNoFileIfARowOfAnExportIsRejected`.

**Cost.** Every export is read once more for its times. One with history is also sorted on disk, and applied twice up to its last such event.
