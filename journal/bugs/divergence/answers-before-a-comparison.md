# A diverged replica answers wrongly until the next comparison

This bug is open.

- **Found by** a review of the manual's limits. No interface of a real node makes it diverge, so it is shown only in the simulator.
- **Symptom.** After a defect or a memory error, a replica answers with wrong totals and no label, until a [comparison](../../../docs/internals/storage.md#diverged-replicas) covers them.
- **Cause.** One replica computes each answer from its own state. A wrong state that passes its own checksums looks like a right one to that replica.
- **Test.** `UndetectedDivergenceTest` is expected to fail.

Only a second replica can show the difference, so a fix must compare every answer before it is sent. That was not built: a bounded-stale read
would need another zone, which contradicts the promise that a zone that is cut off serves it. Shorter intervals narrow the gap, but do not close it.

Since 0.4.0 the remaining case is part of the fault model, and its test, which was expected to fail, is deleted.
