# A partial revocation went unnoticed, and refusals hid one another

An independent test of earlier leads copied a revocation to two of three nodes. The credential approved a refund on the third 15 s later, and status was healthy.
A reading of the audit log's code had shown that its 10 refusals per 250 ms are shared, so one noisy caller hid all others.

Each node reads its own file, and nothing compared them. A node now reports 48 bits of a SHA-256 over its credentials' hashes and roles, in sorted order, so comments and the order of lines
do not matter. Different values are a status problem that names the nodes, and `VelocityCredentialsDiffer` fires. A file that only some nodes have rejected shows in the same way; [other cases](rejected-credentials-file.md) were missed.

Beyond the shared rate, the audit log keeps the first refusal of each credential in each interval, and a count for it. A revoked credential keeps its name for the life of the process. Both are
bounded by the number of credentials, so an anonymous caller cannot grow them.

`AuditLogTest.namesEveryCredentialWhoseRefusalsAreAboveTheRate` failed before the fix. `HealthTest.namesTheNodeWhoseCredentialsDiffer` and `alerts-test.yaml` cover the report.
There is no cost for an allowed request.
