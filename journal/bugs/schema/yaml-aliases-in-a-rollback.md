# YAML aliases in a rollback

**Found** by an independent test of client histories, by reading; then shown by the tests below.

**Symptom.** The latest schema declares two state fields with one YAML anchor. The earlier version gave them the defaults 10 and 300, and after
`schema rollback` both had 300. Two streams that shared an anchor in the earlier file got each other's fields, so the rollback was refused.

**Cause.** `RollbackText` changed the nodes of both documents, and an alias is the same node as its anchor.

**Fix.** It copies each mapping that it changes, and numbers the anchors of the result, since the two documents can use one name. No other code changes a YAML node.

**Tests.** `RollbackTextTest.restoresTheDefaultOfEachFieldThatSharesAnAnchor` and `keepsTheFieldsOfEachStreamThatSharedAnAnchor`; both failed before.

**Cost.** None.
