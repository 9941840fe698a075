# Tests against reverted fixes

Many journal files since release 0.2.0 did not record that their test had failed without the fix. A model that wrote none of
the fixes disabled 147 parts of the fixes of 67 such files at commit `7863be6b`. Each edit of the product was compiled and run
alone, with the test classes that the file names or that are nearest to the code. Those classes all passed without an edit.

134 edits failed an existing test. The other 13 did not, and each now has a test that fails with the edit and passes
without it. The rest of the suite was not run against them.

## Edits that needed a new test

| Journal file | What was disabled | Test that failed |
|---|---|---|
| [large-delta-runs](../bugs/memory/large-delta-runs.md) | The size check of `cluster init` | `ClusterCreationTest.refusesASchemaAboveTheSizeLimit` |
| [confirmed-schema](../bugs/schema/confirmed-schema.md) | `import` confirms after each read | `ImportSchemaConfirmationTest.convertsNoRowUntilAMajorityHasConfirmedTheSchemaAfterItsRead` |
| [unchecked-window-totals](../bugs/divergence/unchecked-window-totals.md) | A replica verifies its pages | `DivergenceTest.quarantinesAReplicaWithADamagedWindowPageBeforeAnyComparison` |
| [forgotten-quarantine](../bugs/divergence/forgotten-quarantine.md) | A start keeps the flags' files | `StoredPartitionTest.storesTheFlagOfACopyWhenItIsInstalled` |
| [forgotten-quarantine](../bugs/divergence/forgotten-quarantine.md) | An installed copy stores `copied` | `StoredPartitionTest.storesTheFlagOfACopyWhenItIsInstalled` |
| [forgotten-quarantine](../bugs/divergence/forgotten-quarantine.md) | A real node reads the flags' files | `ReplicaFlagsTest.keepsAStoredQuarantineAfterARestartWithoutPeers` |
| [appends-at-a-disputed-time](../bugs/clocks/appends-at-a-disputed-time.md) | Refusal of a guard in a dispute | `HardLimitTest.decidesNoAuthorizationWithItsOwnTimeWhileTheOnlyTwoClocksDisagree` |
| [simultaneous-clock-step](../bugs/clocks/simultaneous-clock-step.md) | Discarding an outdated sample | `ClusterClockTest.forgetsASampleThatItsZoneHasOutrunWhileBothLocalClocksAreStopped` |
| [escaped-response-size](../bugs/memory/escaped-response-size.md) | The connection passes its budget to the encoder | `HttpProtocolTest.replacesAResponseOutsideABatchWhileOthersHoldTheBudget` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The message of an unknown field uses that limit | `NameListsTest.abbreviatesTheNamesInTheMessageOfAnUnknownField` |
| [misleading-status](../bugs/operations/misleading-status.md) | The node's count of refusing partitions | `RefusedDecisionsStatusTest.reportsThePartitionWhoseDecisionReadsAnAggregateOverDeletedEvents` |
| [expired-events-beside-newer-ones](../bugs/retention/expired-events-beside-newer-ones.md) | A schema change reports the shortened retention | `ShortenedRetentionTest.namesAStreamInTheNextCheckpointOnlyIfItsRetentionWasShortened` |
| [size-of-feed-cursors](../bugs/clients/size-of-feed-cursors.md) | An owner uses the shared id | `CursorSizeTest.growsByLessThanOneIdPerPartitionAfterADataLoss` |

The search for one of these tests showed [another defect](../bugs/clocks/stopped-clocks-beside-a-failed-zone.md).

## Edits that failed an existing test

