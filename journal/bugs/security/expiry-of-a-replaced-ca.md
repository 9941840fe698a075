# A new CA hid the expiry of the one in use

## How it showed

An independent test of the operator's tools added a new CA with the old one's subject to `ca`. `status` then had no problem, even after the old CA, which had issued the nodes' certificates, had expired.

## Cause

`Certificates.findExpiry` took the latest expiry of all CAs with the issuer's name.

## Fix

A CA counts only if its key also verifies the signature. A CA that is renewed with the same key still counts. The other checks of a chain use the JDK's trust manager, which verifies signatures.

## Test

`NodeCertificateTest.reportsTheExpiryOfItsIssuerBesideAnotherCaWithTheSameSubject` failed before the fix.

## Cost

One signature check per CA when the files change.
