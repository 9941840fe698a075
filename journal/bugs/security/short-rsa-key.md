# A node adopted an RSA key that OpenSSL callers refuse

**Found** as a lead by an independent test of the operator's tools.

**Symptom.** After a rotation to an RSA key of 1,024 bits, Python's HTTPS requests to the node failed with `EE certificate key too weak`.

**Cause.** The node checked its files with the JDK and BoringSSL, which accept that size. OpenSSL's default security level requires 2,048 bits.

**Fix.** `Certificates.requireStrongAlgorithms` needs one path from the node's certificate through `tls.certificate` and `tls.ca` without a shorter RSA key or a SHA-1 signature. Independent tests found that a first fix checked only the keys in `tls.certificate`, and that a second missed RSASSA-PSS and refused an unused SHA-1 version of an issuer. A running node keeps its previous files, and reports the rejection.

**Test.** `NodeCertificateTest.rejectsAnRsaKeyThatOpenSslCallersRefuse`, `rejectsAnIssuerOrSignatureThatOpenSslCallersRefuse` and `needsOneStrongPathToARoot` failed before. On real processes, HTTPS now continues after that rotation.

**Cost.** A node with such a key, issuer or signature does not start, so replace it before the upgrade.

**Not refused.** If a caller's CA file lists a retired SHA-1 version of an issuer before the new one, Python takes the first and fails, while curl succeeded. The node has a strong path and cannot see its callers' files,
so it starts. Remove the retired version from the caller's file.

**Elsewhere.** The handshake check already refuses other curves than P-256 and P-384. Other certificates in `tls.ca` are not checked, because that file can list a CA that is being retired.
