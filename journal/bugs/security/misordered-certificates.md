# A repeated or misordered certificate was reported as a bad key

- **Found by** an independent test with the output of `cat cert.pem fullchain.pem`.
- **Symptom.** `cannot use tls.key=…: failed to set certificate and key`, although the key was right.
- **Cause.** The JDK's path builder takes the certificates in any order. Netty's key store does not, and every failure of that step was attributed to the key.
- **Fix.** `Certificates.parseChain` drops repetitions and puts each issuer after its certificate. It compares only names, as the key store does, so a file that loaded before keeps its order.
  A certificate outside the chain is named in an error. Dropping it would silently keep an old certificate to which its renewal was appended.
- **Test.** `NodeCertificateTest.ordersItsChainAndNamesACertificateOutsideIt` failed before.
- **Cost.** A signature check for each pair of certificates, when the file is loaded.