| Journal file | What was disabled | Test that failed |
|---|---|---|
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A consumer's exception is no damage | `PartitionStoreTest.reportsNoDamageWhenAScanRefusesIntactRecords` |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A damaged store opens instead of being reset | `PartitionStoreTest.resetsPartitionOnlyWhenItsManifestIsMissingTruncatedOrCorrupt` and 1 more |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | Verification of a marked store | `PartitionStoreTest.recordsDamageFoundByMergeForNextOpen` and 2 more |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A copy is loaded before its commit | `CheckpointTransferTest.keepsItsOwnFilesIfTheCopyCannotBeLoaded` |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A second reset keeps the first one's files | `PartitionStoreTest.keepsTheFilesOfEveryResetAndTakesThemBackOnceTheyAreReadable` |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | An empty replica takes its files back | `PartitionStoreTest.keepsTheFilesOfEveryResetAndTakesThemBackOnceTheyAreReadable` |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A replica without state applies nothing | `UnloadableCheckpointTest.copiesTheIntactCheckpointToEveryOtherReplica` and 4 more |
| [stores-given-up-at-start](../bugs/storage/stores-given-up-at-start.md) | A node starts with an unloadable checkpoint | `DiskFailureTest.keepsTheFilesAndTheLogOfACheckpointThatHasValidChecksumsButCannotBeDecoded` |
| [large-delta-runs](../bugs/memory/large-delta-runs.md) | The fill ratio of a table | `FillRatioTest.comparesTheRecordsOfTheLargestTableWithTheLimitOf32GiB` |
| [quoted-idempotency-keys](../bugs/idempotency/quoted-idempotency-keys.md) | The client chooses the spelling by the binding | `DecisionTest.sendsAQuotedKeyThatIsBoundWithoutAnOutcomeInThisStream` |
| [late-events-and-sliding-limits](../bugs/clocks/late-events-and-sliding-limits.md) | A guard reads at the event's time | `LateGuardedAppendTest.checksLateEventsAfterTheWindowIsRedefinedWithABackfill` and 6 more |
| [late-events-and-sliding-limits](../bugs/clocks/late-events-and-sliding-limits.md) | Refusal if the aggregate is incomplete at that time | `LateGuardedAppendTest.refusesAnEventAtWhoseTimeARedefinedWindowLackedEvents` |
| [harmful-changes-after-a-longer-retention](../bugs/retention/harmful-changes-after-a-longer-retention.md) | Comparison with the expired time | `SchemaEffectsTest.namesTheRiskOfEventsThatAnEarlierRetentionHasDeleted` |
| [harmful-changes-after-a-longer-retention](../bugs/retention/harmful-changes-after-a-longer-retention.md) | Comparison with former retentions | `SchemaHistoryTest.assumesThatARemovedRetentionHasDeletedEvents` |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | A truncation lowers the resume points | `ConsumerLoopTest.commitsTheDivergentOffsetAfterATruncation` and 1 more |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | Comparison of topic ids | `ConsumerLoopTest.ignoresAnOffsetThatWasCommittedForAnEarlierTopicOfTheSameName` and 1 more |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | The stop at a gap | `ConsumerLoopTest.finishesThePolledRecordsAndThenStopsAtDeletedOnes` |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | The leader epoch in a commit | `ConsumerLoopTest.commitsTheDivergentOffsetAfterATruncation` and 1 more |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | An added partition starts at 0 | `ConsumerLoopTest.startsEveryPartitionOfAReplacedTopicAtZero` and 1 more |
| [kafka-positions-and-gaps](../bugs/kafka/kafka-positions-and-gaps.md) | Refusal of `auto.offset.reset=latest` | `ConsumerLoopTest.refusesAResetPolicyThatSkipsRecords` |
| [confirmed-schema](../bugs/schema/confirmed-schema.md) | Confirmation after an unknown name | `SchemaConfirmationTest.reportsNoQuorumForAnUnknownNameWithoutAConfirmation` and 2 more |
| [confirmed-schema](../bugs/schema/confirmed-schema.md) | Confirmation after a node's refusal | `SchemaConfirmationTest.repeatsARefusedRequestIfTheSchemaHasChanged` and 1 more |
| [confirmed-schema](../bugs/schema/confirmed-schema.md) | The node waits for a freshness round | `SchemaConfirmationTest.refusesAnUnknownNameOnlyWithAMajorityOfTheMetadataGroup` |
| [confirmed-schema](../bugs/schema/confirmed-schema.md) | `refreshSchema` confirms | `SchemaConfirmationTest.reportsNoQuorumForAnUnknownNameWithoutAConfirmation` |
| [rejections-after-schema-change](../bugs/kafka/rejections-after-schema-change.md) | Only limiting keys reject values | `FileImporterTest.rejectsNoValueBecauseOfAKeyThatWasAddedOnAnExistingField` |
| [rejections-after-schema-change](../bugs/kafka/rejections-after-schema-change.md) | The stop at a missing time | `FileImporterTest.stopsIfTheStreamRequiresATimeAndTheFileHasNoSuchColumn`, `ConsumerLoopTest.stopsWithoutDeadLetterOrCommitWhenTheStreamRequiresATimeThatNoRecordHas` |
| [concatenated-csv-headers](../bugs/import/concatenated-csv-headers.md) | The stop at another header | `FileImporterTest.stopsAtAnotherHeaderAfterTheRowsAboveIt`, `FileImporterTest.stopsAtAnotherHeaderWhoseNamesHaveDigits` |
| [concatenated-csv-headers](../bugs/import/concatenated-csv-headers.md) | Refusal of rows above the header | `FileImporterTest.refusesRowsAboveTheHeader` |
| [concatenated-csv-headers](../bugs/import/concatenated-csv-headers.md) | The first complete line is the header | `FileImporterTest.stopsAtAnotherHeaderAfterTheRowsAboveIt` |
| [derived-ids-after-rejection](../bugs/import/derived-ids-after-rejection.md) | Rejection of a row that may equal a rejected one | `FileImporterTest.givesNoIdThatTheCorrectionOfARejectedRowWouldChange`, `FileImporterTest.sendsNoRowAfterAnEqualOneThatTheClusterRefuses` |
| [derived-ids-after-rejection](../bugs/import/derived-ids-after-rejection.md) | The wait for earlier equal rows | `FileImporterTest.storesACorrectedRowThatEqualsLaterStoredOnes` |
| [zone-abbreviations](../bugs/import/zone-abbreviations.md) | `ZoneNames` | `TimeFormatTest.refusesAZoneNameThatIsSharedOrOutOfSeason`, `TimeFormatTest.readsAZoneNameAsTheOffsetThatItHasAtThatTime` |
| [empty-text-formula](../bugs/import/empty-text-formula.md) | Unwrapping of `=""` | `FileImporterTest.readsTextFormulas` |
| [composite-key-argument](../bugs/clients/composite-key-argument.md) | The rules for each part | `ImportCommandTest.appliesTheValueRulesToEachPartOfACompositeKey` |
| [minority-of-decimal-amounts](../bugs/import/minority-of-decimal-amounts.md) | The threshold of 2% | `FileImporterTest.refusesAFileInWhichAMinorityOfAmountsHasDecimals` |
| [rare-misreads-of-import](../bugs/import/rare-misreads-of-import.md) | The detector of unknown headers | `FileImporterTest.stopsAtAHeaderOfTwoColumnsThatContinuesTheLastLine` and 2 more |
| [cancelled-refund-paid](../bugs/clients/cancelled-refund-paid.md) | The limit by `refunded` | `ExamplesTest.refundServiceNeverPaysMoreThanTheChargeHasRefunded` |
| [reversal-in-the-examples](../bugs/security/reversal-in-the-examples.md) | The append before a reversal | `ExamplesTest.fraudScorerReversesAnAuthorizationWhoseAppendArrivesLate` |
| [hashes-of-dropped-aggregates](../bugs/schema/hashes-of-dropped-aggregates.md) | Dropped names are listed as hashes | `HashAggregatesTest.listsEveryNameThatHasReturnedHashesAfterRenames` and 1 more |
| [hashes-of-dropped-aggregates](../bugs/schema/hashes-of-dropped-aggregates.md) | Refusal to redefine a name of hashes | `HashAggregatesTest.refusesClearStringsUnderANameThatHasReturnedHashes` |
| [comparisons-and-costs-of-expressions](../bugs/schema/comparisons-and-costs-of-expressions.md) | Comparison of zeros by value | `LateGuardedAppendTest.comparesZerosByValueOnceTheRulesAreActivated`, `StandardComparisonTest.comparesZerosByValueAndStringsByCodePoint` |
| [comparisons-and-costs-of-expressions](../bugs/schema/comparisons-and-costs-of-expressions.md) | Order of code points | `StandardComparisonTest.comparesZerosByValueAndStringsByCodePoint` |
| [comparisons-and-costs-of-expressions](../bugs/schema/comparisons-and-costs-of-expressions.md) | The cost of a mention | `StandardComparisonTest.countsOnlyTheMentionedStringsAgainstTheCostLimit` |
| [comparisons-and-costs-of-expressions](../bugs/schema/comparisons-and-costs-of-expressions.md) | Linear `contains` | `StandardComparisonTest.searchesARepetitiveStringInLinearTime` |
| [writes-logged-after-their-timeout](../bugs/timeouts/writes-logged-after-their-timeout.md) | A shard subtracts its pause | `LateWriteTest.logsNoWriteThatTimedOutInAPause` |
| [writes-logged-after-their-timeout](../bugs/timeouts/writes-logged-after-their-timeout.md) | An owner subtracts a link's delay | `LateWriteTest.logsNoWriteThatTimedOutOnTheLinkToTheOwner` |
| [writes-logged-after-their-timeout](../bugs/timeouts/writes-logged-after-their-timeout.md) | `PauseDetector` | `PauseDetectorTest.addsThePausesThatBeginBeforeTheInputHasBeenRead` and 2 more |
| [unchecked-window-totals](../bugs/divergence/unchecked-window-totals.md) | Probes in the digest | `WindowProbesTest.digestsDifferOnlyOnceATableDiffers`, `DivergenceTest.rebuildsAReplicaWhoseWindowTablesAloneAreWrong` and 1 more |
| [unchecked-window-totals](../bugs/divergence/unchecked-window-totals.md) | Page checksums | `DamagedWindowTest.findsAFlippedBitInEachTotalOfBothEdges` |
| [forgotten-quarantine](../bugs/divergence/forgotten-quarantine.md) | Stored flags are read at a start | `DivergenceTest.letsNoCopyOutvoteAReplicaUntilTheOperatorAcceptsIt` and 1 more |
| [forgotten-quarantine](../bugs/divergence/forgotten-quarantine.md) | No periodic checkpoint in quarantine | `DivergenceTest.restartsFollowersWhoseLogsHoldTheDigestsOfADivergedOwner` |
| [copy-confirmed-too-early](../bugs/divergence/copy-confirmed-too-early.md) | A copy keeps its flag for a pass | `DivergenceTest.letsNoCopyOutvoteAReplicaBeforeItsWindowsHaveBeenCompared` |
| [expiry-under-wrong-clocks](../bugs/clocks/expiry-under-wrong-clocks.md) | The lag of the horizon | `HorizonLagTest.keepsTheLagOfAJumpThatNoApplicationConfirms`, `HorizonLagCommandTest.replaysALabelledFirstAnswerAfterAJumpOfDays`, `ExpiryUnderWrongClocksTest.expiresNothingAfterAShortJumpAPartialCorrectionOrASecondJump` and 2 more |
| [expiry-under-wrong-clocks](../bugs/clocks/expiry-under-wrong-clocks.md) | The repair lowers the horizon | `HorizonLagCommandTest.acceptsEventsAfterFastClocksHaveRefusedAllForDays`, `ExpiryUnderWrongClocksTest.acceptsEventsAfterTheClocksOfANewClusterAreCorrected` and 2 more |
| [expiry-under-wrong-clocks](../bugs/clocks/expiry-under-wrong-clocks.md) | A new partition defers deletion | `HorizonLagCommandTest.restoresTheEventsThatTheFastClocksOfANewClusterHaveExpired` |
| [expiry-after-an-idle-restart](../bugs/retention/expiry-after-an-idle-restart.md) | Idle time that the peers measured | `HorizonLagTest.addsNoLagForIdleTimeThatOnlyItsPeersHaveMeasured` |
| [appends-at-a-disputed-time](../bugs/clocks/appends-at-a-disputed-time.md) | The label of an append's answer | `ClockScenariosTest.labelsReadsAndRefusesUntimedEventsWhileTheOnlyTwoClocksDisagree`, `HorizonLagCommandTest.replaysALabelledFirstAnswerAfterAJumpOfDays` and 1 more |
| [simultaneous-clock-step](../bugs/clocks/simultaneous-clock-step.md) | The dispute of a step | `ClockScenariosTest.followsAStepOfAllClocksAfterTheDisputeOrTwoRestarts`, `ClockScenariosTest.disputesAStepOfAllClocksAndLosesNothing` |
| [simultaneous-clock-step](../bugs/clocks/simultaneous-clock-step.md) | The label of a cut-off replica | `ClockScenariosTest.labelsTheStaleReadsOfACutOffReplicaWhoseLogTimeIsAhead` |
| [aggregates-after-a-clock-repair](../bugs/clocks/aggregates-after-a-clock-repair.md) | The report of held columns | `RebuildAfterRewindTest.countsNewEventsAfterTheRepair` |
| [tokens-after-data-loss](../bugs/data-loss/tokens-after-data-loss.md) | Refusal on a primary key | `AcceptedDataLossTest.countsNewEventsAfterTheSourceLostDeliveredDeltas` and 2 more |
| [tokens-after-data-loss](../bugs/data-loss/tokens-after-data-loss.md) | Refusal on a secondary key | `AcceptedDataLossTest.countsNewEventsAfterTheSourceLostDeliveredDeltas` and 2 more |
| [tokens-after-data-loss](../bugs/data-loss/tokens-after-data-loss.md) | The random start of a timeline | `AcceptedDataLossTest.refusesATokenOfAForgottenTimelineAfterEveryDiskIsRolledBackAgain` |
| [tokens-after-data-loss](../bugs/data-loss/tokens-after-data-loss.md) | The lookup in every partition | `IncarnationTest.countsAReplicaSetAsLostIfItIsRestoredAgainWhileItsIncarnationRuns` |
| [tokens-after-data-loss](../bugs/data-loss/tokens-after-data-loss.md) | The repeated read of `readYourWrites` | `MetadataLossTest.refusesTheTokenOfALostWriteAndKeepsServingTheClientThatMadeIt` |
| [totals-after-data-loss](../bugs/data-loss/totals-after-data-loss.md) | The label after the source's loss | `AcceptedDataLossTest.countsNewEventsAfterTheSourceLostDeliveredDeltas` and 1 more |
| [totals-after-data-loss](../bugs/data-loss/totals-after-data-loss.md) | The label after the destination's loss | `AcceptedDataLossTest.servesAfterTheDestinationLostTrimmedDeltas` |
| [label-before-the-schema](../bugs/schema/label-before-the-schema.md) | The wait for the source's revision before the mark | `DeltaStreamTest.marksAndSkipsTrimmedDeltasOnlyAtTheRevisionOfTheirSource` |
| [deltas-of-a-diverged-source](../bugs/divergence/deltas-of-a-diverged-source.md) | The report of a quarantined replica | `SuspectDeltasTest.labelsTheMerchantsTotalsOnceTheRecordsOfASourceHaveDiverged` and 2 more |
| [deltas-of-a-diverged-source](../bugs/divergence/deltas-of-a-diverged-source.md) | The checksum of a run | `DeltaChecksumTest.labelsTheTotalsWhenTheNextRunFollowsOtherDeltas` and 1 more |
| [deltas-of-a-diverged-source](../bugs/divergence/deltas-of-a-diverged-source.md) | `ChecksumComparison` | `SuspectDeltasTest.labelsTheTotalsOfAReplicaThatRestartsBeforeAComparison` and 1 more |
| [repeated-init](../bugs/data-loss/repeated-init.md) | Refusal while a marker exists | `ClusterCreationTest.createsTheClusterOnceFromConcurrentRequestsAndNotAgainAfterAllDisksAreLost` |
| [repeated-init](../bugs/data-loss/repeated-init.md) | The random cluster id | `ClusterCreationTest.createsTheClusterOnceFromConcurrentRequestsAndNotAgainAfterAllDisksAreLost` |
| [two-old-disks](../bugs/data-loss/two-old-disks.md) | The evidence of a copied segment | `CopyEvidenceTest.reportsASegmentThatWasCreatedAfterItsLastWrite` |
| [two-old-disks](../bugs/data-loss/two-old-disks.md) | The identity of `wal/` | `CopyEvidenceTest.keepsTheIdentityAcrossRebootsAndChangesItWithACopy`, `OldDiskTest.waitsForTheOperatorIfTheFilesOfTwoDisksAreCopies` |
| [staleness-after-a-suspension](../bugs/clocks/staleness-after-a-suspension.md) | `SuspensionDetector` | `ClockScenariosTest.servesNoStaleReadAfterASuspensionThatAPeersClockShows` and 1 more |
| [unreadable-log-tail](../bugs/storage/unreadable-log-tail.md) | A read error marks the log as damaged | `WalRecoveryTest.takesAnUnreadableLastGroupForALossAndKeepsTheGroupsBeforeIt` |
| [unreadable-log-tail](../bugs/storage/unreadable-log-tail.md) | The second read without read-ahead | `WalRecoveryTest.takesAnUnreadableLastGroupForALossAndKeepsTheGroupsBeforeIt` |
| [unreadable-log-tail](../bugs/storage/unreadable-log-tail.md) | Other errors fail the start | `WalRecoveryTest.failsOnAnErrorThatSaysNothingAboutTheStoredBytes` |
| [batch-answers](../bugs/memory/batch-answers.md) | The charge of each answer | `BatchTest.chargesTheDetailsOfProblems` and 1 more |
| [batch-answers](../bugs/memory/batch-answers.md) | `ReadWindow` | `BatchTest.boundsTheReadsInFlightByTheSizeOfTheirAnswersAndKeepsTheirOrder` |
| [batch-read-behind-unavailable-partition](../bugs/clients/batch-read-behind-unavailable-partition.md) | A window for each group | `BatchTest.startsTheReadsOfOneGroupWhileThoseOfAnotherAreUnanswered` |
| [escaped-response-size](../bugs/memory/escaped-response-size.md) | The charge during encoding | `HttpResponsesTest.stopsEncodingAtTheLimitAndReleasesItsBuffer` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The limit of a list of names | `NameListsTest.listsFewNamesInFullAndAbbreviatesMany` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The charge of a problem's detail | `BatchTest.chargesTheDetailsOfProblems` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The charge of partial answers | `BatchTest.chargesTheReadsOfIncludedKeysBeforeTheyStart`, `BatchTest.chargesPartialAnswersUntilTheirCallEnds` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The charge of included reads | `BatchTest.chargesTheReadsOfIncludedKeysBeforeTheyStart` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The client drops a refused included answer | `WriteTest.holdsOnlyAdmittedAnswersWhileIncludedKeysAreRead` |
| [uncharged-batch-memory](../bugs/memory/uncharged-batch-memory.md) | The client starts no read for a refused answer | `WriteTest.holdsOnlyAdmittedAnswersWhileIncludedKeysAreRead` |
| [heap-of-records-and-answers](../bugs/memory/heap-of-records-and-answers.md) | The budget of lookups | `RecordLookupsTest.servesOtherPartitionsWhileOneCannotCommit` and 1 more |
| [heap-of-records-and-answers](../bugs/memory/heap-of-records-and-answers.md) | `FeedCallLimiter` | `FeedCallLimiterTest.startsAWaitingCallWhenARunningOneEnds` |
| [log-on-the-heap](../bugs/memory/log-on-the-heap.md) | Eviction of unapplied entries | `LogMemoryTest.replicatesAndAppliesUncommittedEntriesThatHaveLeftMemory` |
| [log-on-the-heap](../bugs/memory/log-on-the-heap.md) | The limits follow from a share of the heap | `LogMemoryTest.fitsTheLimitsOfAReplicaIntoItsShare` |
| [log-on-the-heap](../bugs/memory/log-on-the-heap.md) | The limit of recovery | `WalRecoveryTest.keepsEntriesOfAllPartitionsInMemoryOnlyWithinOneBudget` |
| [memory-behind-a-slow-checkpoint](../bugs/memory/memory-behind-a-slow-checkpoint.md) | Apply stops during a shortage | `SlowCheckpointTest.stopsApplyingOnAFollowerThatIsOverItsBudgetWhileItsCheckpointsAreBehind` |
| [store-descriptors](../bugs/storage/store-descriptors.md) | The bound of open files | `OpenFileLimitTest.findsEveryRecordOfSeveralStoresWithOneBoundOfDescriptors` |
| [safe-to-stop](../bugs/operations/safe-to-stop.md) | The conditions of a node | `HealthTest.namesANodeWithWhichTheOtherZoneCannotServe` |
| [safe-to-stop](../bugs/operations/safe-to-stop.md) | The conditions of a pair | `HealthTest.namesTwoClocksThatDisagreeOnlyWithEachOther` and 1 more |
| [kafka-large-records](../bugs/kafka/kafka-large-records.md) | Bytes that wait for the schema count | `ConsumerLoopTest.countsTheBytesOfRecordsThatWaitForTheSchema` |
| [kafka-large-records](../bugs/kafka/kafka-large-records.md) | The size of a poll | `ConsumerLoopTest.overridesTheResetPolicyAndThePollSize` |
| [kafka-dead-letter-refusals](../bugs/kafka/kafka-dead-letter-refusals.md) | The key of a repeated letter | `DeadLetterWriterTest.givesKeysToOversizedAndKeylessLettersInACompactedTopic` |
| [kafka-dead-letter-refusals](../bugs/kafka/kafka-dead-letter-refusals.md) | A failed send is examined at once | `DeadLetterWriterTest.givesKeysToOversizedAndKeylessLettersInACompactedTopic` and 1 more |
| [differing-credentials](../bugs/security/differing-credentials.md) | Comparison of the digests | `HealthTest.namesTheNodeWhoseCredentialsDiffer` |
| [monotonic-clock-step-back](../bugs/clocks/monotonic-clock-step-back.md) | The correction of a step | `ClockScenariosTest.keepsServingAndElectingAfterMonotonicClocksStepBack`, `MonotonicClockTest.continuesFromItsLastReadingAfterItsSourceStepsBack` |
| [monotonic-clock-step-back](../bugs/clocks/monotonic-clock-step-back.md) | The clock of Netty's event loops | `PacedEventLoopTest.timesScheduledTasksByItsOwnClock` |
| [abandoned-snapshot-passes](../bugs/storage/abandoned-snapshot-passes.md) | The overdue pass | `WindowSnapshotsTest.boundsTheRetainedInputsOfAReplicaThatRestartsAfterEveryCheckpoint` |
| [restore-with-two-zones](../bugs/backup/restore-with-two-zones.md) | The marker of a granting node | `IncarnationTest.startsANewIncarnationEachTimeOneBackupIsRestoredWithOneConfiguration` |
| [restore-with-two-zones](../bugs/backup/restore-with-two-zones.md) | The exclusive lock | `RestoredMapTest.letsOnlyOneOfTwoEligibleNodesChooseTheId` and 1 more |
| [cancelled-decision-future](../bugs/idempotency/cancelled-decision-future.md) | The wrapped future | `MultiRequestCallTest.sendsTheDecisionOfACancelledFuture` |
| [kafka-stop-at-open-transaction](../bugs/kafka/kafka-stop-at-open-transaction.md) | The wait for the high watermarks | `ConsumerLoopTest.isNotAtTheEndBeforeAnOpenTransaction` |
| [feed-with-low-in-flight-limit](../bugs/clients/feed-with-low-in-flight-limit.md) | The higher limit | `MultiRequestCallTest.readsTheFeedOfMorePartitionsThanMaxInFlight` |
| [misleading-status](../bugs/operations/misleading-status.md) | The client takes a move for no problem | `HealthTest.reportsALaggingReplicaDuringAMove` |
| [misleading-status](../bugs/operations/misleading-status.md) | The report of refused decisions | `HealthTest.reportsRefusedDecisionsWithoutForbiddingAStop`, `PendingSchemaTest.backfillsOnAPartitionThatMissedThePendingRevision` |
| [misleading-status](../bugs/operations/misleading-status.md) | The failure without the role `read` | `HealthTest.failsWithoutTheRoleToReadTheStatus` |
| [conflicts-with-a-far-time](../bugs/import/conflicts-with-a-far-time.md) | Refusal of a far time | `AppendTest.comparesPayloadsAsSent` |
| [expired-events-beside-newer-ones](../bugs/retention/expired-events-beside-newer-ones.md) | The rewrite | `SegmentExpiryTest.deletesLateEventsAndTheirDictionaryOnceARetentionIsShortened` and 3 more |
| [expired-events-beside-newer-ones](../bugs/retention/expired-events-beside-newer-ones.md) | The mark after a shortened retention | `SegmentExpiryTest.deletesLateEventsAndTheirDictionaryOnceARetentionIsShortened` |
| [expiry-during-a-backfill](../bugs/retention/expiry-during-a-backfill.md) | The count of backfilled events | `BackfillExpiryTest.completesWithTheEventsThatExpireDuringTheBackfill` |
| [expiry-during-a-backfill](../bugs/retention/expiry-during-a-backfill.md) | A backfill takes expired events | `BackfillExpiryTest.completesWithTheEventsThatExpireDuringTheBackfill` |
| [expiry-during-a-backfill](../bugs/retention/expiry-during-a-backfill.md) | The delay of their deletion | `BackfillExpiryTest.completesWithTheEventsThatExpireDuringTheBackfill` |
| [log-of-an-unreadable-manifest](../bugs/storage/log-of-an-unreadable-manifest.md) | The retained log | `StorageFailureTest.keepsTheLogsOfTwoUnreadableManifestsBesideALaggingReplica` |
| [log-of-an-unreadable-manifest](../bugs/storage/log-of-an-unreadable-manifest.md) | The preamble repeats the end of the log | `StorageFailureTest.keepsTheLogsOfTwoUnreadableManifestsBesideALaggingReplica` |
| [bad-sector-in-a-transfer](../bugs/storage/bad-sector-in-a-transfer.md) | Verification after a failed read | `CheckpointTransferTest.recordsDamageAndDropsTheSnapshotWhenTheSenderCannotReadAFile` |
| [bad-sector-in-a-transfer](../bugs/storage/bad-sector-in-a-transfer.md) | The snapshot is dropped | `CheckpointTransferTest.recordsDamageAndDropsTheSnapshotWhenTheSenderCannotReadAFile` |
| [decision-ids-of-streams-added-after-a-backup](../bugs/idempotency/decision-ids-of-streams-added-after-a-backup.md) | The choice of named ids | `SchemaHistoryTest.refusesANewSensitivePrimaryKeyAfterARestoreWithAnotherSecret`, `SchemaHistoryTest.namesTheDecisionIdsOfAddedStreamsInAClusterThatBeganAtTheSecondLevel` |
| [decision-ids-of-streams-added-after-a-backup](../bugs/idempotency/decision-ids-of-streams-added-after-a-backup.md) | Refusal after a restore with another secret | `SchemaHistoryTest.refusesANewSensitivePrimaryKeyAfterARestoreWithAnotherSecret` |
| [decision-ids-across-feature-levels](../bugs/idempotency/decision-ids-across-feature-levels.md) | Finalization records numbered ids | `SchemaHistoryTest.rollsBackToAVersionWithAnOrderFromTheFirstLevel`, `SchemaHistoryTest.refusesAFileThatWouldNumberTheStreamsDifferentlyAfterARestore`, `SchemaHistoryTest.acceptsAnOrderFromTheFirstLevelUntilAStreamIsAdded`, `SchemaHistoryTest.numbersTheDecisionIdsOfAnUpgradedClusterThroughEveryBackupAndRestore` |
| [decision-ids-across-feature-levels](../bugs/idempotency/decision-ids-across-feature-levels.md) | A restore inherits them | `SchemaHistoryTest.numbersTheDecisionIdsOfAnUpgradedClusterThroughEveryBackupAndRestore` |
| [decision-ids-across-feature-levels](../bugs/idempotency/decision-ids-across-feature-levels.md) | Refusal of another order | `SchemaHistoryTest.refusesAFileThatWouldNumberTheStreamsDifferentlyAfterARestore`, `SchemaHistoryTest.acceptsAnOrderFromTheFirstLevelUntilAStreamIsAdded` |
| [size-of-feed-cursors](../bugs/clients/size-of-feed-cursors.md) | The shared id | `TimelineIdsTest.sharesAnIdAmongPartitionsButNeverRepeatsItInOne` |
| [lost-interval-of-a-second-restore](../bugs/backup/lost-interval-of-a-second-restore.md) | The earliest start | `BackupRestoreTest.keepsTheLostIntervalOfARestoreThatWasNeverAccepted` |
| [report-after-an-early-end](../bugs/operations/report-after-an-early-end.md) | The end of the measurement | `MetricsTest.countsNoGapAfterAnEarlyEndOfTheTraffic` |
| [large-answers-closed-the-connection](../bugs/memory/large-answers-closed-the-connection.md) | `AnswerWindow` | `WriteTest.limitsTheWritesInTransitWhileAnswersAreLarge` |
| [rejected-credentials-file](../bugs/security/rejected-credentials-file.md) | The report of rejected TLS files | `TlsTest.reloadsCertificateOnlyTogetherWithItsKey` |

