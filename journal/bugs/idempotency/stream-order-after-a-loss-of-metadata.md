# Two streams exchanged their decision ids after accepted data loss

- **Found by** an independent test of [the same rule for restores](decision-ids-of-streams-added-after-a-backup.md).
- **Symptom.** Before `upgrade finalize`, `payouts` was added, and then `deposits` above it. An accepted loss took both. With the latest file applied again, 10 repeated payouts had 20 decision ids.
- **Cause.** Numbered ids follow the order of addition. Only a restored cluster refused to take that order from one file.
- **Fix.** So does a cluster with numbered ids whose metadata has accepted a loss. A further independent test showed that a backup and its restore forgot that loss, so the backup now records it.
- **Test.** `SchemaHistoryTest.takesNoStreamNumbersFromAFileAfterALossOfMetadata` failed before.
- **Cost.** Such a cluster permanently adds streams one at a time, or with `--allow-new-decision-ids`. A wrong order remains undetectable.
- **Elsewhere.** A loss changes no secret. A stream with a sensitive primary key that 0.1.0 added is lost only if the surviving disk predates the upgrade; [that is refused too](decision-ids-of-a-lost-sensitive-stream.md#after-accepted-data-loss).
