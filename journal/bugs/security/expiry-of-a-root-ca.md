# The expiry of a root CA behind a trusted intermediate was not reported

- **Found by** an independent test of TLS.
- **Symptom.** `ca` held an intermediate and its root, which expired in 10 days. Status was healthy.
- **Cause.** The search followed one link into `ca`.
- **Fix.** It follows the issuers to the root, and takes the path that lasts longest.
- **Test.** `NodeCertificateTest.reportsTheExpiryOfTheRootBehindATrustedIntermediateCa` failed before.
- **Cost.** None.
- **Elsewhere.** Status and the metric use this one search.
