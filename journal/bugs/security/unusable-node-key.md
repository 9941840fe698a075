# A node adopted a P-521 key that no peer or Java client could use

**Found** by an independent test of the operator's tools.

**Symptom.** After a renewal with a P-521 key, status was healthy, but the command line could not connect and a restarted node never rejoined. After two restarts, appends failed.

**Cause.** The node checked the key with the JDK only. BoringSSL loads it, but does not offer `ecdsa_secp521r1_sha512`.

**Fix.** Before it uses new files, at its start or at a reload, a node runs a handshake in memory between its client and server contexts. A failure rejects the files like any other defect. Enabling the algorithm would not have helped released clients.

**Elsewhere.** The handshake covers any key that the provider loads but cannot negotiate. The HTTP port has the same key and provider.

**Test.** `NodeCertificateTest.rejectsAKeyWithWhichNoHandshakeSucceeds`, which failed before.

**Cost.** One handshake at the start and for each change of the files, and one per second while they fail it.
