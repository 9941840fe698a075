# Compaction removed unread records

- **Symptom.** On a topic keyed by card, a connector that lagged counted only the last charge of each card, and reported nothing.
- **Cause.** A removed record leaves the same gap in the offsets as a transaction marker or an aborted record. The gap cannot be seen, but the topic's `cleanup.policy` can.
- **Fix.** The connector reads the policy at each assignment and before each commit, and stops at `compact` unless `--allow-compacted` is set.
- **Rejected.** A check every minute. A policy that changes in between would let commits pass removed records. The topic ids are already read before each commit, so the policy is read with them.
- **Tests.** `ConsumerLoopTest.staysBeforeARecordThatCompactionHasRemoved` was an expected failure. `readsNoRecordOfACompactedTopic` failed before, and `KafkaConnectorTest` changes the policy on a real broker.
- **Cost.** The ACL `DescribeConfigs`, and one request to a broker for each commit, which is at most one a second.
- **Elsewhere.** A compacted dead-letter topic kept only the last letter of each key. Each letter there now has its origin as its key, and the record's key in a header.
  `DeadLetterWriterTest.keepsCompactionFromReplacingALetterByALaterOneWithItsKey` failed before.
- **Limit.** A topic that is compacted only while no connector of the group runs leaves no trace.
