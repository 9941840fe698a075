# A healthy cluster refused decisions after its upgrade

- **Found by** an independent test of the [reconciliation](../../design/reconciliation.md), before its release.
- **Symptom.** If a schema change had once added an update to a decision, or removed one, the audit reported a loss of records and stopped all decisions.
- **Cause.** It judged old outcomes by the present definition of their decision.
- **Fix.** An approval of an event counts as an update only if its outcome shows a change, or it repeats the decision of one that does. After a schema change, key state is checked only against the last approval of its
  primary key, and a value is adopted only if the last approval agrees.
- **Tests.** `ReconciliationTest.reportsNoApprovalFromBeforeItsDecisionHadAnUpdate` and `reportsNoKeyStateThatADecisionHasUpdatedUnderAnEarlierSchema`.
- **Cost.** After a schema change, key state that no replica has is not found in a stream with guarded appends.
