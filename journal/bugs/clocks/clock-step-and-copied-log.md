# A backward step of the wall clock made an intact log look like a copy

**Found** as a lead by a review.

**Symptom,** by reading. The clocks of two machines step back after their log segments were created, and both reboot before the clocks have passed that time again.
Both disks count as [copies](../data-loss/two-old-disks.md), so the partitions wait for `accept-data-loss`.

**Cause.** A segment counted as a copy if it was created after its last write, and both times come from the wall clock.

**Fix.** A write sets the inode's change time to the same instant as its modification time. A copy that restores the modification time cannot restore the change time. The two must now differ.

**Test.** `CopyEvidenceTest.reportsNoCopyIfTheWallClockSteppedBackBeforeTheLastWrite` failed before. It takes the times of a real segment and supplies the creation time; the kernel's clock was not stepped.

**Cost.** None. A `chown` or `chmod` after such a step still looks like a copy, which only waits.

**Elsewhere.** The creation time of `wal/` is only compared for equality, and generations use no clock.
