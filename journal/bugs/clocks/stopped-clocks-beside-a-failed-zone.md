# A node with stopped clocks kept the sample of a zone that was down

**Found** by an independent review of the clock fixes, in the simulator.

**Symptom.** Node 3 is killed, and within a second both clocks of node 1 stop. Eight seconds later, node 1 answers a default read as of the stopped time, without a label.

**Cause.** No sample expires by stopped clocks. The last one of node 3 agreed with node 1, and the two outvoted node 2, whose requests [discarded](simultaneous-clock-step.md) only its own sample.

**Fix.** Such a request also discards the other zone's sample, unless that answers a later request.

**Test.** `StoppedClocksTest` failed before. It was not run on real processes. In the first 2 s the answer still has no label, because a sample can be 1 s old and clocks within 1.1 s agree.

**Cost.** After a forward step of a peer's clock by more than a second, cluster time is unknown for one round trip.

**Elsewhere.** `SuspensionDetector` also waits for a silent peer, for one second of the local clock. By reading, `staleness_ms` can stay too low for that long although another peer is heard; that and the first 2 s have [their own entry](suspension-shown-by-one-peer.md).
