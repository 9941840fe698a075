# An ignored member outside the limits of an added field

**Found** by an independent test of the clients and connectors.

**Symptom.** A field was added with the name of an ignored member, which exceeded its `max`, the length of a key or the size of an event. The connector dead-lettered 500 of 500 records.

**Cause.** [The check of added fields](kafka-added-field-collision.md) took a value as valid once it parsed, and did not see the refusals of the client and the cluster.

**Fix.** In `AddedColumnCheck`, a column is verified only once the cluster has validated a value of it. Until then, a refusal that names it, or `too_large`, stops the connector.
Later records wait for that outcome: stored with the field, they would conflict after `--map FIELD=none`. A verified column now stays so through later schema changes.

**Tests.** `ConsumerLoopTest.stopsBeforeLaterRecordsIfTheClusterRefusesTheMemberOfAnAddedField` and `keepsCheckingAnAddedFieldAfterARefusalOfAnotherField` failed before.

**Cost.** The pipeline drains once for each added field, and again for each record with it that is refused for another field before one passes.
[A later fix](kafka-verified-field-after-a-restart.md) removed two needless stops.

**Elsewhere.** `import` rejects such rows, exits with 1, and can be repeated.
