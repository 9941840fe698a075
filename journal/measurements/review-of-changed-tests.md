# Review of the changed tests

A model that wrote none of the changes read, at commit `018ceca4` and without running anything, every hunk since `ef833f45` that changes or removes a line of the tests, `checker`, `simulator`, `testkit` or `.ci`, and every `@ExpectedToFail` test.

| Test | Change | Verdict |
|---|---|---|
| `DiskFaults.damageRecordFile`, `FaultSuite.createNodeSettings` | The damage is not undone, and the file must be replaced. The wait for ownership is removed, and a scrub starts 10 s after the node | Stricter on repair, **weaker** on reads: the scrub can repair the file before the node owns the partition, so a lookup that ignores a checksum can pass. Repair: call `waitForOwnership` again, and delay that node's first scrub until after it |
| `.ci/run` | Excludes the tag `all-fault-kinds` below 12 CPUs | No older test is lost, but this is **not a fix**: the group with `kill-all` failed twice on 2 CPUs, and the cause is unknown. Repair: find the cause, or list the failure as an open bug |
| Simulator scenario tests, `FeatureActivation` | All ran at the first feature level, then the only one. Now all run at the second, and one random seed in five starts at the first | **Weaker** for a cluster that is not finalized: a defect in the first level's data-loss, divergence or clock paths can pass. The last phase of a random run is always at the second level. Repair: run `AcceptedDataLossTest`, `DivergenceTest` and `ClockScenariosTest` at the first level too |
| `HistoryChecker.checkTime` | An unlabelled append has a lower bound on `as_of`, and no label may precede the first fault. A labelled answer loses its lower bound after any clock has lost time; before, only after a slow wall clock | Stricter overall, **weaker** in one case: after a slow monotonic clock alone, a labelled answer of any age passes. Repair: set `firstLossNanos` only for the wall clock |
| `ClockTolerance`, simulator `ClockFaults` and `SimulatedClock` | Excuse the time that both clocks lost within the answer's age, instead of a day. The monotonic clock steps back by up to a day, instead of 500 ms | Stricter overall, **weaker** in one case: the correction of a fast wall clock counts as a loss, so with a slow monotonic clock it excuses seconds, instead of 4 ms. Repair: do not record a step back to the true time as a loss |
| `PartitionStoreTest`, four reset tests | Assert damage and the retained checkpoint index instead of a reset, except for the manifest | Intended, but **weaker** on recovery: each case also showed that the store was usable afterwards. No replacement shows that for a missing or truncated segment, dictionary or window file. Repair: parameterize `CheckpointTransferTest.replacesAStoreWithAMissingOrTruncatedFile` over those files and truncation |
| `ClusterCreationTest`, three lost disks | Deletes two markers before the start; adds a refused `init` and a refused token | Stricter on `init`, **weaker** on the start: a cluster that creates itself when all three markers survive passes. Repair: delete the markers after `assertWaitsForInitialization` |
| `ClusterCreationTest.leavesLostDisksLostWhenRunByMistake` | Deletes the markers of the two lost disks | Intended, same assertions; with the markers, `init` is refused earlier |
| `FaultInjector`, `RebootFaults` | New fault `RETURN_TO_PREVIOUS_MACHINE`, omitted at the first level. It changes every seed's random draws | Stricter. The omission hides a lost write at the first level, which has **no expected-to-fail test** |
| `PairedDiskFaults` | Adds two old disks and a check of totals; also wipes all disks on a later timeline, and then supplies the metadata group's epoch | Stricter. The supplied epoch is 0 in every case that ran before. The case of one old and one wiped disk is half as frequent |
| `PartitionFiles`, `SimulatedStorage`, `SimulatedStore`, `SimulatedShard`, `Divergences` | Model stored flags, entries left on disk, unloadable checkpoints and the product's monotonic clock | As strict or stricter |
| `ClockScenariosTest.reportsAndRepairsALogTimeThatIsAhead` | The clocks step while the nodes are down | Intended, same assertions; `disputesAStepOfAllClocksAndLosesNothing` covers the step on running nodes |
| `ClockScenariosTest.keepsServingAndElectingAfterMonotonicClocksStepBack`, `ClockSamplerTest` | Expect service and a discarded measurement instead of a refusal | Intended, as strict |
| `ClockScenariosTest`, other hunks | Assert an append's label; the audit no longer excuses unlabelled appends | Stricter |
| `DivergenceTest.restartsFollowersWhoseLogsHoldTheDigestsOfADivergedOwner` | Default checkpoint interval; a second case with a long quarantine | Stricter; the first case still requires no transfer |
| `DivergenceTest.letsNoCopyOutvoteAReplicaUntilTheOperatorAcceptsIt` | The checkpoints precede the quarantine. A restart must not end the dispute, and reads must be refused | Intended, stricter |
| `StoredStateTest` | Compares the digests after each state's command instead of the commands' bytes | Stricter: it compares the new sample, which includes window values, instead of the previous one |
| `StoreFailureTest`, `CheckpointTransferTest`, `MigrationTest`, `DiskFailureTest`, `StoreFixture` | Expect damage with the files retained instead of a reset | Intended, as strict |
| `ClusterProbe.OWNERSHIP_TIMEOUT` | 8 s to 45 s | Stricter: its expiry never failed a test, and a longer wait makes clock faults hit owners more often |
| `FaultSuite`, `FaultSuiteTest` | Check gaps, errors and hits; repeat only a fault that missed | Stricter |
| Testkit `ClockFaults` | Both clocks can also step back together, which changes the random draws | Stricter |
| `Operator`, `SchemaChange`, `SchemaSequence` | More rollback targets | Stricter; the exact text is still compared where it was before |
| `MoveRecoveryRun`, `SchemaChangePropertyTest` | No repeated plans; 10 tries instead of 6 | Stricter |
| `ConsumerLoopTest`, deleted records | Expects a stop and offset 1 instead of a skip | Intended, stricter |
| `ConsumerLoopTest`, other hunks | Exactly the start offset instead of no commit; a `do` loop; `time=none` for records that had no timestamp | Intended, as strict |
| `AppendTest`, `ModelPropertyTest` | A conflict more than 10 s ahead is `invalid_input` | Intended, as strict; the conflict at exactly 10 s is asserted |
| `AcceptedDataLossTest` | A lost token is refused on every node, and labels are asserted; the counts are unchanged | Intended, stricter |
| `BackupRestoreTest` | An unscheduled backup no longer clears the schedule | Intended, as strict; a scheduled backup must still clear the problem |
| `WireEncodingTest` | Accepts one more truncated length, the frame of 0.2.0 | Intended; the decoded value is asserted exactly |
| `canonical-bytes.txt` | Six more lookup keys, for quoted idempotency keys | Intended; no existing line has changed |
| `VerificationTest` | Two filters also pass the generation messages | Intended, as strict; they still drop log and vote messages |
| `HttpMemoryTest` | The readiness probe matches the refusal's text instead of status 404 | As strict; the assertions are unchanged |
| `ReleasedDataTest` | Also reads the data of 0.2.0 | Stricter; the schema of 0.1.0 is unchanged |
| `MetadataServiceTest`, `DeltaStreamTest`, `DeltaStreamTarget`, `PaymentTraffic` | Select the first level's behaviour explicitly | As strict |
| `HealthTest`, `FakeNode`, `BatchTest`, `FileImporterTest`, `PlacementTest`, `SimulatedMetadataNode`, `TestNode`, `ClusterClockTest`, `DecisionRulesTest`, `ForkedFeedTest`, `DeferredLookupTest`, `PacedEventLoopTest`, `FeedRecordTarget`, `WalRecoveryTarget` | New signatures, fixtures or cases | As strict |
| `UndetectableClockFaultsTest.acceptsEventsAfterEventsOfAWrongTimeHaveExpired` | Expected to fail | **Does not isolate its bug**: the first append is unchecked, and any refusal or timeout satisfies it. Repair: assert that the first append is stored, and that a refusal has the expected code and message |
| `UndetectableClockFaultsTest`, other two; `OldDiskTest`, `BackfillExpiryTest`, `SegmentExpiryTest`, `CursorSizeTest` | Expected to fail | Each sets up its stated bug and asserts the correct result |
| `ConsumerLoopTest`, two cases | Expected to fail | Show their bugs on a mock consumer. A swallowed exception leaves the offset at 1, so it cannot satisfy them |
| `AggregateHistorySizeTest` | Expected to fail | Shows the growth of the history, not the refusal at 4 MiB |

