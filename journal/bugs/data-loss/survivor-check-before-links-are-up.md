# Accepting data loss was refused while a link was missing

**Found** by `FaultSuiteTest`, in one of three runs since the Java client checks for survivors.

**Symptom.** During `empty-replica-set`, which restarts a node between two acceptances, `acceptDataLoss` failed with `nodes [5] are running ... but node 3 gets no input from them`.

**Cause.** By reading, a node answers status before its links are up, and `SurvivorCheck` refused on one such status. The run's logs were not kept, so this is not confirmed for that run.

**Fix.** The check is repeated for up to 3 s before it refuses. A node that any of those checks saw running needs its link; an independent review found that a first version forgot one that missed a later request.

**Test.** `CutOffSurvivorTest.waitsForTheLinkOfANodeThatHasJustStarted` and `remembersASurvivorThatStopsAnsweringDuringTheCheck` failed before.

**Cost.** A refusal takes 3 s longer.

**Elsewhere.** The command calls the same method.
