# A replica that had missed a switch refused a valid key for good

An independent test of the [confirmed schema](confirmed-schema.md) cut a node off while a version with a new key was pending. After the switch, a client in that zone got the non-retryable `unknown_key_name` for that key,
while the other nodes answered.

A switch changes the revision and not the version, so the client's confirmation found nothing newer. Before the switch the new key has no aggregates, and looked dropped. A replica now refuses a key that its pending
version declares with the retryable `aggregate_incomplete`, as it already did for a new decision.

The same reading found that a widened `min` or `max` also starts at the switch, so a deposed owner refused a valid value for good. A field or a parameter
that only the pending range allows now gets `aggregate_incomplete` too, so `import` and the connector wait for the switch at such a value.

`PendingSchemaTest.refusesAKeyOfThePendingVersionAsRetryable` and `refusesAValueThatOnlyThePendingRangeAllowsAsRetryable` failed before the fixes. The error code of such a request changes, and there is no other cost.