## Since the review

The copy now replaces a store with a missing or truncated segment or window file, `ClusterCreationTest` starts with all three markers again, and the expected failure of the wrong-time test asserts its first append.
The other rows that are marked as weaker have had the suggested repairs too, and `.ci/run` excludes no test. [Loosened tests](loosened-tests.md) has the present state.

## Second review

Another model that wrote none of the changes read every hunk of the tests, `simulator`, `testkit` and `.ci` from `1ac3bf75` to `6659ebd4`.

| Test | Change | Verdict |
|---|---|---|
| `BackfillOrderTest` | A new class of that name overwrote the file | **Weaker, restored** as `BackfillScanTest`: a backfill that began in key order, and the reused id of an expired event. Both pass unchanged |
| `RawConnection.readResponse` | Skipped every frame but a response, instead of only `OWNER_CHANGED` | **Weaker, repaired**: a `WELCOME`, with the schema, to a caller without a credential or of another version would have passed `AuthorizationTest` and `VersionCheckTest`. It now skips only the three announcements |
| `StoredStateTest` | Follows two empty feed pages to the next outcome instead of comparing their bytes; 1,200 steps again | The old check was wrong, because the number of skipped outcomes depends on a replica's cache. A skipped or extra outcome still fails. Seeds 0 to 7 pass |
| `KeySpellingTest` | The expected failure is removed; `ReleasedDataTest` asserts the conflict | The old check was wrong: it expected one partition to know both spellings. The new one is stricter, and uses the data of both releases |
| `CursorSizeTest` | Sends the cursor to a node instead of comparing its length with 32 KiB | Stricter: the same 4,096 partitions with 2 timelines, and with 100 |
| `BackfillPacerTest` | No pause after a batch of 20 ms; two more rows | Intended, as strict: every value is exact |
| `PauseDetectorTest` | Expects the sum of consecutive pauses | Intended, as strict: exact values, and the long pause is still forgotten after 2 s |
| `SchemaHistoryTest`, decision ids | An upgraded cluster keeps numbered ids through every backup and restore | Intended, as strict: the old tests required the change of rule that gave a repeated decision a new id |
| `IncarnationTest`, second restore | Deletes the markers with the data | Intended, same assertions. With the markers, `foundsNoSecondIncarnationWithANodeThatHasNeverStarted` requires a wait with two zones, and a proposal with three |
| `AcceptedDataLossTest`, `ClockScenariosTest`, `DivergenceTest` | Run at both feature levels | Stricter; the second level keeps every assertion |
| Simulator `ClockFaults`, `SimulatedClock` | Fewer faults count as lost time | Stricter |
| `DiskFaults`, `ServiceLimits`, `CutAudit` | Service without a scrub, a limit on late requests, and lookups and aggregates after a loss | Stricter. The repair timeout is unchanged, and starts with the scrub |
| `GapTracker`, `LoadRun` | The measurement ends with the traffic | As strict; it omits only time without traffic |
| `.ci/run`, `FaultSuiteTest` | No exclusion below 12 CPUs | Stricter |
| `TlsTest`, `CheckpointKillTest`, `StoreFailureTest`, `CheckpointTransferTest`, `UndetectableClockFaultsTest` | Former values, more cases or more assertions | Stricter |
| `HorizonLagTest`, `BackfillExpiryTest`, `SegmentExpiryTest` | No longer expected to fail | Stricter; no assertion is removed |
| `LargeAnswersTest`, `ConsumerLoopTest`, `FileImporterTest`, `BatchTest`, `ServiceLimitsTest`, `AppendDecisionIdTest`, `AggregateTablePropertyTest`, `ResponseTarget` and the fixtures | Moved code, new signatures or cases | As strict |

