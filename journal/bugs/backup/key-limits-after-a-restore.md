# A key that refused acknowledged events after a restore

**Found** by an independent test of the connectors.

**Symptom.** After a backup, one version adds `device`, and the next a key on it. After the restore the operator applies the latest file. The connector then dead-lettered 50 of 100 acknowledged records.

**Cause.** A key limits its values only if it arrives with its fields. Applying two versions as one made that true.

**Fix.** A restored cluster cannot know the lost order, so no secondary key that it adds limits values, also in a new stream.

**Test.** `SchemaHistoryTest.limitsNoValuesForASecondaryKeyThatIsAddedAfterARestore` failed before.

**Cost.** In a restored cluster, an empty or overlong value of such a key is stored and left out of that key's aggregates, instead of being refused.

**Elsewhere.** [Decision ids](../idempotency/decision-ids-across-feature-levels.md) depended on the order of versions too.
