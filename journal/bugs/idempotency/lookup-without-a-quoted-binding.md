# A lookup missed a kept outcome whose quoted binding was lost

**Found** by reading, while [replays without a binding](replay-without-a-binding.md) were fixed.

**Symptom.** An earlier release has bound `"r1"`, and that partition accepts data loss, but the partition of `r1` does not. A lookup answers that the key has no outcome.

**Cause.** Only the timeline of the unquoted spelling's partition started the search of all partitions.

**Fix.** That of the quoted spelling starts it too.

**Test.** The client's `DecisionTest.findsAnOutcomeWhoseQuotedBindingWasLost` failed before. It was not run on real processes.

**Cost.** Such a lookup reads every partition if it finds no binding with an outcome.

**Elsewhere.** The node's check before a `BIND` already used both timelines.
