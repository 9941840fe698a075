# A restore brought erased keys back

## How it showed

An independent test of backups found four ways, each with exit status 0 and no warning:

| Case | Cause |
|---|---|
| One damaged manifest in the newest backup: 148 of 200 erased cards returned | The first failure ended the search of all partitions, and the command's log level hid the warning |
| `--until`, after the follower had been behind | The search began at the object of a cut, but an earlier object can hold later entries of another partition |
| A stream that was added after the backup | Its tombstones were dropped |
| An archive that a cluster with another secret had continued | Its bases counted as those of an unrelated cluster |

Reading found three more. A follower deleted the objects after its last cut before a new base had their erasures. The newest backup lacks an erasure that accepted data loss has taken. And the deletion of a damaged catalog, which the manual prescribes, hid its erasures.

## Fix

[The design](../../design/erasures-in-a-restore.md) has the rule. The restore fails if a file that can hold an otherwise unknown erasure cannot be read, unless it has `--allow-unread-erasures`.

## Test

`RestoredErasuresTest`. The script of the first case was rerun with the new option.

## Cost

A restore reads every catalog, and outside an archive every backup's manifests. A tombstone of a later stream has a new form, of feature level 4, at which every restored cluster starts. The log of a gap stays until `--retain` has passed.
