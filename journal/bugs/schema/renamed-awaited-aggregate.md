# A version that would stay pending for ever was not refused

**Found** by an independent test of the core.

**Symptom.** One version added a `lifetime` sum without a backfill. The next renamed it, and added a decision that reads it. That was accepted without `--allow-incomplete-aggregates`.

**Cause.** `SchemaEffects` matched existing columns by their computation, but the reports of incomplete aggregates by name.

**Fix.** A column is incomplete if every present aggregate that has it is reported so. This also covers an `avg` that is built on such a sum.
The first fix took the names from the history, which records no renames, and another independent test got past it with one more version.

**Test.** `SchemaEffectsTest.refusesToAwaitAnIncompleteLifetimeAggregateUnderANewName` failed before.

**Cost.** None.
