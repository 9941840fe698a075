# A topic that was created again erased a stopped connector's state

**Found** by an independent test of the connector's fixes.

**Symptom.** A topic was deleted and created again while the connector was stopped. It then skipped 200 unread records that Kafka had deleted, stored 500 records without a field
that a restore had lost, or dead-lettered 500 whose ignored member had the name of an added field. It also skipped deleted records after the group's offsets had expired.

**Cause.** All of the connector's state was in the metadata of its offsets. Once the brokers have deleted those, the lookup gives the same answer as for a new group.

**Fix.** Before it reads, the connector registers its group and topic in the cluster's metadata (`TopicStart`, `SourceRegistry`): the topic id, the group's columns and the start offsets.
The first value stays, so the consumers of a new group agree on it, and commits cost nothing more. For a partition without an offset:

| Registration | The connector |
|---|---|
| Has another topic id, or fewer partitions | Starts at 0, so deleted records are [a gap](kafka-positions-and-gaps.md), and checks the registered columns |
| Has a start below the earliest offset | Exits without a commit |
| Is missing after a restore or a loss of metadata, or because there is no space | Exits without a commit, unless it has `--trust-offsets` |
| Is missing otherwise | Starts as a new group |

Backups omit the registrations and a loss of metadata clears them, so one that exists proves that no field was lost after it. A copy in the backup would not help a group that is newer than the backup.
None is evicted, because its group would look new. A running connector repeats its registration every 5 s, which covers `upgrade finalize`, but [not a loss](kafka-renewed-registration.md).
The request is `MARK_HISTORY` to the metadata group, because 0.2.0 closes the connection at an unknown frame type.

| Rejected design | Defect |
|---|---|
| An offset on the dead-letter topic, or of a second group | Needs Kafka permissions that existing connectors lack, and shows as lag |
| A record in the dead-letter topic | Its consumers would take it for a dead letter, and retention deletes it |
| Every commit in the metadata | Each change sends the whole metadata to every node |

**Tests.** The three tests of `ConsumerLoopTest` whose names end in `WasReplacedWhileStopped`, and `staysBeforeRecordsThatWereDeletedAfterTheGroupsOffsetsHadExpired`, failed before.
`SourceRegistrationTest` covers restarts, data loss, the first level, roles and the limit. All four symptoms and their remedies were also run on real processes, with a deleted group for the expiry,
and so was a connector that ran through an upgrade from 0.2.0.

**Cost.**

- On a cluster that was ever restored or has lost metadata, a new group or topic needs one run with `--trust-offsets`.
- After expired offsets or a deleted group, the connector also stops if it had read all the deleted records. A reset ends that.
- A new group waits for the earliest offsets of all partitions, not only its own.
- A group that has not run since `upgrade finalize` is not protected.

**Elsewhere.** `import` keeps no state, and a feed consumer stores its own cursor.
