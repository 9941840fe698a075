# A restored cluster refunded charges that an unarchived decision had reversed

**Found by** an independent test of the operator's commands.

**Symptom.** While the follower was down, a new schema made the archived `refund` decline reversed charges, and added `reverse` without `durability: archive`. Ten charges were reversed.
The archive had only the old schema, so the restored cluster resumed refunds without `restore accept`, and refunded all ten.

**Cause.** Until a cut has a change of the schema, a partition refuses the unarchived decisions that change an input of a formerly protected decision. It took those inputs from the previous version only.

**Fix.** The owner also takes the inputs that such a decision has now. If it has been dropped, or now reads an aggregate, any decision can stand in for it or feed it, so every unarchived decision on an event or a key of its stream waits.
The rule is computed from the stored list of former inputs when the owner writes the refusal. Applying is unchanged, so it works before finalization.

**Tests.** `ArchiveDurabilityTest.holdsWhatAFormerlyProtectedDecisionComesToDependOnUntilTheArchiveHasThatSchema`. `ArchiveModelTest` runs the real rule for three kinds of change.

**Cost.** More decisions get `archive_unavailable` between such a change and its cut, which takes about 200 ms while the follower runs.
