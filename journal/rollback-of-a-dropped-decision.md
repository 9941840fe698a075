# A rollback was refused because of a dropped decision

**Found** by an independent test of the core.

**Symptom.** Version 2 gave a decision a parameter, and version 3 dropped the decision. A rollback to version 1 failed with "parameter note cannot be removed or renamed".

**Cause.** A dropped decision keeps its parameters, but `RollbackText` looked for them only in the latest text.

**Fix.** While its result cannot follow, it also merges the text of the version before. Streams and fields cannot be dropped, so nothing else has this fault.

**Test.** `RollbackTextTest.keepsTheParametersOfADecisionThatWasDroppedLater` failed before.

**Cost.** None. If the text that it needs has been compacted, the rollback is still refused.
