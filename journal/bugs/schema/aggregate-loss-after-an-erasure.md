# After an erasure, a schema change lost an aggregate without an option

An independent test of the computed state erased one card, and dropped a merchant's lifetime sum beside a lifetime count. The command said that a backfill could restore it. After the rollback, the sum stayed incomplete for ever.

**Cause.** A backfill omits erased events, so it cannot restore a secondary key's values, and it labels a column that an average could combine with an older one. `SchemaEffects` knew only about retention.

**Fix.** `SchemaProgress` reports each stream's last erasure. Dropping or redefining a secondary key's aggregate whose window reaches it needs `--allow-aggregate-loss`. Adding a lifetime count or sum that would stay
labelled needs `--allow-incomplete-aggregates`, and for a finite window the command names the wait. A node of 0.4.0 does not report erasures, so the command assumes one.
Rebuilding the older column with the new one was rejected: it would take the erased events out of a value that the operator has not touched.

**Test.** `SchemaEffectsTest.namesTheRiskAfterAnErasure`.

**Cost.** The options are also needed if the erased key had no event in the window. A report of schema progress scans the partition's tombstones.
