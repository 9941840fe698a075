# A learner took a source and its copy for a confirmation

**Found** as a lead by a review, and confirmed in the simulator.

**Symptom.** Node 1 has diverged, node 3 has copied its state, and node 2, which is correct, is down. The replica of node 3 moves to node 6. When node 2 returns, nodes 1 and 6 outvote it,
and all three serve the wrong state.

**Cause.** A copy lost its `copied` flag once two voters agreed with it. For one of three voters those are all others, but a learner has three, and the two were the source and its copy.

**Fix.** It needs every other voter, or two that are no copies.

**Test.** `DivergenceTest.letsNoFormerLearnerOutvoteAReplicaThatHasNeverConfirmedItsCopy` failed before.

**Cost.** Such a learner stays a copy until it is a voter and both peers agree with it.

**Elsewhere.** The same condition ended the dispute of a voter in a joint configuration, which also has three peers.
