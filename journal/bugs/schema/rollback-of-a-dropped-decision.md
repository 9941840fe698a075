# A rollback was refused because of a dropped decision

**Found** by an independent test of the core.

**Symptom.** Version 2 gave a decision a parameter, and version 3 dropped the decision. A rollback to version 1 failed with "parameter note cannot be removed or renamed".

**Cause.** A dropped decision keeps its parameters, but `RollbackText` looked for them only in the latest text.

**Fix.** `DroppedParameters` takes the missing parameters from earlier texts, and their ranges from the compiled schema. Streams and fields cannot be dropped, so nothing else has this fault.

The first fix merged whole earlier texts. Another independent test showed that this revived a replaced retention, which deleted events, and a range that had never served.

**Tests.** `RollbackTextTest.keepsTheParametersOfADecisionThatWasDroppedLater` failed before, and `takesOnlyParametersFromVersionsThatNoLongerServe` with the first fix.

**Cost.** None. If every text with a missing parameter has been compacted, the rollback is still refused.
