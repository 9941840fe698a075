# The comparison of records adopted an outdated key state

- **Found by** an independent test of the [reconciliation](../../design/reconciliation.md), before its release.
- **Symptom.** In a healthy cluster, a node copied files during its upgrade. All three replicas then had the balances from before 60 charges, which were spent again.
- **Cause.** The charges were late guarded appends, and had expired with their outcomes. An earlier deposit then seemed to be the last update, and matched the node's former store.
  The design had noted that case, and wrongly dismissed it as too rare: it checked only whether the deposit itself was older than the retention.
- **Fix.** Where guarded appends update state and expire, a difference counts only if the replica has every outcome since the source's checkpoint, by the numbers of the feed.
  The last update must also follow every removal that the segments show. Otherwise nothing is adopted.
- **Test.** `ReconciliationTest.keepsTheStateOfAGuardedAppendThatHasExpiredSinceItsFormerStore`.
- **Cost.** Such a state is not repaired from a former store if a guarded append has expired since, and is only reported if one was purged.
