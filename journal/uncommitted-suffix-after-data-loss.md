# Lost tokens and cursors match a survivor's uncommitted entries

**Found** by an independent check of a recorded history. Fixed for tokens and marks; **open** for cursors.

**Symptom.** An owner is cut off, and logs requests that never commit. The other two replicas elect an owner, acknowledge other writes, and then both lose their disks.
After `accept-data-loss`, 5 of 5 reads with the token of a lost write were answered without it. A feed consumer that had read 5 lost outcomes skipped the first 5 approvals of the survivor's uncommitted entries.

**Cause.** Those entries commit in the new timeline, and the fork records the offset and the outcome counts after them as kept. The lost writes had used the same numbers.

**Fix for tokens and marks.** From feature level 2, each epoch skips 2^20 offsets, which is more than an owner can have uncommitted. A write of a later owner is then always above the kept offset,
so its token is refused on primary and secondary keys, and `Lineage.contains` rejects its mark. The rule needs nothing from the survivor, so it also holds after a restart, and no kept token is refused.
The cost is that offsets no longer count commands, and that a million epochs use 2^40 of a timeline's offsets.

**Cursors.** Outcomes must be numbered consecutively, so a cursor still skips the survivor's.

**Test.** `UncommittedSuffixTest`.
