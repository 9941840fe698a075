# Accepting data loss was refused while a link was missing

**Found** by `FaultSuiteTest`, in one of three runs since the Java client checks for survivors.

**Symptom.** During `empty-replica-set`, which restarts a node between two acceptances, `acceptDataLoss` failed with `nodes [5] are running ... but node 3 gets no input from them`.

**Cause.** By reading, a node answers status before its links are up, and `SurvivorCheck` refused on one such status. The run's logs were not kept, so this is not confirmed for that run.

**Fix.** The check is repeated for up to 3 s before it refuses. Nothing is accepted while a link is missing.

**Test.** `CutOffSurvivorTest.waitsForTheLinkOfANodeThatHasJustStarted` failed before.

**Cost.** A refusal takes 3 s longer.

**Elsewhere.** The command calls the same method.
