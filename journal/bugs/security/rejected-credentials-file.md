# A failed revocation left the cluster healthy

**Found** by an independent test of the operator's tools.

**Symptom.** A revoked credential still worked, and `status` was healthy, if the new credentials file was malformed on all nodes, or if one node had no `credentials_file` and the others did.

**Cause.** `status` only compared the digests of the credentials in use. Nodes that all reject a file keep equal digests, and a node without a file reported none.

**Fix.** A node reports that its file is malformed or unreadable until it has adopted one, and a node without a file reports the digest 0. Each is a status problem that names the node and the cause.
The first also fires `VelocitySecurityFilesRejected`; `VelocityCredentialsDiffer` already covered the second. A node of an earlier release reports neither.

**Not changed.** The credential works until the operator has corrected the cause. The manual promises that an invalid file keeps the previous credentials: a truncated copy would otherwise lock out every
application. Nodes with and without a file must run together while authentication is turned on.

**Elsewhere.** Rejected TLS files had the same gap, so a CA that the operator had removed stayed trusted. They are now reported in the same way. The secret is read only at the start.

**Tests.** Both cases of `CredentialStatusTest` failed before the fix. `TlsTest.reloadsCertificateOnlyTogetherWithItsKey` and `alerts-test.yaml` have new assertions.

**Cost.** `status` has a problem between the copies of a certificate and of its key.