Four tests passed without a part of the fix for which a journal file names them. Each part has another test above.

| Test | Passes without |
|---|---|
| `ClockScenariosTest.labelsReadsAndRefusesUntimedEventsWhileTheOnlyTwoClocksDisagree` | The refusal of a guard; it sends none |
| `ClockScenariosTest.answersAsOfTheTrueTimeWhileBothClocksOfANodeAreStopped` | The discarding of a sample; `SuspensionDetector` also requests a new one |
| `FileImporterTest.sendsNoRowAfterAnEqualOneThatTheClusterRefuses` | The wait for earlier equal rows |
| `FirstSchemaLimitTest` | The call of the check in `cluster init` |

## Second pass

Another model disabled the remaining calls at commit `fde999f5`. All edits of Java but that of the open files were made together, and each test covers other code.
The first seven rows have new tests; `LogMemoryTest`, `OpenFileLimitTest`, `PauseDetectorTest`, `FillRatioTest`, `MonotonicClockTest` and `HealthTest` passed with the edits.

| Journal file | What was disabled | Test that failed |
|---|---|---|
| [log-on-the-heap](../bugs/memory/log-on-the-heap.md) | A node passes the share of `LogMemory` to its replicas | `NodeLimitsTest.boundsTheOpenFilesAndTheLogMemoryOfItsReplicas` |
| [log-on-the-heap](../bugs/memory/log-on-the-heap.md) | A node passes the share to its recovery | `NodeLimitsTest.recoversTheLogWithinASixthOfTheHeap` |
| [store-descriptors](../bugs/storage/store-descriptors.md) | `NodeRecovery` sets the bound of open files | `NodeLimitsTest.boundsTheOpenFilesAndTheLogMemoryOfItsReplicas` |
| [writes-logged-after-their-timeout](../bugs/timeouts/writes-logged-after-their-timeout.md) | `ProcessPauses` asks its `PauseDetector` | `ProcessPausesTest` |
| [large-delta-runs](../bugs/memory/large-delta-runs.md) | An owner refuses writes at a full window table | `FullWindowTableTest` |
| [monotonic-clock-step-back](../bugs/clocks/monotonic-clock-step-back.md) | `PeriodicTask` schedules its tasks again | `PeriodicTaskTest` |
| [misleading-status](../bugs/operations/misleading-status.md) | `StatusReporter` takes a move for no problem | `OutboxOutageTest.reportsABacklogInsteadOfTheProgressOfAMove` |
| [size-of-feed-cursors](../bugs/clients/size-of-feed-cursors.md) | The budget of long request lines | `LongLineDecoderTest.refusesALongLineAsOverloadedWhileOthersUseTheBudget` |
| [expired-events-beside-newer-ones](../bugs/retention/expired-events-beside-newer-ones.md) | A rewrite omits expired rows | `SegmentRewriterTest`, all cases, through the rewrite's own count |
| [differing-credentials](../bugs/security/differing-credentials.md) | The alert's condition | `alerts-test.yaml` |
| [rejected-credentials-file](../bugs/security/rejected-credentials-file.md) | The alert's condition | `alerts-test.yaml` |

