# A local cluster's start ignored a replaced CA

**Found** by reading, in an independent test of the operator's tools.

**Symptom.** After `tls/ca.pem` and the certificates were replaced, `cluster start` could not see that the nodes were ready.

**Cause.** Its probe trusted the generated CA in `authority.p12`.

**Fix.** It trusts `ca.pem`, as the nodes and the other commands do.

**Test.** `TlsTest.probesTheNodesWithAReplacedCaFile`.

**Cost.** None.
