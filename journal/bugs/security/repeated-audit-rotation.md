# A failing rotation deleted the older audit files

- **Found by** reading, in an independent test of the audit log.
- **Symptom.** If `audit.jsonl` could not be renamed, as with the append-only attribute, each flush deleted one more rotated file.
- **Cause.** Every attempt shifted all rotated files before it renamed the current one.
- **Fix.** Only the files before the first free index move.
- **Test.** `AuditLogTest.deletesNoFurtherFileWhenAFailedRotationIsRepeated` failed before. It was not run on a real node.
- **Cost.** None. Records that cannot be written are still counted as lost.
- **Elsewhere.** A node rotates no other file.
