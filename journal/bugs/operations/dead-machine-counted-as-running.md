# A machine that had lost power counted as running

**Found** by an independent test of replication.

**Symptom.** One machine goes down without FIN or RST, and a second node loses its disk. Status advises `accept-data-loss`, which fails with `nodes [2] are running` for as long as it is repeated.

**Cause.** A peer [counts as running](../data-loss/reachable-survivor-given-up.md) while a link to it is open. `TCP_USER_TIMEOUT` closes a link only if it has unacknowledged data, so an idle one stayed open.

**Fix.** An outgoing link sends TCP keepalive probes after a second of silence, to which the same timeout applies. The kernel of a paused or hung node answers them, so such a node still counts as running.

**Elsewhere.** An incoming link counts only while bytes arrive, and a refusal or a failed TLS handshake only when it happens.

**Test.** `SocketsTest` failed before. On real processes with the machine's packets dropped, the command now succeeds and the cluster serves.

**Cost.** One probe per second on each idle link, and a lost probe reconnects that link. With 3% packet loss for 40 s on six nodes, 54 connections timed out, against 1 without the probes, and every append succeeded (one run each). Like the timeout, the probes need epoll, and so Linux.
