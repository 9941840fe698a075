# A kept outcome did not replay after its binding was lost

**Found** by an independent check of random histories on real processes.

**Symptom.** A decision is dropped from the schema, and one replica set loses its disks. Of 20 kept outcomes, the retries of 8 got `unknown_decision`.

**Cause.** A decision that is dropped or reads an incomplete aggregate binds no key, and a key without a binding counted as new.

**Fix.** The node already [searches for kept outcomes](lost-bindings.md) before such a `BIND`. If it finds one for the same stream and primary key, it now answers the `BIND` itself [if the partition refuses it](binding-after-a-replay.md). The outcome replaces the binding.

**Test.** `MetadataLossTest.replaysTheKeptOutcomeOfADroppedDecisionWithoutItsBinding` failed before. The finder's script and its control pass on real processes.

**Cost.** Such a key is not bound again, so each retry of it reads every partition, once for each of its two steps.

**Elsewhere.** The other refusal of an unbound key, that of a quoted spelling, takes the same path. Guarded appends have no binding.
