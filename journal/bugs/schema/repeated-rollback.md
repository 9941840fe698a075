# A repeated rollback undid the first

**Found** by reading the code, against the manual's promise that every command is safe to repeat.

**Symptom.** `schema rollback` loses its answer, and the operator repeats it. The second run restored the bad version, with exit status 0. After a cancelled pending version it went back one version too far.

**Cause.** The target is relative to the latest version, and nothing recorded that this was a rollback. The texts cannot show it: `schema apply --backfill` of an earlier file stores the same.

**Fix.** The revision has a mark for a rollback that named no target. While the latest version has it, such a rollback is refused, and the message names the versions for waiting and for going on.
Exit status 0 would hide from a [deliberate second rollback](second-rollback.md) that nothing has changed. The command's source name carries the mark, so no message changes.

**Test.** `SchemaSwitchTest` repeats both of its rollbacks on real nodes. The second repetition was applied before the fix.

**Cost.** A second rollback needs `--schema-version`. The mark needs the second feature level, and gives the revision format 2, which the `velocity` command of 0.2.0 cannot read.
