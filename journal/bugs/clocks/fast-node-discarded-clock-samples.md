# One fast clock made cluster time unknown 20 times per second

- **Found by** reading, in an independent test of the core.
- **Symptom.** In a zone with several nodes, each clock request of a node that was over 1 s fast discarded its peers' samples. Their writes then waited a round trip for new ones. No answer was wrong.
- **Cause.** A request shows that [stopped local clocks](stopped-clocks-beside-a-failed-zone.md) have let a sample age. It was compared with the zone's sample, which can be that of another node.
- **Fix.** The request must also differ by over 1 s from the same node's last reply.
- **Test.** `ClockSamplerTest.keepsClusterTimeAtTheRequestsOfAFastNodeWhoseZoneHasAnotherSample` failed before. The delay was not measured on real nodes.
- **Cost.** One map entry per peer.
- **Elsewhere.** `SuspensionDetector` already compares each node with itself.
