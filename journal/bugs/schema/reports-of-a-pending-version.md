# A schema change confused a served aggregate with a pending one

- **Found by** a review of `SchemaEffects.hasIncompleteColumn`.
- **Symptom.** A pending version redefined a complete lifetime aggregate. A replacement that kept the old definition, and read it in a new decision, was refused as pending for ever.
  One that read a lifetime aggregate which the pending version had added without a backfill was not refused.
- **Cause.** Reports of incomplete aggregates were matched by name across both versions, and an aggregate without a report counted as complete.
- **Fix.** Each version is matched with its own reports. A column counts as complete only if a served or awaited aggregate shows that.
- **Test.** Both cases of `SchemaEffectsTest.distinguishesAServedAggregateFromThoseOfAPendingVersion` failed before the fix.
- **Cost.** A complete column that no report shows, as the count of an incomplete `avg`, needs `--backfill` or `--allow-incomplete-aggregates`.
- **Elsewhere.** No other check of `SchemaEffects` reads these reports.
