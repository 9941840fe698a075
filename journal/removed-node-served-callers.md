# A removed node went on serving callers

- **Found by** an independent test of the operator's tools.
- **Symptom.** A removed node that still ran had `/readyz` 200. With its old credentials file it approved a refund for a credential that every member had revoked, while status was healthy.
- **Cause.** Its gateway and router reach the members as clients, with the credential that all nodes share. Status compares only the members' credentials.
- **Fix.** A node that knows of its removal refuses callers of both protocols with `no_quorum`, closes their binary connections and fails `/readyz`. It knows from its own map, or from a peer's refusal of its link.
- **Test.** `RemovedNodeTest`.
- **Cost.** A client that knows only removed nodes cannot connect, as if they were stopped.
- **Elsewhere.** A node that was stopped or cut off at its removal serves until the first refusal of a link, and never learns of it if no node of its map is still a member. The machine still has the cluster secret.
- **Open.** `RemovedNodeTest.refusesARevokedCredentialWhileNoMemberAnswers` is expected to fail: while the members are stopped, such a node accepts a connection with a revoked credential.

A running node can miss the map that removes it, and its open links were never refused; `RemovedNodeTest` failed so once on a busy machine. Members now close a removed node's links, so that it makes a new handshake.
