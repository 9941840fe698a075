# Java clients of earlier releases trust their own schema

**Found** as a limit of the [confirmed schema](confirmed-schema.md). **Not fixed.**

**Symptom.** A client of 0.1.0 or 0.2.0 that reaches only a node which has missed a version fails with the non-retryable `unknown_stream` for a stream that exists.

**Cause.** It resolves names against the last descriptor that it was sent, before it sends anything.

**Why no node can fix it.** Take a connected client whose links stop delivering. In one run a stream is added meanwhile, and in another not. The client receives the same bytes in both, and its released code
then answers `unknown_stream`, which is wrong in the first. Nor can `schema apply` wait for it: the client holds no lease, so its descriptor never expires.

**Considered.** A node can tell such a client by its `HELLO`, and could withhold the `WELCOME` until the metadata group has confirmed the schema. That covers only new clients, and takes from them the labelled stale
reads of a cut-off zone, and all service while the metadata group is down. Both are promised to them.

**Test.** `SchemaConfirmationTest.givesAClientOfAnEarlierReleaseNoOutdatedSchema` in `server` shows the outdated descriptor that such a client gets, and is expected to fail. The remedy is to upgrade the client.
On real nodes, the clients of both releases answered `unknown_stream` in that case, and the current one `no_quorum`.
