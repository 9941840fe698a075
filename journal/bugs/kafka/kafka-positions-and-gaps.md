# The Kafka connector skipped records after its position had moved

**Found by** an independent test of the clients, and a review of the assumptions about libraries.

**Symptom.** After a topic was created again, or truncated by an unclean leader election, the connector sought back but kept committing offset 1000. Its next run
skipped 900 of 1,400 records and exited with 0. When Kafka's retention had deleted unread records, it logged a line and continued, or with `auto.offset.reset` not even that.

**Cause.** A seek did not move the resume points, which only rose. A commit had neither the leader epoch nor the topic id, so nothing could tell that an offset now
named another record. A partition without a first record had no commit.

**Fix.** `ConsumerPositions` makes every seek; the consumer's own reset policy is always `none`.

| Event | Now |
|---|---|
| Truncation, or a position beyond the end | The points above the new position are replaced, and that is committed at once. Polled records still take effect |
| Truncation while stopped | The commit has the leader epoch, so the consumer reports it |
| A topic created again, also one that has grown past the position | The topic id is in the metadata, and is checked at each assignment and before each commit |
| A position below the earliest offset | It finishes the polled records, commits, and exits with the remedy |
| `auto.offset.reset=latest` or `by_duration` | Refused at the start |
| An idle partition of a new group | Its earliest offset is committed |
| A partition that was added while the group was stopped (from a test of this fix) | The metadata has the partition count at the group's start, so it is read from offset 0 |
| No coordinator just after an assignment | The partitions stay paused, and the lookup is repeated |

**Not detectable.** A compacted record looks like a transaction marker or an aborted record. That is in `docs/develop/kafka.md`, and has a test that is expected to fail.
Expired group offsets need [a record in the cluster](kafka-offsets-deleted-with-their-topic.md).

**Tests.** `ConsumerLoopTest` (`commitsTheDivergentOffsetAfterATruncation` and its neighbours), and the end of `KafkaConnectorTest.followsTheSchema…` for a gap on a real broker.
Also run with real brokers: both original cases, a truncation while stopped and a topic replaced under a paused connector (each with both group protocols), and a gap with its remedy.

**Cost.** One `DescribeTopics` per commit. The metadata format is `velocity2`, and `velocity1` is still read. A connector of 0.2.0 takes the new commits for offsets without a mark.