`NodeLimitsTest`, `FullWindowTableTest` and `PeriodicTaskTest` use reflection. They show that the calls are made, but fill no heap or table, and step no clock.

## Not checked

Fixes whose journal file already records a failing test were not disabled again, except for the rows above.

## Third review of changed tests

The same model read every edit of an existing test from `6659ebd4` to `7863be6b`, after the
[earlier reviews](review-of-changed-tests.md). None is weaker.

| Test | Change | Verdict |
|---|---|---|
| `OpenApiTest` | The path of the error codes follows `allOf` | As strict: a wrong path has no codes, and fails |
| `IncarnationTest`, `WindowProbesTest`, `SchemaHistoryTest` | Code moved into helper methods; a new argument | As strict: the same steps and assertions |
| `ReleasedDataTest` | Deletes the markers before the first start; asserts a refusal after a restore | Stricter. The markers could only be left from an interrupted run |
| `StorageFailureTest` | Also stops the third node, and asserts the status | Stricter |
| `SegmentExpiryTest`, `FileImporterTest`, `KeySpellingTest`, `SlowGroupTest`, `UnloadableCheckpointTest` | New cases only | Stricter |

`ScalingTest` requires that its one call of `node safe-to-stop 1` succeeds. The command must refuse while a log
write of node 2 or 3 has waited 300 ms for fsync, or their disk probe 1 s. A retry was added, judged weaker by two reviews, and removed.
The test now also checks the reason for which two nodes cannot stop. This was found by reading, and no failure was reproduced.
