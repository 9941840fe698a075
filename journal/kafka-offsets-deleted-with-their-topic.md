# A topic that is created again erases a stopped connector's state (open)

**Found** by an independent test of the connector's fixes.

**Symptom.** A topic was deleted and created again while the connector was stopped. It then skipped 200 unread records that Kafka had deleted, stored 500 records without a field
that a restore had lost, or dead-lettered 500 whose ignored member had the name of an added field. Without one of those second causes, it stores every record.

**Cause.** All of the connector's state is in the metadata of its offsets, which the brokers delete with the topic. The lookup then gives the same answer as for a new group.

**No fix.** The state needs a store that outlives the topic. These designs were considered, and none was implemented:

| Design | Defect |
|---|---|
| An offset of the group on the dead-letter topic | Needs a read permission that existing connectors lack, shows as lag, and overwrites the position of a connector that replays dead letters in the same default group |
| An offset of a second group | Needs permissions for that group and topic, and shows as lag |
| A record in the dead-letter topic | Its consumers would take it for a dead letter, and retention deletes it |
| Treating every group without offsets as reset | A new group would stop on any restored cluster, and the lost field would still be unknown |
| A record in the cluster | Would work, also for expired offsets, but needs a new request and log entry |

The log line for an earliest offset above 0 now names this cause too.

**Tests.** The three tests of `ConsumerLoopTest` whose names end in `WasReplacedWhileStopped` are expected to fail.
