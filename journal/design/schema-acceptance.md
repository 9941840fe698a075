# The connector waits for an operator after a restore

A restore, or a loss of the metadata, can take a schema version with an added field. The connector ignores members that no field has, so it then stores records without that field.
Release 0.3.0 searched the group's commits for evidence of a lost field. That [failed under Kafka's ACLs](../bugs/kafka/kafka-lost-field-of-a-hidden-topic.md), and for any field
that the group had not read yet. No evidence is left in those cases, so only an operator can tell.

`restore accept` now needs `--schema FILE` or `--schema-is-latest`, and the connector converts no record before it. The search of other subscriptions' commits is deleted.
The check against the connector's own commits remains, for a new cluster and for a wrong `--schema-is-latest`.

## Where the acceptance is stored

| Option | Why not, or why |
|---|---|
| The partitions' `RestoreGuard` | A loss of the metadata sets none, and setting one would refuse decisions although no outcome is lost |
| A new section of the metadata | It cannot be written before `upgrade finalize`, so it would need a second mechanism until then |
| A registration with a reserved name (chosen) | Exactly those two faults erase the registrations. It adds no format and no request, and nodes of 0.3.0 store and serve it |

The first plan was to read it from the metadata, but `READ_METADATA` needs the role `read`, and a connector has only `append`. It therefore asks as for a registration.
A node answers that name from its copy and stores nothing, so only an admin can accept. One acceptance serves every stream, also those that are added later, and is exempt from the limit of space.

The value is the loss count of the accepted schema. Each batch already gets the current count with its schema, so a running connector notices a loss without a further request,
and an outdated node cannot pass an earlier acceptance off as current. After it has seen an acceptance, the connector reads the schema again, because the earlier copy can precede the operator's file.

## Tests

`ConsumerLoopTest.appendsNothingAfterARestoreUntilItsSchemaIsAccepted` and `appendsNothingAfterALossOfTheMetadataUntilItsSchemaIsAccepted` failed before.
`KafkaConnectorTest` runs a restore with real processes, and `SchemaAcceptanceTest` a loss of the metadata.

## Cost

- The connector resumes after a command that a restore needed anyway. A loss of the metadata did not need it before.
- An acceptance by 0.3.0 is not known to have covered the schema, so a cluster that was restored earlier needs the command once more.
- One request and one more confirmation of the schema when a connector starts.
