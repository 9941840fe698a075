# A silent peer hid a suspension that the other peer showed

**Found** by reading, after [the fix for stopped clocks](stopped-clocks-beside-a-failed-zone.md), and reproduced in the simulator.

**Symptom.** Node 3 is killed, and within a second both clocks of node 1 stop. After a suspension of 1.5 s, node 1 answered a read with a bound of 1 s, although it had read node 2's clock.
While the clocks stayed stopped, its default reads had no label for 2 s.

**Cause.** `SuspensionDetector` needed a gain of every peer that was heard within a second of the stopped clock. Without that verdict, a node with stopped clocks renewed its sample only once per second.

**Fix.** The gain of one peer suspends the earlier proofs until the other peer answers a later request without a gain. It also makes a clock request due. A sample expires after 20 requests, as it does after 1 s.

**Test.** `StoppedClocksTest.servesNoStaleReadAfterASuspensionThatOnlyOnePeerShows` and the cases of 1.3 s and 1.8 s failed before. They were not run on real processes.

**Cost.** Each time a peer's clock has gained 4 ms, bounded-stale reads wait for one round trip.

**Elsewhere.** In the first 1.1 s the two clocks [agree](../../../docs/develop/clocks.md#the-clocks-disagree), as with any other skew of that size, so the answer is exact for the lower clock and has no label.
A replica that hears no peer [cannot notice a suspension](staleness-after-a-suspension.md#what-remains).
