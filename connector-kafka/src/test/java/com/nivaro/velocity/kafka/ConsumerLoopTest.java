package com.nivaro.velocity.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.FakeHistory;
import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupSubscription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConsumerLoopTest {
    private static final TopicPartition PARTITION = new TopicPartition("charges", 0);
    private static final AppendResult APPLIED = new AppendResult(null, 0, null, null, Map.of(), List.of(), null, null);
    private static final String VALID = "{\"id\": 1, \"card\": 2}";
    private static final String WITH_FEE = "{\"id\": 1, \"card\": 2, \"fee\": %s}";
    private static final int LEADER_EPOCH = 4;
    private static final EventFormat FORMAT = RecordMappingTest.createFormat();

    private final Map<TopicPartition, Long> committedOffsets = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    private final List<OffsetAndMetadata> seeks = new ArrayList<>();
    private final List<ErrorCode> registrationFailures = new ArrayList<>();
    private int registrationRequestCount;
    private final List<RuntimeException> lookupFailures = new ArrayList<>();
    private boolean isCompacted;
    private boolean isSchemaAccepted = true;
    private long acceptedLossCount;
    private boolean hasOutdatedAssignment;
    private EventFormat format = FORMAT;
    private String topicId = "first";
    private long earliestOffset;
    private long highWatermark;
    private boolean acknowledgesDeadLetters;
    private final FakeHistory history = new FakeHistory();
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest") {
        @Override
        public synchronized void commitAsync(
                Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
            offsets.forEach((partition, offset) -> committedOffsets.put(partition, offset.offset()));
            commits.putAll(offsets);
        }

        @Override
        public synchronized void seek(TopicPartition partition, OffsetAndMetadata offset) {
            seeks.add(offset);
            super.seek(partition, offset);
        }

        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
            if (!lookupFailures.isEmpty()) {
                throw lookupFailures.removeFirst();
            }
            return commits;
        }

        @Override
        public synchronized Set<TopicPartition> paused() {
            return hasOutdatedAssignment ? Set.of(PARTITION) : super.paused();
        }

        @Override
        public synchronized Set<TopicPartition> assignment() {
            return hasOutdatedAssignment ? Set.of(PARTITION) : super.assignment();
        }
    };
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public synchronized Future<RecordMetadata> send(
                        ProducerRecord<byte[], byte[]> record, Callback callback) {
                    Future<RecordMetadata> result = super.send(record, callback);
                    if (acknowledgesDeadLetters) {
                        completeNext();
                    }
                    return result;
                }
            };
    private final List<CompletableFuture<AppendResult>> appends = new ArrayList<>();
    private CompletableFuture<SchemaDescriptor> schema =
            CompletableFuture.completedFuture(RecordMappingTest.createSchema(1));
    private final List<String> logLines = new ArrayList<>();
    private ConsumerLoop loop = createLoop(false);
    private long nextOffset;

    private ConsumerLoop createLoop(boolean trustsOffsets) {
        return new ConsumerLoop(
                consumer,
                new TopicAdmin() {
                    @Override
                    public CompletableFuture<Map<String, String>> readTopicIds(Collection<TopicPartition> partitions) {
                        return CompletableFuture.completedFuture(Map.of(PARTITION.topic(), topicId));
                    }

                    @Override
                    public CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> readHighWatermarks(
                            Collection<TopicPartition> partitions) {
                        return CompletableFuture.completedFuture(
                                Map.of(PARTITION, new OffsetAndMetadata(highWatermark, Optional.of(LEADER_EPOCH), "")));
                    }

                    @Override
                    public CompletableFuture<List<String>> listCompactedTopics(Collection<TopicPartition> partitions) {
                        return CompletableFuture.completedFuture(isCompacted ? List.of(PARTITION.topic()) : List.of());
                    }
                },
                new DeadLetterWriter(producer, "dead", false),
                new RecordMapping(format, Map.of("time", "none")),
                new Destination() {
                    @Override
                    public CompletableFuture<AppendResult> appendEvent(Event event) {
                        appends.add(new CompletableFuture<>());
                        return appends.getLast();
                    }

                    @Override
                    public CompletableFuture<SchemaDescriptor> refreshSchema() {
                        return schema;
                    }

                    @Override
                    public CompletableFuture<Long> readAcceptedLossCount() {
                        return isSchemaAccepted
                                ? CompletableFuture.completedFuture(acceptedLossCount)
                                : CompletableFuture.failedFuture(new VelocityException(ErrorCode.NOT_FOUND, "erased"));
                    }

                    @Override
                    public long getSchemaVersion() {
                        return schema.resultNow().version();
                    }

                    @Override
                    public CompletableFuture<Lineage> markHistory() {
                        return CompletableFuture.completedFuture(history.markHistory());
                    }

                    @Override
                    public CompletableFuture<String> registerTopic(String topic, String value, boolean isForced) {
                        registrationRequestCount++;
                        return registrationFailures.isEmpty()
                                ? history.registerSource(topic, value, isForced)
                                : CompletableFuture.failedFuture(
                                        new VelocityException(registrationFailures.removeFirst(), "refused"));
                    }

                    @Override
                    public CompletableFuture<String> replaceTopic(String topic, String value) {
                        return history.replaceSource(topic, value);
                    }
                },
                new GroupProgress(trustsOffsets),
                Duration.ZERO,
                logLines::add);
    }

    @BeforeEach
    void assignPartition() {
        setPartitionCount(1);
        consumer.subscribe(List.of(PARTITION.topic()), loop);
        consumer.updateBeginningOffsets(Map.of(PARTITION, earliestOffset));
        consumer.rebalance(List.of(PARTITION));
    }

    @Test
    void commitsOnlyTheAcknowledgedPrefix() {
        List.of(VALID, VALID, VALID).forEach(this::pollRecord);
        appends.get(0).complete(APPLIED);
        appends.get(2).complete(APPLIED);
        loop.drainAndCommit();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
        appends.get(1).complete(APPLIED);
        loop.drainAndCommit();
        assertThat(committedOffsets).containsEntry(PARTITION, 3L);
    }

    @Test
    void neverCommitsPastADeadLetterThatFailed() {
        pollRecord("{");
        Thread.ofVirtual().start(() -> {
            while (!producer.errorNext(new TimeoutException("no broker"))) {
                Thread.onSpinWait();
            }
        });
        assertThatThrownBy(loop::drainAndCommit).hasMessageContaining("dead-letter topic dead");
        assertThatThrownBy(loop::drainAndCommit).hasMessageContaining("no broker");
        assertThat(committedOffsets).isEqualTo(Map.of(PARTITION, 0L));
    }

    @Test
    void commitsOnRevocationAndNeverAfterIt() {
        List.of(VALID, VALID).forEach(this::pollRecord);
        appends.get(0).complete(APPLIED);
        consumer.rebalance(List.of());
        appends.get(1).complete(APPLIED);
        loop.drainAndCommit();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void pausesWhileThePipelineIsFullAndThenResumes() {
        do {
            pollRecord(VALID);
        } while (consumer.paused().isEmpty());
        assertThat(appends).hasSize(AppendPipeline.MAX_PENDING_COUNT);
        appends.forEach(append -> append.complete(APPLIED));
        loop.pollRecords();
        assertThat(consumer.paused()).isEmpty();
    }

    @Test
    void finishesThePolledRecordsAndThenStopsAtDeletedOnes() {
        pollRecord(VALID);
        consumer.updateBeginningOffsets(Map.of(PARTITION, 5L));
        consumer.setPollException(new OffsetOutOfRangeException(Map.of(PARTITION, 1L)));
        loop.pollRecords();
        loop.pollRecords();
        appends.getFirst().complete(APPLIED);
        assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("offsets 1 to 4 of charges-0", "--to-earliest");
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    /** A new group, which starts at the earliest offset, gets the same answers from the brokers. */
    @Test
    void staysBeforeRecordsThatWereDeletedAfterTheGroupsOffsetsHadExpired() {
        commitRecord();
        consumer.rebalance(List.of());
        commits.clear();
        consumer.updateBeginningOffsets(Map.of(PARTITION, 5L));
        var _ = catchThrowable(this::reassignPartition);
        assertThat(committedOffsets).as("the committed offset after a gap").containsEntry(PARTITION, 1L);
    }

    @Test
    void staysBeforeDeletedRecordsOfATopicThatWasReplacedWhileStopped() {
        commitRecord();
        replaceTopicAndDeleteOffsets();
        consumer.updateBeginningOffsets(Map.of(PARTITION, 5L));
        reassignPartition();
        assertThat(consumer.position(PARTITION))
                .as("the position in the new topic")
                .isZero();
    }

    @Test
    void detectsALostFieldAfterATopicWasReplacedWhileStopped() {
        loseRecordWithAddedField();
        replaceTopicAndDeleteOffsets();
        appends.clear();
        restartConnector(false, "");
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted(7)))
                .hasMessageContainingAll("no offset in topic charges", "apply the latest schema");
        assertThat(appends).as("the appends without the lost field").isEmpty();
    }

    @Test
    @Timeout(120)
    void renewsNoRegistrationThatADataLossHasErased() throws InterruptedException {
        commitRecord();
        loseRecordWithAddedField();
        int requestCountAtLoss = registrationRequestCount;
        while (registrationRequestCount == requestCountAtLoss) {
            Thread.sleep(20);
            loop.pollRecords();
        }
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        assertThatThrownBy(loop::pollRecords).hasMessageContaining("apply the latest schema");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsALostFieldPermanentlyAfterOneRunWithTrustedOffsets(boolean hasStoppedBefore) {
        loseRecordWithAddedField();
        if (hasStoppedBefore) {
            restartConnector(false, "");
            assertThatThrownBy(() -> pollRecord(VALID)).hasMessageContaining("schema apply");
        }
        restartConnector(true, "");
        commitRecord();
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        commitRecord();
        assertThat(commits.get(PARTITION).offset()).isOne();
    }

    @Test
    void dropsAFieldThatANewClusterLacksPermanentlyAfterOneRunWithTrustedOffsets() {
        loseRecordWithAddedField();
        history.replaceCluster();
        restartConnector(false, "");
        assertThatThrownBy(() -> pollRecord(VALID)).hasMessageContaining("schema apply");
        restartConnector(true, "");
        commitRecord();
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        commitRecord();
        assertThat(commits.get(PARTITION).offset()).isOne();
    }

    @Test
    void registersNoGroupWhoseResetOffsetsAreRefusedAfterARestore() {
        loseRecordWithAddedField();
        commits.put(PARTITION, new OffsetAndMetadata(0));
        assertThatThrownBy(() -> restartConnector(false, "")).hasMessageContaining("--trust-offsets");
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        assertThatThrownBy(loop::pollRecords).hasMessageContaining("apply the latest schema");
    }

    @Test
    void logsOnceThatATopicWasReplacedBetweenTwoRuns() {
        commitRecord();
        replaceTopicAndDeleteOffsets();
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "");
            commitRecord();
            assertThat(logLines)
                    .filteredOn(line -> line.contains("created again"))
                    .hasSize(1);
        }
    }

    @Test
    void checksAnAddedFieldAfterATopicWasReplacedWhileStopped() {
        acknowledgesDeadLetters = true;
        commitRecord();
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "fee");
        assertThatThrownBy(() -> {
                    pollRecord(WITH_FEE.formatted("{}"));
                    loop.drainAndCommit();
                })
                .hasMessageContainingAll("[fee]", "--map");
        assertThat(producer.history())
                .as("the dead letters for the added field")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"charges", "refunds"})
    void detectsALostFieldThatOnlyAnotherConsumerOfTheGroupHasRead(String otherTopic) {
        commitRecord();
        OffsetAndMetadata withoutField = commits.get(PARTITION);
        loseRecordWithAddedField();
        commits.put(new TopicPartition(otherTopic, 1), commits.put(PARTITION, withoutField));
        loop.prepareClose();
        consumer.rebalance(List.of());
        schema = CompletableFuture.completedFuture(RecordMappingTest.createSchema(1));
        loop = createLoop(false);
        consumer.updatePartitions(
                otherTopic, List.of(new PartitionInfo(otherTopic, 1, null, new Node[0], new Node[0])));
        consumer.subscribe(List.of(PARTITION.topic(), otherTopic), loop);
        reassignPartition();
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted(7))).hasMessageContaining("schema apply");
    }

    /** No commit that the connector can read records the lost field. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void appendsNothingAfterARestoreUntilItsSchemaIsAccepted(boolean trustsOffsets) {
        commitRecord();
        OffsetAndMetadata withoutField = commits.get(PARTITION);
        loseRecordWithAddedField();
        commits.put(PARTITION, withoutField);
        isSchemaAccepted = false;
        restartConnector(trustsOffsets, "");
        assertWaitsForTheLostField(0);
    }

    /** A node that has not learned of the loss answers with the earlier acceptance. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void appendsNothingAfterALossOfTheMetadataUntilItsSchemaIsAccepted(boolean hasOutdatedAcceptance) {
        commitRecord();
        isSchemaAccepted = hasOutdatedAcceptance;
        schema = CompletableFuture.completedFuture(
                new SchemaDescriptor(1, RecordMappingTest.createSchema(1).streams(), 1));
        assertWaitsForTheLostField(1);
    }

    private void assertWaitsForTheLostField(long lossCount) {
        appends.clear();
        pollRecord(WITH_FEE.formatted(7));
        loop.drainAndCommit();
        assertThat(appends).as("the appends without the lost field").isEmpty();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
        assertThat(logLines).anyMatch(line -> line.contains("velocity restore accept"));

        SchemaDescriptor.Field fee = new SchemaDescriptor.Field("fee", FieldType.INT, false, false);
        schema = CompletableFuture.completedFuture(
                new SchemaDescriptor(3, RecordMappingTest.createSchema(3, fee).streams(), lossCount));
        isSchemaAccepted = true;
        acceptedLossCount = lossCount;
        while (appends.isEmpty()) {
            loop.pollRecords();
        }
        assertThat(logLines).anyMatch(line -> line.startsWith("schema version 3") && line.contains("fee"));
    }

    /** Such a commit has no leader epoch, so it is the same before and after a truncation of its partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtACommitOfTheEarlierFormatUntilAResetOrARunWithTrustedOffsets(boolean isReset) {
        OffsetAndMetadata commit = new OffsetAndMetadata(
                7, "velocity1 0:start 7:" + history.markHistory().getMark());
        commits.put(PARTITION, commit);
        highWatermark = 9;
        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> restartConnector(false, ""))
                    .hasMessageContainingAll("charges-0", "0.2.0", "--reset-offsets", "--trust-offsets");
        }
        assertThat(commits).containsExactly(Map.entry(PARTITION, commit));
        if (isReset) {
            commits.put(PARTITION, new OffsetAndMetadata(2));
        } else {
            restartConnector(true, "");
        }
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, isReset ? 3L : 8L);
    }

    @Test
    void registersNoGroupThatHasReadNoRecordSinceItsReset() {
        commits.put(PARTITION, new OffsetAndMetadata(7));
        restartConnector(false, "fee");
        loop.drainAndCommit();
        history.forkHistory(0);
        assertThatThrownBy(() -> {
                    restartConnector(false, "");
                    loop.pollRecords();
                })
                .hasMessageContaining("--reset-offsets");
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        assertThatThrownBy(loop::pollRecords).hasMessageContaining("apply the latest schema");
    }

    /** Otherwise an idle consumer's commit would keep stopping the others. */
    @Test
    void dropsALostFieldAlsoIfTheRunThatTrustsOffsetsReadsNoRecord() {
        loseRecordWithAddedField();
        restartConnector(true, "");
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void keepsRefusingALostFieldAfterTheTopicIsReplaced() {
        loseRecordWithAddedField();
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "");
            assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted(7))).hasMessageContaining("schema apply");
            replaceTopicAndDeleteOffsets();
        }
    }

    @Test
    void startsAGroupWithoutOffsetsOnARestoredClusterOnlyIfOffsetsAreTrusted() {
        history.forkHistory(0);
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "");
            assertThatThrownBy(loop::pollRecords)
                    .hasMessageContainingAll("no offset in topic charges", "--trust-offsets");
            assertThat(commits).isEmpty();
        }
        restartConnector(true, "");
        replaceTopicAndDeleteOffsets();
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void stopsAfterExpiredOffsetsUntilTheGroupIsReset() {
        commitRecord();
        consumer.rebalance(List.of());
        commits.clear();
        earliestOffset = 5;
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "");
            assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("have expired", "--topic charges:0");
        }
        commits.put(PARTITION, new OffsetAndMetadata(5));
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 6L);
    }

    @Test
    void startsANewGroupAgainIfItsFirstCommitWasLost() {
        earliestOffset = 5;
        restartConnector(false, "");
        commits.clear();
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 6L);
    }

    @Test
    void keepsAPartitionPausedUntilTheGroupIsRegistered() {
        registrationFailures.add(ErrorCode.NO_QUORUM);
        loop.pollRecords();
        assertThat(consumer.paused()).containsExactly(PARTITION);
        assertThat(commits).isEmpty();
        reassignPartition();
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void resumesAtItsOffsetsIfTheClusterHasNoSpaceForARegistration() {
        commitRecord();
        registrationFailures.add(ErrorCode.NOT_FOUND);
        restartConnector(false, "");
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 2L);
    }

    /** A transaction marker or an aborted record gives the same poll, so only the topic's policy tells. */
    @Test
    void staysBeforeARecordThatCompactionHasRemoved() {
        commitRecord();
        isCompacted = true;
        nextOffset++;
        assertThatThrownBy(this::commitRecord).hasMessageContainingAll("[charges]", "--allow-compacted");
        assertThat(committedOffsets).as("the committed offset after a gap").containsEntry(PARTITION, 1L);
    }

    @Test
    void readsNoRecordOfACompactedTopic() {
        isCompacted = true;
        assertThatThrownBy(() -> pollRecord(VALID)).hasMessageContaining("cleanup.policy");
        assertThat(appends).isEmpty();
        assertThat(commits).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"id\": 1, \"fee\": 7.5", "\"id\": 1, \"fee\": \"1,250\"", "\"id\": \"\", \"fee\": 7.0"})
    void stopsAtTheFirstAmountThatShowsAMissingDecimalsOption(String members) {
        acknowledgesDeadLetters = true;
        startWithFeeField(IntegerFormat.DEFAULTS);
        consumer.addRecord(createRecord("{\"card\": 2, %s}".formatted(members).getBytes(UTF_8)));
        assertThatThrownBy(() -> pollRecord("{\"id\": 2, \"card\": 2, \"fee\": 7}"))
                .hasMessageContainingAll("charges-0@0", "--decimals fee=2", "--decimals fee=0");
        assertThat(appends).isEmpty();
        assertThat(producer.history()).isEmpty();
    }

    @Test
    void deadLettersAnAmountWithAFractionIfItsFieldHasNoDecimals() {
        acknowledgesDeadLetters = true;
        startWithFeeField(new IntegerFormat(Map.of("fee", 0), '.'));
        pollRecord("{\"id\": 1, \"card\": 2, \"fee\": 7.5}");
        commitRecord();
        assertThat(producer.history()).hasSize(1);
        assertThat(committedOffsets).containsEntry(PARTITION, 2L);
    }

    private void startWithFeeField(IntegerFormat integers) {
        SchemaDescriptor withFee =
                RecordMappingTest.createSchema(1, new SchemaDescriptor.Field("fee", FieldType.INT, false, false));
        format = new EventFormat(
                withFee, "s", new ValueFormat(TimeFormat.DEFAULTS, integers, TextFormat.DEFAULTS), null);
        restartConnector(false, withFee);
    }

    @Test
    void logsTheNameOfEachIgnoredMemberOnce() {
        commitRecord("{\"id\": 1, \"card\": 2, \"tags\": {\"a\": 1}}");
        commitRecord("{\"id\": 1, \"card\": 2, \"tags\": 3, \"4111111111111111\": 4}");
        commitRecord("{\"id\": 1, \"card\": 2, \"4222222222222222\": 4}");
        assertThat(logLines)
                .filteredOn(line -> line.contains("ignor"))
                .satisfiesExactly(
                        line -> assertThat(line).contains("[value.tags]"),
                        line -> assertThat(line).contains("[value.*]"));
    }

    /** With group.protocol=consumer, another thread clears the assignment some time after the listener's call. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausesAndResumesNoPartitionThatItHasLost(boolean isFull) {
        do {
            pollRecord(VALID);
        } while (isFull && consumer.paused().isEmpty());
        consumer.rebalance(List.of());
        hasOutdatedAssignment = true;
        loop.pollRecords();
        assertThat(loop.getStatus().assignment()).isEmpty();
    }

    @Test
    @Timeout(60)
    void continuesAfterTheCoordinatorHasForgottenItsMember() {
        lookupFailures.add(new UnknownMemberIdException("fenced"));
        consumer.setPollException(new UnknownMemberIdException("fenced"));
        do {
            loop.pollRecords();
        } while (!consumer.paused().isEmpty());
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void commitsTheDivergentOffsetAfterATruncation() {
        commitRecord();
        List.of(VALID, VALID, VALID).forEach(this::pollRecord);
        appends.forEach(append -> append.complete(APPLIED));
        loop.drainAndCommit();
        pollRecord(VALID);
        OffsetAndMetadata divergent = new OffsetAndMetadata(2, Optional.of(LEADER_EPOCH - 1), "");
        consumer.setPollException(
                new LogTruncationException("truncated", Map.of(PARTITION, 5L), Map.of(PARTITION, divergent)));
        loop.pollRecords();
        assertThat(committedOffsets).containsEntry(PARTITION, 2L);
        assertThat(commits.get(PARTITION).leaderEpoch()).isEqualTo(divergent.leaderEpoch());
        appends.getLast().complete(APPLIED);
        loop.drainAndCommit();
        assertThat(committedOffsets).containsEntry(PARTITION, 2L);
        nextOffset = 2;
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 3L);
    }

    @Test
    void commitsTheEarliestOffsetWhenThePositionIsBeyondTheEnd() {
        commitRecord();
        commitRecord();
        consumer.setPollException(new OffsetOutOfRangeException(Map.of(PARTITION, 2L)));
        loop.pollRecords();
        loop.drainAndCommit();
        assertThat(consumer.position(PARTITION)).isZero();
        assertThat(committedOffsets).containsEntry(PARTITION, 0L);
    }

    @Test
    void resumesWithTheLeaderEpochThatRevealsATruncation() {
        commitRecord();
        assertThat(commits.get(PARTITION).leaderEpoch()).contains(LEADER_EPOCH);
        reassignPartition();
        assertThat(seeks.getLast().leaderEpoch()).contains(LEADER_EPOCH);
    }

    /** Beyond the end, the current epoch would make the consumer resume at the end, and skip the new records. */
    @ParameterizedTest
    @CsvSource({"'', 7, true", "velocity2 first 7:start, 7, true", "velocity2 first 7:start, 6, false"})
    void addsTheCurrentLeaderEpochToAnOffsetWithoutOne(String metadata, long endOffset, boolean expectsEpoch) {
        commits.put(PARTITION, new OffsetAndMetadata(7, metadata));
        highWatermark = endOffset;
        loop.pollRecords();
        assertThat(commits.get(PARTITION).leaderEpoch())
                .isEqualTo(expectsEpoch ? Optional.of(LEADER_EPOCH) : Optional.empty())
                .isEqualTo(seeks.getLast().leaderEpoch());
    }

    @Test
    void readsAReplacedTopicFromItsStartAlthoughThePositionIsInRange() {
        commitRecord();
        topicId = "second";
        commitRecord();
        assertThat(consumer.position(PARTITION)).isZero();
        assertThat(committedOffsets).containsEntry(PARTITION, 0L);
    }

    @Test
    void ignoresAnOffsetThatWasCommittedForAnEarlierTopicOfTheSameName() {
        commitRecord();
        consumer.rebalance(List.of());
        topicId = "second";
        reassignPartition();
        assertThat(consumer.position(PARTITION)).isZero();
        assertThat(committedOffsets).containsEntry(PARTITION, 0L);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 5"})
    void startsAPartitionAtZeroIfItWasAddedAfterTheGroupBegan(int initialPartitionCount, long expectedOffset) {
        TopicPartition second = new TopicPartition(PARTITION.topic(), 1);
        setPartitionCount(initialPartitionCount);
        consumer.updateBeginningOffsets(Map.of(second, 5L));
        commitRecord();
        consumer.rebalance(List.of());
        setPartitionCount(2);
        consumer.updateBeginningOffsets(Map.of(second, 5L));
        consumer.rebalance(List.of(second));
        loop.pollRecords();
        assertThat(consumer.position(second)).isEqualTo(expectedOffset);
        assertThat(committedOffsets).containsEntry(second, expectedOffset);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void startsEveryPartitionOfAReplacedTopicAtZero(boolean hasReadReplacement) {
        TopicPartition second = new TopicPartition(PARTITION.topic(), 1);
        commitRecord();
        if (hasReadReplacement) {
            topicId = "second";
            commitRecord();
        }
        consumer.rebalance(List.of());
        topicId = "second";
        setPartitionCount(2);
        consumer.updateBeginningOffsets(Map.of(second, 5L));
        consumer.rebalance(List.of(second));
        loop.pollRecords();
        assertThat(consumer.position(second)).isZero();
    }

    @Test
    void stopsAtARecordThatIsTooLateForItsDecision() {
        pollRecord(VALID);
        appends.getLast()
                .completeExceptionally(new VelocityException(
                        ErrorCode.INVALID_INPUT,
                        "time is before the current window of an aggregate that the decision reads"));
        assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("charges-0@0", "--reject-late");
        assertThat(producer.history()).isEmpty();
        assertThat(committedOffsets).containsEntry(PARTITION, 0L);
    }

    @Test
    void deadLettersALateRecordOnlyIfItHasNotWaitedInKafka() {
        var refusal = new VelocityException(
                ErrorCode.INVALID_INPUT, "time is before the current window of an aggregate that the decision reads");
        for (long ageMillis : new long[] {-600_000, 60_000}) {
            consumer.addRecord(createRecord(
                    VALID.getBytes(UTF_8), System.currentTimeMillis() - ageMillis, TimestampType.CREATE_TIME));
        }
        loop.pollRecords();
        appends.getFirst().completeExceptionally(refusal);
        loop.pollRecords();
        appends.getLast().completeExceptionally(refusal);
        assertThatThrownBy(loop::pollRecords).hasMessageContaining("charges-0@1");
        assertThat(producer.history()).hasSize(1);
    }

    @Test
    void commitsTheStartOfAnIdlePartition() {
        consumer.updateBeginningOffsets(Map.of(PARTITION, 7L));
        loop.pollRecords();
        assertThat(committedOffsets).containsEntry(PARTITION, 7L);
        assertThat(logLines.getLast()).contains("no offset for charges-0", "starts at 7");
    }

    @Test
    void keepsAPartitionPausedWhileItsOffsetIsUnknown() {
        lookupFailures.add(new TimeoutException("no coordinator"));
        reassignPartition();
        assertThat(consumer.paused()).containsExactly(PARTITION);
        assertThat(loop.isAtEnd()).isFalse();
        while (!consumer.paused().isEmpty()) {
            loop.pollRecords();
        }
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void isNotAtTheEndBeforeAnOpenTransaction() {
        commitRecord();
        consumer.updateEndOffsets(Map.of(PARTITION, 1L));
        highWatermark = 2;
        assertThat(loop.isAtEnd()).isFalse();
        commitRecord();
        consumer.updateEndOffsets(Map.of(PARTITION, 2L));
        assertThat(loop.isAtEnd()).isTrue();
    }

    @Test
    void countsTheBytesOfRecordsThatWaitForTheSchema() {
        schema = new CompletableFuture<>();
        byte[] value = new byte[4 << 20];
        consumer.setMaxPollRecords(ConnectorOptions.MAX_POLL_RECORD_COUNT);
        for (int index = 0; index < 200; index++) {
            consumer.addRecord(createRecord(value));
        }
        for (int pollCount = 0; pollCount < 5; pollCount++) {
            loop.pollRecords();
        }
        assertThat(consumer.paused()).containsExactly(PARTITION);
        assertThat(loop.getStatus().pendingCount()).isBetween(16, 16 + ConnectorOptions.MAX_POLL_RECORD_COUNT);
    }

    @Test
    void convertsARecordOnlyUnderASchemaThatWasConfirmedAfterItsPoll() {
        schema = new CompletableFuture<>();
        pollRecord("{\"id\": 1, \"card\": 2, \"fee\": \"high\"}");
        loop.drainAndCommit();
        assertThat(appends).isEmpty();
        assertThat(committedOffsets).doesNotContainEntry(PARTITION, 1L);
        schema.complete(RecordMappingTest.createSchema(
                2, new SchemaDescriptor.Field("fee", SchemaDescriptor.FieldType.INT, false, false)));
        loop.pollRecords();
        Thread.ofVirtual().start(() -> {
            while (!producer.completeNext()) {
                Thread.onSpinWait();
            }
        });
        loop.drainAndCommit();
        assertThat(logLines)
                .anyMatch(line -> line.startsWith("schema version 2"))
                .anyMatch(line -> line.startsWith("rejected offset 0 of charges-0: invalid_input: fee must be"));
    }

    @Test
    void stopsWithoutDeadLetterOrCommitWhenTheStreamRequiresADecision() {
        pollRecord(VALID);
        appends.getFirst()
                .completeExceptionally(new VelocityException(
                        ErrorCode.INVALID_INPUT,
                        "decision must be authorize: it is the required_decision of stream s"));
        assertThatThrownBy(loop::drainAndCommit).hasMessageContaining("--decision");
        assertThat(producer.history()).isEmpty();
        assertThat(committedOffsets).isEqualTo(Map.of(PARTITION, 0L));
    }

    @Test
    void stopsWithoutDeadLetterOrCommitWhenTheStreamRequiresATimeThatNoRecordHas() {
        pollRecord(VALID);
        appends.getFirst()
                .completeExceptionally(new VelocityException(
                        ErrorCode.INVALID_INPUT, "time is required, because stream s has a retention"));
        assertThatThrownBy(loop::pollRecords).hasMessageContaining("--map time=none");
        assertThat(producer.history()).isEmpty();
        assertThat(committedOffsets).isEqualTo(Map.of(PARTITION, 0L));
    }

    @Test
    void resumesAtTheLastOffsetThatARestoredClusterHolds() {
        commitRecord();
        long backupOffset = history.getOffset();
        commitRecord();
        commitRecord();
        consumer.rebalance(List.of());
        history.forkHistory(backupOffset);
        consumer.rebalance(List.of(PARTITION));
        loop.pollRecords();
        assertThat(consumer.position(PARTITION)).isOne();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
        assertThat(logLines.getLast()).contains("restored", "{charges-0=1}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "tip", "tip tax"})
    void appendsNothingWhileARestoredSchemaLacksAFieldThatTheGroupHasStored(String addedFieldNames) {
        loseRecordWithAddedField();
        // The first run commits the earlier offset, which must not make the second accept the schema.
        for (int run = 0; run < 2; run++) {
            restartConnector(false, addedFieldNames);
            assertThatThrownBy(() -> pollRecord(VALID)).hasMessageContaining("schema apply");
        }
        assertThat(appends).hasSize(1);
        assertThat(committedOffsets).containsEntry(PARTITION, 0L);
    }

    @ParameterizedTest
    @CsvSource({"false, fee", "false, fee tip", "true, tip"})
    void continuesOnceThatFieldIsAddedAgainOrGivenUp(boolean trustsOffsets, String addedFieldNames) {
        loseRecordWithAddedField();
        restartConnector(trustsOffsets, addedFieldNames);
        commitRecord();
        restartConnector(false, addedFieldNames);
        commitRecord();
        assertThat(committedOffsets).containsEntry(PARTITION, 2L);
    }

    @Test
    void deadLettersNothingWhileASchemaVersionOfTheGroupIsLost() {
        long backupOffset = history.getOffset();
        restartConnector(false, "");
        commitRecord();
        history.forkHistory(backupOffset);
        VelocityException refusal = new VelocityException(ErrorCode.INVALID_INPUT, "field amount must be at most 9");
        for (int run = 0; run < 2; run++) {
            restartConnector(false, RecordMappingTest.createSchema(1));
            pollRecord(VALID);
            appends.getLast().completeExceptionally(refusal);
            assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("charges-0@0", "schema apply");
        }
        assertThat(producer.history()).isEmpty();

        restartConnector(true, RecordMappingTest.createSchema(1));
        pollRecord(VALID);
        appends.getLast().completeExceptionally(refusal);
        acknowledgesDeadLetters = true;
        loop.pollRecords();
        assertThat(producer.history()).hasSize(1);
    }

    @Test
    void deadLettersNoRecordInFlightWhoseSchemaVersionIsLost() {
        acknowledgesDeadLetters = true;
        restartConnector(false, "fee");
        pollRecord(WITH_FEE.formatted(7));
        schema = CompletableFuture.completedFuture(RecordMappingTest.createSchema(1));
        appends.getLast().completeExceptionally(new VelocityException(ErrorCode.INVALID_INPUT, "unknown field 'fee'"));

        assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("charges-0@0", "schema apply");
        assertThat(producer.history()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "\"waived\""})
    void stopsIfAnAddedFieldDoesNotFitTheMemberOfItsName(String fee) {
        commitRecord();
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "fee");
            assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted(fee))).hasMessageContainingAll("[fee]", "--map");
        }
        assertThat(producer.history()).isEmpty();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void deadLettersAnInvalidValueOfAnAddedFieldAfterAValidOne() {
        acknowledgesDeadLetters = true;
        commitRecord();
        restartConnector(false, "fee");
        pollRecord(WITH_FEE.formatted(7));
        appends.getLast().complete(APPLIED);
        pollRecord(WITH_FEE.formatted("{}"));
        loop.pollRecords();
        assertThat(producer.history()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "INVALID_INPUT|field fee must be at most 100",
                "INVALID_INPUT|field 'fee' has 360 bytes, outside the limit of 1 to 256",
                "TOO_LARGE|the event has 18000 bytes, above the limit of 16384"
            })
    void stopsBeforeLaterRecordsIfTheClusterRefusesTheMemberOfAnAddedField(ErrorCode code, String message) {
        acknowledgesDeadLetters = true;
        commitRecord();
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "fee");
            appends.clear();
            consumer.addRecord(createRecord(WITH_FEE.formatted(750).getBytes(UTF_8)));
            pollRecord(WITH_FEE.formatted(7));
            appends.getFirst().completeExceptionally(new VelocityException(code, message));
            assertThatThrownBy(loop::pollRecords).hasMessageContainingAll("charges-0@1", "[fee]", "--map");
            assertThat(appends)
                    .as("a later record would conflict after --map fee=none")
                    .hasSize(1);
        }
        assertThat(producer.history()).isEmpty();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tip fee", "tip fee bonus"})
    void remembersWhichAddedFieldWasValidAfterARestart(String addedFieldNames) {
        acknowledgesDeadLetters = true;
        commitRecord();
        restartConnector(false, "tip fee");
        commitRecord(WITH_FEE.formatted(7));
        for (int run = 0; run < 2; run++) {
            restartConnector(false, addedFieldNames);
            pollRecord(WITH_FEE.formatted("{}"));
            loop.drainAndCommit();
        }
        assertThat(producer.history()).hasSize(2);
        assertThat(committedOffsets).containsEntry(PARTITION, 4L);
        assertThatThrownBy(() -> pollRecord("{\"id\": 1, \"card\": 2, \"tip\": {}}"))
                .hasMessageContainingAll("[tip", "--map");
    }

    /** The records that are read again can be older than the field. */
    @Test
    void checksAnAddedFieldAgainAfterADataLoss() {
        acknowledgesDeadLetters = true;
        long backupOffset = history.getOffset();
        commitRecord(WITH_FEE.formatted("{}"));
        restartConnector(false, "fee");
        commitRecord(WITH_FEE.formatted(7));
        history.forkHistory(backupOffset);
        for (int run = 0; run < 2; run++) {
            restartConnector(false, "fee");
            assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted("{}")))
                    .hasMessageContainingAll("charges-0@0", "[fee]");
        }
    }

    @Test
    void deadLettersAnEventThatIsTooLargeWithoutItsAddedField() {
        acknowledgesDeadLetters = true;
        commitRecord();
        restartConnector(false, "fee");
        pollRecord("{\"id\": 1, \"card\": \"%s\", \"fee\": 7}".formatted("x".repeat(40_000)));
        appends.getLast().completeExceptionally(new VelocityException(ErrorCode.TOO_LARGE, "the event is too large"));
        loop.drainAndCommit();
        assertThat(producer.history()).hasSize(1);
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted("{}"))).hasMessageContainingAll("charges-0@2", "[fee]");
    }

    @Test
    void keepsCheckingAnAddedFieldAfterARefusalOfAnotherField() {
        acknowledgesDeadLetters = true;
        commitRecord();
        restartConnector(false, "fee");
        pollRecord(WITH_FEE.formatted(7));
        appends.getLast().completeExceptionally(EventFormat.createInputError("field fee_count must be at most 9"));
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted("{}"))).hasMessageContainingAll("charges-0@2", "[fee]");
        assertThat(producer.history()).hasSize(1);
    }

    @Test
    void commitsABatchWithTheFirstValueOfAnAddedFieldOnlyWhenAllOfItIsComplete() {
        acknowledgesDeadLetters = true;
        commitRecord();
        restartConnector(false, "fee");
        consumer.addRecord(createRecord(WITH_FEE.formatted(7).getBytes(UTF_8)));
        pollRecord(WITH_FEE.formatted(750));
        appends.get(1).complete(APPLIED);
        loop.pollRecords();
        loop.drainAndCommit();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
        appends.get(2).completeExceptionally(EventFormat.createInputError("field fee must be at most 100"));
        loop.drainAndCommit();
        assertThat(producer.history()).hasSize(1);
        assertThat(committedOffsets).containsEntry(PARTITION, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void checksAnAddedFieldAfterAResetOrAReplacedTopic(boolean isReset) {
        acknowledgesDeadLetters = true;
        commitRecord();
        if (isReset) {
            commits.put(PARTITION, new OffsetAndMetadata(1));
        } else {
            topicId = "second";
        }
        // The first run commits without having read a record.
        restartConnector(false, "fee");
        restartConnector(false, "fee");
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted("{}"))).hasMessageContainingAll("[fee]", "--map");
        assertThat(producer.history()).isEmpty();
    }

    @Test
    void checksAnAddedFieldInAPartitionThatTheGroupHasNotRead() {
        commitRecord();
        loop.prepareClose();
        consumer.rebalance(List.of());
        commits.put(new TopicPartition(PARTITION.topic(), 1), commits.remove(PARTITION));
        setPartitionCount(2);
        schema = CompletableFuture.completedFuture(
                RecordMappingTest.createSchema(2, new SchemaDescriptor.Field("fee", FieldType.INT, false, false)));
        reassignPartition();
        assertThatThrownBy(() -> pollRecord(WITH_FEE.formatted("{}"))).hasMessageContainingAll("[fee]", "--map");
    }

    /** After an accepted data loss, each partition continues at a random offset of its second timeline. */
    @ParameterizedTest
    @CsvSource({"256, true, 2", "500, false, 2", "500, true, 1"})
    void fitsACommitInTheBrokersDefaultLimit(int partitionCount, boolean isReset, int expectedPointCount) {
        Lineage lineage = FakeHistory.createLineage(
                new Random(1).longs(partitionCount, 1L << 44, (1L << 44) + Timelines.MAX_START_OFFSET));
        assertThat(PackedMarks.unpackMark(PackedMarks.packMark(lineage.getMark())))
                .isEqualTo(lineage.getMark());
        ResumePoints points = new ResumePoints("A".repeat(22));
        points.setColumns(ColumnDigest.fromColumns("s", FORMAT.getColumnNames(), 1));
        for (int offset = 0; offset < 5; offset++) {
            points.addPoint(
                    new OffsetAndMetadata(offset), offset > 0 || isReset ? lineage.getMark() : ResumePoints.START_MARK);
        }
        OffsetAndMetadata commit = points.createCommit();
        assertThat(commit.metadata().length()).isLessThanOrEqualTo(4_096);
        assertThat(commit.metadata().split(":", -1)).hasSize(expectedPointCount + 1);
        ResumePoints parsed = ResumePoints.parse(commit, topicId);
        assertThat(parsed.removeLostPoints(lineage)).isFalse();
        assertThat(parsed.createCommit()).isEqualTo(commit);
        assertThat(parsed.removeLostPoints(history.markHistory())).isTrue();
    }

    /** The brokers delete a group's offsets with their topic. */
    private void replaceTopicAndDeleteOffsets() {
        loop.prepareClose();
        consumer.rebalance(List.of());
        commits.clear();
        topicId = "second";
    }

    private void loseRecordWithAddedField() {
        long backupOffset = history.getOffset();
        restartConnector(false, "fee");
        commitRecord();
        history.forkHistory(backupOffset);
    }

    private void restartConnector(boolean trustsOffsets, String addedFieldNames) {
        restartConnector(
                trustsOffsets,
                RecordMappingTest.createSchema(
                        2,
                        Stream.of(addedFieldNames.split(" "))
                                .filter(name -> !name.isEmpty())
                                .map(name -> new SchemaDescriptor.Field(name, FieldType.INT, false, false))
                                .toArray(SchemaDescriptor.Field[]::new)));
    }

    private void restartConnector(boolean trustsOffsets, SchemaDescriptor newSchema) {
        loop.prepareClose();
        consumer.rebalance(List.of());
        schema = CompletableFuture.completedFuture(newSchema);
        loop = createLoop(trustsOffsets);
        assignPartition();
        loop.pollRecords();
        nextOffset = consumer.position(PARTITION);
    }

    @Test
    void neverCommitsAnAcknowledgementFromBeforeADataLoss() {
        commitRecord();
        pollRecord(VALID);
        appends.getLast().complete(APPLIED);
        history.forkHistory(history.getOffset());
        loop.drainAndCommit();
        assertThat(consumer.position(PARTITION)).isOne();
        assertThat(committedOffsets).containsEntry(PARTITION, 1L);
    }

    @Test
    void stopsAtAnOffsetWithoutAMarkOnlyIfTheClusterHasLostWrites() {
        OffsetAndMetadata unmarked = new OffsetAndMetadata(7);
        assertThat(checkOffset(unmarked, false).offset()).isEqualTo(7);
        OffsetAndMetadata adopted = checkOffset(unmarked, false);
        history.forkHistory(0);
        assertThatThrownBy(() -> checkOffset(unmarked, false)).hasMessageContaining("--trust-offsets");
        assertThatThrownBy(() -> checkOffset(adopted, true)).hasMessageContaining("--reset-offsets");
        assertThat(checkOffset(checkOffset(unmarked, true), false).offset()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 100, 5_000, 19_999})
    void repeatsRecordsInProportionToThoseThatWereLost(long lostCount) {
        ResumePoints points = ResumePoints.createStart(topicId, 0);
        while (history.getOffset() < 20_000) {
            String mark = history.markHistory().getMark();
            points.addPoint(new OffsetAndMetadata(history.getOffset()), mark);
        }
        history.forkHistory(20_000 - lostCount);
        assertThat(checkOffset(points.createCommit(), false).offset())
                .isBetween(Math.max(0, 20_000 - 5 * lostCount), 20_000 - lostCount);
    }

    @Test
    void refusesSettingsThatBreakTheGuarantee() {
        Map<String, String> properties =
                Map.of("bootstrap.servers", "broker:9092", "isolation.level", "read_uncommitted");
        assertThatThrownBy(() -> new ConnectorOptions(
                        properties, List.of("charges"), "group", "dead", null, false, false, false))
                .hasMessageContaining("isolation.level must be read_committed");
        assertThatThrownBy(() -> new RecordMapping(FORMAT, Map.of("id", "offset")))
                .hasMessageContaining("--map id=offset");
    }

    @ParameterizedTest
    @ValueSource(strings = {"latest", "by_duration:PT1H"})
    void refusesAResetPolicyThatSkipsRecords(String policy) {
        assertThatThrownBy(() -> createOptions(Map.of("auto.offset.reset", policy)))
                .hasMessageContaining("would skip records");
    }

    @Test
    void noticesAnAddedPartitionBeforeItsRecordsAreLate() {
        assertThat(createOptions(Map.of("metadata.max.age.ms", "180000")).createConsumerConfig())
                .containsEntry("metadata.max.age.ms", 5_000);
    }

    @Test
    void acceptsEverySpellingOfTheRequiredSettings() {
        assertThat(createOptions(Map.of("acks", "-1", "enable.auto.commit", "False ", "auto.offset.reset", "EARLIEST"))
                        .createConsumerConfig())
                .containsEntry("enable.auto.commit", "false")
                .containsEntry("auto.offset.reset", "none");
    }

    @Test
    void listsThePropertiesThatNoKafkaClientKnows() {
        Map<String, String> properties = Map.of(
                "group_id", "fraud",
                "consumer.group.id", "fraud",
                "the-rest-of-a-password", "",
                "linger.ms", "5",
                "config.providers.env.class", "Provider");
        assertThat(createOptions(properties).listUnknownProperties())
                .containsExactly("(a line without a value)", "consumer.group.id", "group_id");
    }

    @Test
    void listsThePropertiesWhoseQuotesBecomePartOfTheValue() {
        Map<String, String> properties =
                Map.of("group.id", "\"fraud\" ", "client.id", "'a'", "sasl.jaas.config", "Module required name=\"a\";");
        assertThat(createOptions(properties).listQuotedProperties()).containsExactly("client.id", "group.id");
    }

    @Test
    void overridesTheResetPolicyAndThePollSize() {
        assertThat(createOptions(Map.of("auto.offset.reset", "earliest", "max.poll.records", "2000"))
                        .createConsumerConfig())
                .containsEntry("auto.offset.reset", "none")
                .containsEntry("max.poll.records", ConnectorOptions.MAX_POLL_RECORD_COUNT);
    }

    @Test
    void assignsAReplacedTopicWithFewerPartitionsCooperatively() {
        String property = "partition.assignment.strategy";
        Object className = createOptions(Map.of(property, CooperativeStickyAssignor.class.getName()))
                .createConsumerConfig()
                .get(property);
        Map<String, Subscription> subscriptions = new HashMap<>();
        for (List<Integer> owned : List.of(List.of(0, 1, 4), List.of(2, 3, 5))) {
            subscriptions.put(
                    owned.toString(),
                    new Subscription(
                            List.of(PARTITION.topic()),
                            null,
                            owned.stream()
                                    .map(index -> new TopicPartition(PARTITION.topic(), index))
                                    .toList(),
                            1,
                            Optional.empty()));
        }
        setPartitionCount(2);
        Cluster brokers = new Cluster("id", List.of(), consumer.partitionsFor(PARTITION.topic()), Set.of(), Set.of());
        // Partition 1 moves, so the next rebalance assigns it.
        assertThat(ConsumerPartitionAssignor.getAssignorInstances(List.of(className.toString()), Map.of())
                        .getFirst()
                        .assign(brokers, new GroupSubscription(subscriptions))
                        .groupAssignment()
                        .values())
                .flatMap(assignment -> assignment.partitions())
                .containsExactly(PARTITION);
    }

    private static ConnectorOptions createOptions(Map<String, String> settings) {
        Map<String, String> properties = new HashMap<>(settings);
        properties.put("bootstrap.servers", "broker:9092");
        return new ConnectorOptions(properties, List.of("charges"), "group", "dead", null, false, false, false);
    }

    private void setPartitionCount(int partitionCount) {
        consumer.updatePartitions(
                PARTITION.topic(),
                IntStream.range(0, partitionCount)
                        .mapToObj(index -> new PartitionInfo(PARTITION.topic(), index, null, new Node[0], new Node[0]))
                        .toList());
    }

    private void reassignPartition() {
        consumer.rebalance(List.of());
        consumer.rebalance(List.of(PARTITION));
        loop.pollRecords();
    }

    private ConsumerRecord<byte[], byte[]> createRecord(byte[] value) {
        return createRecord(value, ConsumerRecord.NO_TIMESTAMP, TimestampType.NO_TIMESTAMP_TYPE);
    }

    private ConsumerRecord<byte[], byte[]> createRecord(byte[] value, long timestamp, TimestampType timestampType) {
        return new ConsumerRecord<>(
                PARTITION.topic(),
                0,
                nextOffset++,
                timestamp,
                timestampType,
                0,
                value.length,
                null,
                value,
                new RecordHeaders(),
                Optional.of(LEADER_EPOCH));
    }

    private OffsetAndMetadata checkOffset(OffsetAndMetadata committed, boolean trustsOffsets) {
        GroupProgress progress = new GroupProgress(trustsOffsets);
        progress.addPartition(PARTITION, committed, topicId, 1);
        progress.applyHistory(history.markHistory(), Map.of());
        return progress.createCommit().get(PARTITION);
    }

    private void commitRecord() {
        commitRecord(VALID);
    }

    private void commitRecord(String value) {
        pollRecord(value);
        appends.getLast().complete(APPLIED);
        loop.drainAndCommit();
    }

    private void pollRecord(String value) {
        consumer.addRecord(createRecord(value.getBytes(UTF_8)));
        loop.pollRecords();
    }
}
