# A second fault during a warm-up stopped the cluster for 30 s

**Found by** a review of the design, and shown by an independent test of limits.

**Symptom.** One node was restarted, and a node of another zone was killed 2 s into its warm-up. Appends failed for 28 to 30 s, although two nodes had all the data.

**Cause.** The warm-up asked only once, at its start, whether a peer was down.

**Fix.** `PeerWatcher` asks every 250 ms, and a positive answer counts as the warm-up's deadline.

**Test.** `WarmUpTest.endsOnceTheClusterWaitsForTheNode`.

**Cost.** A peer that is silent for 1 s also ends the warm-up, so the node then starts with less compiled code.
