# Lost tokens and cursors match a survivor's uncommitted entries

**Found** by an independent check of a recorded history. Fixed for tokens and marks at feature level 2. For cursors, [the epoch history](../../design/epoch-history.md) of level 3 replaces `STEP_DOWN`, and closes what remained.

**Symptom.** An owner is cut off, and logs requests that never commit. The other two replicas elect an owner, acknowledge other writes, and then both lose their disks.
After `accept-data-loss`, 5 of 5 reads with the token of a lost write were answered without it. A feed consumer that had read 5 lost outcomes skipped the first 5 approvals of the survivor's uncommitted entries.

**Cause.** Those entries commit in the new timeline, and the fork records the offset and the outcome counts after them as kept. The lost writes had used the same numbers.

**Fix for tokens and marks.** From feature level 2, each epoch skips 2^20 offsets, which is more than an owner can have uncommitted. A write of a later owner is then always above the kept offset,
so its token is refused on primary and secondary keys, and `Lineage.contains` rejects its mark. The rule needs nothing from the survivor, so it also holds after a restart, and no kept token is refused.
The cost is that offsets no longer count commands, and that a million epochs use 2^40 of a timeline's offsets.

**Fix for cursors.** Outcomes must be numbered consecutively, so they cannot skip. From feature level 2, an owner that steps down with uncommitted entries appends a `STEP_DOWN` command with the outcome counts that it knows to be committed.
If a new timeline starts directly after it, that timeline inherits those counts, and an earlier cursor resumes there. The command is in the log, so it survives a restart and reaches whichever replica becomes the owner.
After an ordinary election the new owner logs a command at once, which cancels it. Cursors of the new timeline, and recoveries from any other log, are unchanged. The cost is up to two small entries for each such step-down.

**Test.** `UncommittedSuffixTest`, and `ForkedFeedTest` for the checkpoint. On real processes, 0 of 5 lost tokens are now accepted, and no approval is skipped.

## What remained at level 2

Take a second history, in which the entries reached a peer just before the cut, and the next owner committed them. The survivor and a cursor, which holds only counts, are the same in both.
One history needs the cursor moved back, and the other does not, so no rule on these inputs is exact. A repeat has the same `decision_id`, and a skipped approval is never paid, so the rule prefers the repeat.

| Case | Result |
|---|---|
| The survivor's uncommitted entries had committed without its knowledge | A cursor that had passed their outcomes gets them again. A client of 0.1.0 is refused. |
| The survivor crashed, or its disk was copied, between the cut and its step-down, which takes an election timeout | Its log has no `STEP_DOWN`, so a cursor can still skip those outcomes. By reasoning, so can one after a follower survives with entries that their owner never synced. |

The repeat is common in this case: in an independent test under load, a cursor repeated 1 to 12 outcomes in 5 of 8 rounds with a cut-off or paused owner, and skipped none.
By reading, an owner that stops for a reboot or finds its disk old logs no `STEP_DOWN` either.

`UncommittedSuffixTest` had an expected failure for the repeat and for the crash. The following were considered, and not built.

| Option | Why not |
|---|---|
| Fork at the commit offset in the survivor's memory | A restarted survivor knows only its checkpoint, so every ordinary recovery would repeat kept approvals. |
| Drop the entries | They may have been acknowledged. |
| Give each epoch a count in the cursor, as each timeline has | This would be exact, and was built at level 3. Released clients never remove a count, so their cursors would grow with every election. |
