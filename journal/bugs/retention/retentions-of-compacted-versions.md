# The metadata group forgot a retention with its text

**Found** as a limit of the [check for harmful changes](harmful-changes-after-a-longer-retention.md).

**Symptom.** A retention was removed, and 100 versions followed. `MetadataCommand.ApplySchema` then dropped an aggregate that no backfill can restore, without `AGGREGATE_LOSS`.

**Cause.** The group read earlier retentions only from the texts that it keeps.

**Fix.** From the version before the first compaction on, each revision records the shortest retention of every stream. If a text is missing without that record, as after a compaction at the first
feature level or an accepted data loss, `FormerRetentions` assumes the worst case for the streams that exist then.

**Test.** All three cases of `FormerRetentionsTest` failed before.

**Cost.** Such revisions have format 2, which the `velocity` command of 0.2.0 cannot read. In the worst case a Java program must allow `AGGREGATE_LOSS` for every drop on those streams, and
`INCOMPLETE_AGGREGATES` for every new `lifetime` aggregate. The `schema` command asks the partitions, and needs neither.
