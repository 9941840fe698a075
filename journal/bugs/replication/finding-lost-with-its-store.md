# A copy of files ended the report of double refunds

- **Found by** an independent test of the [reconciliation](../../design/reconciliation.md), before its release.
- **Symptom.** A node reported 291 double refunds, and then copied files before the upgrade was finalized. The status became healthy, and decisions resumed without an acceptance.
- **Cause.** Only the incomplete store had the evidence, the finding was only in memory, and a replaced store was merged but not audited.
- **Fix.** A file keeps each finding until the log has it. Every replaced store that was not known to be complete is audited before it is deleted.
- **Test.** `ReconciliationTest.reportsSuchARefundAfterCopiesHaveReplacedTheIncompleteReplicas`.
- **Cost.** One more scan of a replaced store.
