# A backup failed if its user could not list the target's parent

**Found** by an independent test of the operator's tools.

**Symptom.** `velocity backup` into the user's own directory, below one of root with mode 0711, failed with `permission denied`.

**Cause.** `BackupTarget.lockDirectory` syncs the parent in case it has just created the target, and a sync needs the permission to read.

**Fix.** `Directories.syncParent` omits a parent that cannot be read.

**Test.** `UnreadableParentTest` failed before.

**Cost.** If the command itself creates its target in a parent that it can write but not read, that one entry is not synced.

**Elsewhere.** A node's first start synced the parent of `data_directory` in the same way, and now uses the same method. The log and the checkpoints sync only parents inside `data_directory`.
