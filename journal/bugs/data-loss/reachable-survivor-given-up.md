# Accepted data loss gave up a survivor that could not answer

**Found** by an independent test of recovery.

**Symptom.** Nodes 1 and 2 are lost, and start with empty directories at new addresses. Node 3 runs and accepts their links. Status advises `accept-data-loss`, and the cluster then serves without any of its data.
Node 3 was also given up with TLS and new ports, with TLS and old copies at new hosts, behind a one-way firewall, and when only the command could reach it.

**Cause.** Each direction has its own link, and node 3 sent its answers to the old addresses. Only incoming links showed that a peer runs.

**Fix.** A peer also counts as running while it keeps an outgoing link open, refuses its HELLO, or fails its TLS handshake. A refusal by another cluster or node id does not count, because addresses are reused.
Replicas wait for such a peer as for a [slow survivor](slow-survivor-given-up.md), so the rules of verification are unchanged.

Each node reports these peers as `running_node_N`. `VelocityClient.acceptDataLoss`, which the command calls, reads the status first, and again if a newer map adds nodes meanwhile.
It refuses if it or any node reaches a holder from which the target gets no input, and names the remedy. At first only the command had this check, so the Java method still gave up a survivor that was cut off in both directions.

**Test.** `ReachableSurvivorTest`, whose case of new addresses failed before, `CutOffSurvivorTest`, which failed while the check was in the command, `SurvivorCheckTest` and `NodeHelloTest`. On real processes, each case above now keeps 20 of 20 charges and their refunds,
and becomes healthy by the steps in the manual.

**Cost.** A paused node with open links, or, with TLS, a foreign or silent listener at a lost node's address, which looks like a hung survivor, must be stopped before that node can be given up. The call needs the target's status. That step has a timeout of its own, because a hung node uses all of it, and a shorter one would overlook a slow survivor.

**Limits.** The clients and commands of earlier releases have only the node's own check, which cannot see a survivor that is cut off from it in both directions.
Status still names the command in that case, beside `gets no input from`.
