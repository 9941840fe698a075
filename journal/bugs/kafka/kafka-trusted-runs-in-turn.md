# Two connectors undid each other's runs with `--trust-offsets`

- **Found by** an independent test of [the previous fix](kafka-lost-field-of-another-topic.md).
- **Symptom.** Two connectors of one group read one topic each, and a restore had lost `fee`. Each in turn ran once with `--trust-offsets` and was then started normally. Both exited with status 1 at every later start. Nothing was lost.
- **Cause.** A refused start committed the lost columns that it had found in the other topic's commits. The other connector took them back after its own trusted run.
- **Fix.** The columns and schema version of other subscriptions are checked in memory, and never committed.
- **Test.** `ConsumerLoopTest.commitsNoLostFieldOfAnotherSubscription` failed before.
- **Cost.** A connector stops for another topic's field only while the group's offsets in that topic record it.
- **Elsewhere.** Commits still share columns within one subscription, where a trusted run that is assigned all partitions rewrites them all. A trusted run also replaces the columns of a registration.
