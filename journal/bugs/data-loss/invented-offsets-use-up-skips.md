# Invented lost offsets disabled the detection of rolled-back disks

**Found** by an independent test of roles and guards.

**Symptom.** 720 reports of offsets beyond a partition's end used up the offsets that a timeline has for skips. Later restarts skipped nothing, so the tokens of writes that a rollback had lost would become valid again.

**Cause.** Each report skips past its offset, by up to 2^33, from the same room as restarts.

**Fix.** The last 2^40 offsets of that room, about 700 restarts, are for restarts only. The owner replaces a report that would skip into them by an offset that sets the same guard without a skip.
The limit is an absolute offset, so concurrent reports cannot pass it together, and apply is unchanged, so it works before `upgrade finalize`.

**Test.** `RecentEpochsTest.keepsRoomForRestartsAfterAnyNumberOfInventedOffsets`.

**Cost.** Within that reserve, an acceptance does not cover a lost offset beyond the partition's end, as was already so beyond the room.
