# A log with early entries and a gap was discarded beside an unreadable manifest

- **Found by** a review of [the retention of such logs](log-of-an-unreadable-manifest.md).
- **Symptom.** A replica had entries 1 to 3, copied a checkpoint at 500, and appended 501 to 520. After one start with an unreadable manifest, its log ended at 3.
- **Cause.** Any entry that followed the empty store counted as progress since the reset. The log was therefore not retained, and a repaired manifest was not taken back.
- **Fix.** Only entries that lead to the end of the log count. With a gap, the whole log is detached.
- **Test.** `StalledLogTest.detachesAllOfALogThatHasEntriesFromBeforeACopiedCheckpoint` failed before the fix.
- **Cost.** The replica no longer uses the entries before the gap. If no manifest can be repaired and no peer has them, `accept-data-loss` continues without them.
- **Elsewhere.** Both decisions of `NodeRecovery` use `WalScan.hasEntries`, which has the fix.
