# Python 3.13 refused the CA of the installation guide

**Found** by an independent test of the operator's tools.

**Symptom.** With the certificates of `docs/operate/installation.md`, every HTTPS request of Python 3.13 failed with `CA cert does not include key usage extension`.

**Cause.** The guide's `openssl req` gave the CA no `keyUsage`, which strict verification requires. That is Python's default from 3.13 on.

**Fix.** The command adds `keyUsage=critical,keyCertSign`.

**Test.** `NodeCertificateTest.theManualCreatesCertificatesThatPassStrictVerification` runs the page's commands and `openssl verify -x509_strict`. It failed before.

**Cost.** None. An existing CA needs a new certificate for such callers, which can keep its key and subject.

**Elsewhere.** The CA of a local cluster already has the extension, and no other page creates one.
