# Review of the tests that changed for 0.4.0

A model that wrote none of the changes read every hunk from release 0.3.0 (`1a408f6f`) to commit `28f24e45` that changes or removes a line of code in the tests,
`checker`, `simulator` or `testkit`. It did not read the microbenchmarks or the files that are new, apart from `test-runner/`.
[The previous review](review-of-changed-tests.md) covers release 0.3.0.

## Checks that had become weaker

| Check | What could pass | Repair |
|---|---|---|
| The audit of `fault-test` | It inherited `audit_read_time=35s` from the benchmarks, so a lost refund or feed entry beyond the first 500,000 could go unread | Its default is `0s`, which reads everything. The new default was not run at that size |
| `bin/test` | Only the exit status decided. A planted test that calls `System.exit(0)` and a planted class without a test both gave "passed, 0 tests" and status 0 | A job needs the launcher's summary, each selected class needs a result, and a terminated job fails. Both planted classes now give status 1 |
| `UncommittedSuffixTest` | Its cases had moved to feature level 3, apart from one, although level 2 resumes a cursor by other code | Each case that passed at level 2 runs at both levels |
| The simulator's `DataLossOperator` | It answered every request for `confirm-disks`, so a needless wait failed no run | It answers only in a run with the short voter silence, or after a change of machines. 200 seeds and 30 with moves pass |
| `RequestBytesTest.sendsTheRecordedHello` | Any length prefix, and any bytes after the recorded ones | The whole frame is compared, and the added wall clock must be current |
| `UnroutedRequestTarget` | Any `VelocityException` | Only `invalid_input` for an unknown flag or a negative time |
| `AuthorizationTest` | `CLOCK` without a credential, and a `CLOCK` frame before the refusal | Every frame type is refused without a credential, in the first frame. Only the check of roles omits `CLOCK`, which has no response |

`bin/test --extended` selects the classes named `*Test` in every module. No other class has a test annotation, and none is nested. In one complete run, every selected class had a result.

## Checks that remain weaker

- `load` and `benchmark` read a sample beyond 500,000 refunded charges and feed entries, and their report says how many. Their verdict is no proof that no refund was lost.
- With `attempt_timeout`, the generator waits for its last attempts too before it reports pending requests. The default is unchanged.
- The simulator and `StubCluster` now use the product's request codecs, so they no longer show a change of the encoding. `RequestBytesTest` and `ReleaseUpgradeTest` do.
- The server's `MetricsTest` wrongly required that refused appends are timed. It now requires enough timed appends, and at most as many untimed ones as errors.
  That bound is loose by the errors of other operations, because the counter of errors has no label for the operation.
- A `Scenario` that names no level now runs at level 3. Level 2 has the parameterized classes and the random seeds that delay the activation.

## Changes that are as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `WireEncodingTest` | Accepts a `WELCOME` without the feature level | That is the frame of 0.3.0, and its value is asserted. Three other truncations that it accepted must now fail |
| `ReleasedDataTest` | Creates markers; sends the quoted keys over HTTP | The markers are only for the new data of 0.3.0. Older data needs the documented conversion, whose refusal is asserted first. The raw `BIND` was that of clients before 0.3.0 |
| `ForkedFeedTest`, `FeedExpiryTest`, `DecisionPropertyTest` | Serve pages that were refused; send a flag | The refusals were for clients before 0.3.0. The timelines and counts are asserted exactly, and the refusal for a client of 0.3.0 has its own case |
| `OutcomeExpiryTest` | Sets `skip_expired` | The default must now fail, and the expired counts are asserted |
| `AcceptedLossTrackerTest` | Asserts the time of each loss | `getPropagatedTimeline` is deleted. The boundary is still exact to the nanosecond |
| `CutTimeTest` | Turns off the clock check for one backup | The assertions are unchanged, and the case that was expected to fail now requires a refusal |
| `ConsumerLoopTest` | Loses the cases for other subscriptions and for commits of 0.2.0 | That code is deleted. The connector must now wait or stop in the same situations. Three cases that were expected to fail pass |
| Client `MetricsTest` | Ignores a hedged read | The read must still reach node 2 before the call completes |
| `CutOffSurvivorTest`, `SurvivorCheckTest`, the tests of `raft` | Name the nodes to give up; lose two cases of the check's retry loop | The loop is deleted. The first status that reaches a named node refuses, and no unnamed node is given up |
| `SchemaHistoryTest`, `FormerRetentionsTest`, `RollingUpgradeTest`, `MetadataServiceTest`, the simulator's parameterized classes | Move from levels 1 and 2 to 2 and 3 | Stored data of level 1 is still converted and checked, and assertions that depended on the level are unconditional |
| `AggregateChecker`, `ApprovalChecker`, `OutcomeResolver`, `ClusterProbe` | Run in parallel; omit events before the first window and verdicts of unguarded history; wait for a status that asks | `ViolationLog` is synchronized, a task's exception fails the audit, and an unresolved write is still a violation |

## Deleted tests

- With feature level 1 or clients before 0.3.0: one case each of `UpgradeStatusTest`, `ExpiringEventReadTest`, `SourceRegistrationTest`, `MetadataLossTest`, `LostQuotedBindingTest`,
  `OldDiskTest`, `CutTimeTest`, `SchemaHistoryTest` and both `SchemaConfirmationTest` classes.
- Expected to fail, and now limits of the fault model or documented limits: `UndetectedDivergenceTest`, `AggregateHistorySizeTest`, and cases of `OldDiskTest`, `RemovedNodeTest`,
  `UnnoticedLossTest` and `HttpProtocolTest`. Those of `UndetectableClockFaultsTest` and `FileImporterTest` now assert the behaviour that holds.
- Expected to fail, and replaced with their fix: cases of `KeySpellingTest` and `AppendDecisionIdTest` (by `ReleasedDataTest` and `SchemaHistoryTest`), of `LateGuardedAppendTest`
  (by `RecordedOutcomeTest`) and of `CleanRebootTest`.

## Tests against disabled fixes

These tests had never been seen to fail. Each fix was disabled alone, in a class that preceded the product's on the class path.

| Disabled | Test | Result |
|---|---|---|
| The required flags of `HELLO` | `VersionCheckTest` | All five new cases fail |
| The required option of `restore accept` | `BackupCommandsTest` | Fails |
| The removal of a byte order mark from Kafka's properties | `KafkaConnectorTest` | Fails: the group has no commit |
| The consumer's group id for the admin client | `KafkaConnectorTest` | Fails: the lag never becomes 0 |
| The wait for `restore accept` | `KafkaConnectorTest` | Fails: no conversion is refused |
| The reading of `cleanup.policy` | `KafkaConnectorTest` | Fails: the connector does not stop |
| `--allow-compacted` | `KafkaConnectorTest` | Fails: the third record is not stored |
| The detection of a quoted property | `ConsumerLoopTest` | Fails |
| The log line for a quoted property | None asserted it | `KafkaConnectorTest` now does, and fails without it |
| Trimming the header's trailing separators; trimming them only if most rows lack them; trimming a repeated header; `--trailing-separator` | `FileImporterTest` | One case fails for each |