Every new test asserts a result. One had a race: in `WriteTest.limitsTheWritesInTransitWhileAnswersAreLarge`, the local replica could redirect an append, which then arrived behind the read.
With an added delay of 250 ms it failed 1 of 20 runs. Its client is now in the owner's zone, where nothing redirects.

## Fourth review

After the [third](tests-against-reverted-fixes.md#third-review-of-changed-tests), another model read the edits of existing tests, fixtures, `simulator` and `testkit` from `7863be6b` to `f45611ad`. It wrote only those of the last row, and the repair in the first.

| Test | Change | Verdict |
|---|---|---|
| `ScalingTest` | Repeated a refused `safe-to-stop` for 60 s, whatever the reason | **Weaker, repaired**: after a refusal, status must name a slow fsync, or have no problem. A wrong refusal that status does not show, and that ends within 60 s, can still pass |
| `MigrationTest`, guarded outcome | No longer expected to fail; the deletion is due 10 s after the log time, and only with rewrites | Intended. The old check required a deletion while the event could still be retained. The new one asserts the bound to the millisecond, and that five other records stay. At the first feature level the outcome stays, which it asserts |
| `SegmentExpiryTest`, interrupted scan | Expects a resumed scan instead of a failure | Intended, as strict: both later assertions remain, and a new case requires every offset once |
| `UnreadWriteTest`, `IncarnationTest`, `MetadataLossTest`, `SegmentExpiryTest` | No longer expected to fail; code moved into helper methods; one new name | Stricter: the same requests, limits and assertions |
| `SchemaEffectsTest`, `StoppedClocksTest`, `SegmentRewriterTest`, `StoredStateTest`, `BackupRestoreTest`, `distribution/test` | More parameters or assertions | Stricter; the former values and seeds remain |
| `RollbackTextTest`, `PendingSchemaTest`, `SchemaHistoryTest`, `CheckpointTransferTest`, `RequestMeterTest` | New signatures | As strict |
| `ConsumerLoopTest`, `FileImporterTest`, `HardLimitTest`, `NodeCertificateTest`, `FirstSchemaLimitTest`, `BackfillUpdateExpiryTest`, `ShortenedRetentionTest`, `WalFixture`, `FakeNode`, `FakeRequest`, `BenchmarkShard` | Helpers serve new cases | As strict: the earlier cases get the same input |
| `InProcessCluster.deleteMarker` | Also deletes the restore marker | As strict: a reboot loses both |
| `AnswerBacklogTest`, `InputDelayTrackerTest` | A second case with delayed reads; another package | Not independently reviewed |

## Fifth review

Another model read the edits of the first four tests below since `dedae369`, and every edit of an existing test from `f45611ad` to `266e61b6`. It wrote only those of the last row.

| Test | Change | Verdict |
|---|---|---|
| `AnswerBacklogTest` | A second case with delayed reads; the event ids contain the delay | Stricter: the case without a delay keeps its request count, attempt limit and assertion |
| `ScalingTest` | After a refused `safe-to-stop`, status must name a slow fsync, or have no problem | Stricter than at `dedae369`, but **still weaker** in one case than at `7863be6b`, which allowed no refusal: a temporary wrong refusal passes while status is healthy or names a slow fsync |
| `InputDelayTrackerTest` | Another package; two more cases | Stricter; the earlier cases are unchanged |
| `SegmentExpiryTest`, interrupted scan | Expects a resumed scan instead of a failure | Intended, as strict: both later assertions remain. The last two offsets are adjacent only if the rewrite happened during the scan |
| `CredentialStatusTest`, `MetadataLossTest`, `PartialReadTest` | New cases | As strict or stricter; no existing line has changed |
| `SimulatedMetadataNode` | Implements the new `getWallClockMillis` as 0 | As strict, but its tests do not exercise that clock |
| `OutdatedMapTest`, `RestoredStartTest`, `RemovedNodeTest` | One expected failure each; in the first two, code moved into helper methods | Not independently reviewed |

After that review, `ScalingTest` went back to its single call of `safe-to-stop`, which has never been seen to fail. It keeps the added assertion on the refusal.

## Sixth review

Another model read every edit of the tests, `simulator`, `testkit` and the alert tests from `266e61b6` to `dc2d0245`. It wrote only the repairs, which add assertions and have no independent review.

| Test | Change | Verdict |
|---|---|---|
| `StorageFailureTest`, transient error | Waited for a healthy cluster before its last checkpoint | The old check was wrong, because a replica refuses that command during its repair. **Weaker, repaired**: the immediate checkpoint is back, and allows only that refusal |
| `ConsumerLoopTest` | Four expected failures pass | Same steps and assertions. Two accepted any exception, and now require the connector's message |
| `RestoredMapTest` | A second proposer gets the first id instead of none; a stopped holder blocks no other | Intended, as strict: there is one id, also with lost messages. It again checks the verified nodes after the second round |
| `DecisionAcrossLossTest` | The expected failure is replaced by a test that sends a fence | Intended, same promise: the search cannot miss a logged decision. `KeptOutcomeCheckTest` and `MetadataLossTest` require that a node sends the fence. At the first feature level the old issue remains, without a test of its own |
| `SchemaHistoryTest` | The expected failure required the old hashes; its replacement requires a refusal | Intended, same promise: no other decision ids, unless the operator allows them |
| `RemovedNodeTest`, `RestoredStartTest` | No longer expected to fail; more cases and assertions | Stricter. The latter keeps its timeout of 15 s for a wait of 10 s, which took 10.6 s on two CPUs |
| `OutdatedMapTest`, `WindowProbesTest`, `PartialReadTest`, `SlowSurvivorTest` | No longer expected to fail | Same steps and assertions |
| `ScalingTest`, `TestReplica`, `ClockScenariosTest` | No retry; more assertions | Stricter |
| `InProcessCluster.waitForMoves` | Also waits for the planned version of the metadata | Stricter |
| `ReleasedDataTest`, `IncarnationTest`, `DivergenceTest`, `HttpProtocolTest`, `NodeHelloTest`, `MetadataLossTest`, `LocalAuthority` and the other fixtures | Moved code, new signatures or cases | As strict |

Every new test asserts a result. Three were repaired: `ScrubTest` took a late status for a report of no damage, and a loop each in `MetadataLossTest` and `ConsumerLoopTest` had no timeout.
`ConcurrentBackupsTest` depends on a race, and also passes with fewer than its five conflicts; three of three runs had five.

## Seventh review

Another model read every edit of the tests from `dc2d0245` to `59223e47`, and the repairs of the sixth review. It also compared fifteen classes directly with `ef833f45`.
It wrote only the repairs below and the change of `RestoredStartTest`, which have no independent review.

| Test | Change | Verdict |
|---|---|---|
| `ConsumerLoopTest`, `SlowSurvivorTest`, `SchemaHistoryTest`, since `dc2d0245` | New cases and assertions, and a timeout | Stricter; no line is removed |
| `ReadDuringSchemaChangeTest` | The expected failure required an immediate miss; its replacement requires that this read waits | Intended, same promise: `ExpiringEventReadTest` keeps the assertion on an owner and a follower, and requires both a miss and a find |
| `BenchmarkShard` | A settable feature gate | As strict: the same default |
| The repairs of the sixth review | Assertions and timeouts. `ScrubTest` waits for 0 instead of asserting at most 0 | Stricter: a wrong report of damage lasts an hour, so that wait fails |
| `AcceptedDataLossTest` | The linearizable read of 7 events on the secondary key had become a read with a token, which must fail at the first level | **Weaker, repaired**: the original read is back, and passes at both levels |
| `PartitionStoreTest`, `CheckpointTransferTest` | Recovery was shown for missing and truncated files, but no longer for a wrong checksum | **Weaker, repaired**: `replacesAStoreWithAWrongChecksum` covers index, segment and window files |
| `ClusterProbe` | The wait for ownership also ends if no partition prefers the node | As strict: ownership does not return to such a node |
| `RollbackTextTest` | The latest text is passed as a function | As strict: the same texts and assertions |
| `BackfillOrderTest` | Now `BackfillScanTest` | Identical but for the name |
| `ClusterCreationTest`, `DivergenceTest`, `ClockScenariosTest`, `ConsumerLoopTest`, `DiskFailureTest`, `DiskFaults`, `ClockTolerance`, `ClockSamplerTest`, `StoreFailureTest` | As recorded above | The verdicts hold, and the repairs are present |
| `RestoredStartTest` | A hang timeout of 1 minute replaces the limit of 15 s for a wait of 10 s | The old limit measured the machine. The test still fails before `cb737767`. `RestoredMapTest` now bounds the wait without real time, and fails at 11 s. The rest of the start no longer has a bound of 5 s |

Three tests of [the reachable survivor](../bugs/data-loss/reachable-survivor-given-up.md) had never been seen to fail:

| Test | What was disabled | Result |
|---|---|---|
| `ReachableSurvivorTest.reportsAPeerThatRefusesItsLinkAsRunning` | A refusal counts as a sign that the peer runs | Fails |
| `NodeHelloTest`, refusals | `isRefusalByTarget` is always false, or always true | One case fails, or the other three |
| `SurvivorCheckTest` | The check's body | Its four refusals fail |
| `SurvivorCheckTest` | The command's call of the check | **Passes**. The new `AcceptDataLossCommandTest` fails without the check |

## Eighth review

Another model read every edit of the tests from `59223e47` to `7118d226`, including the repairs of the seventh review. It wrote only the repairs below, which have no independent review.

| Test | Change | Verdict |
|---|---|---|
| `RestoredStartTest` | The hang timeout of the seventh review | **Weaker, repaired**: a delay of up to 50 s outside the wait would have passed. The old limit was not wrong: the start takes 10.5 s with twice as many runnable threads as CPUs. It is 15 s again, and the case in `RestoredMapTest` stays |
| `IncarnationTest` | Repeated `acceptDataLoss` after any failure | **Weaker, repaired**: it repeats only the new refusal for a missing link |
| `UncommittedSuffixTest` | The check for skipped outcomes passes now, and the one for repeated outcomes became an expected failure | **Weaker, intended**: the same steps and assertion show [the cost of that fix](../bugs/data-loss/uncommitted-suffix-after-data-loss.md#what-remained-at-level-2). The token's check still passes |
| `HttpProtocolTest` | The expected failure has other steps, and its old ones are a control | The old test was wrong: it required the refusal of a timely write. The new one sends the write during the stall, and has the same assertion |
| `OverlappingBackupsTest`, `CutOffSurvivorTest`, `SlowSurvivorTest` | No longer expected to fail | Same steps; the same or more assertions |
| `ReachableSurvivorTest` | Sends the command without the client's check | As strict: it still tests the node's own check, and requires each answer |
| `LifecycleTest`, `OperatorOutcomeTest` | The fake nodes answer `STATUS` | As strict for every other request |
| `AcceptedDataLossTest`, `CheckpointTransferTest`, `AcceptDataLossCommandTest` | The repairs of the seventh review | Stricter |
| `SurvivorCheckTest`, `LostQuotedBindingTest`, `ConsumerLoopTest`, `HistoryChecker` and the fixtures | Moved code, new signatures or cases | As strict |

Two concurrent test JVMs of `server` could choose the same ports: `InProcessCluster` used the parity of the fork number, and a parallel build numbered them 1 and 3. It now has eight sets, and takes the ports of its set in turn.
The expected failure in `HttpProtocolTest` needs one admitted write of nine, and had 71 of 72 under load. Its two large pipelines need a send buffer of about 600 KB, which Linux's defaults allow.
