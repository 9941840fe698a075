# The warm-up served HTTP beyond loopback

**Found by** an independent test of security.

**Symptom.** With TLS and `http_address` on loopback, the temporary nodes answered `/` and `/healthz` on the node's network address.

**Cause.** Their binary ports need the host of the certificate, and the HTTP ports took the same host, although no client of the warm-up uses them.

**Fix.** The HTTP ports are always on loopback.

**Test.** `WarmUpAddressTest`.
