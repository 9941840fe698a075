# Replicas stayed incomplete after the catch-up was fixed

- **Found by** an independent test of replication and storage, as a consequence of [its](catch-up-after-two-purges.md) [finds](catch-up-after-an-erased-newest-event.md).
- **Symptom.** A data directory in which release 0.4.0 had lost records kept approving refunds again, and a copy of its files could replace the last complete replica.
- **Cause.** The replica had its peers' digest, and nothing compared stored records.
- **Fix.** After the upgrade, each replica [adds what its peers have](../../design/reconciliation.md), and reports what that cannot repair. A copy of unproven files keeps the former records until they have been merged.
- **Tests.** `ReconciliationTest`, and directories that real nodes of 0.4.0 had left.
- **Cost.** Each replica reads its segments up to about eight times, without decoding the events, and gets the key state of both peers. That is repeated at each start until `upgrade finalize`.
