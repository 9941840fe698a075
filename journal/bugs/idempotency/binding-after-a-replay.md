# A replay did not restore its lost binding

**Found** by an independent test of [replays without a binding](replay-without-a-binding.md) on real processes.

**Symptom.** After an accepted loss, a Java client of 0.2.0 got a replayed outcome, and its lookup right after that was empty (13 of 26 kept refunds). On nodes of 0.2.0, the retry repaired the lookup.

**Cause.** The node answered every `BIND` with a kept outcome itself, also if the decision was available. That client's lookup follows only the binding.

**Fix.** The node executes the `BIND`. `KeptOutcomeSession` turns the refusal of a new binding into a success, so that the outcome of an unavailable decision still replays.

**Test.** `MetadataLossTest.restoresALostBindingWhenItsOutcomeReplays` failed before. The finder's script and its control pass on real processes.

**Cost.** One write for each such `BIND`. Later retries of a restored key no longer read every partition.

**Elsewhere.** No other check answers a request with a success itself. A client of 0.2.0 still finds no outcome while the binding is missing, as on nodes of 0.2.0.
