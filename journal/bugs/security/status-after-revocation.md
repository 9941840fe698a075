# Status showed the cluster as down to a revoked credential

**Found** by an independent test of the operator's tools.

**Symptom.** After its credential was revoked, a connected client's `getStatus()` said that no partition had a reachable owner. A running backup then reported `no current replica`.

**Cause.** `StatusMerger` counted only `FORBIDDEN` as a denial.

**Fix.** It counts `UNAUTHENTICATED` too, so the call fails if no node has answered.

**Elsewhere.** No other code recognizes a denial by `FORBIDDEN` alone.

**Test.** `CredentialStatusTest.failsForARevokedCredentialInsteadOfReportingUnreachableNodes`, which failed before.

**Cost.** None.
