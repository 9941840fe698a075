# A bad value of a field named `decision` stopped import and the connector

**Found by** an independent test of the clients, in release 0.4.0.

**Symptom.** Both exited with "this concerns every event, so correct --decision", and the connector never passed that record.

**Cause.** `AppendPipeline` recognized the refusal of a `required_decision` by the words "decision must be", with which the errors about such a field start too.

**Fix.** It matches the whole refusal, and never takes the parser's own rejection for one that concerns every input.

**Test.** `AppendPipelineTest.rejectsOnlyTheInputWithABadValueOfAFieldNamedDecision`. **Cost:** none.
