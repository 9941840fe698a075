package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.request.RestoreAcceptance;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounded table of epochs, as tokens and cursors see it. */
class RecentEpochsTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                decisions: {touch: {target: key}}
            """, "s.yaml");

    private static final LineageAncestry ANCESTRY = new LineageAncestry(SCHEMA, 0, 1);

    private final Requests requests = new Requests(SCHEMA, 0);
    private PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null);
    private long epoch = 1;
    private int decisionCount;

    @BeforeEach
    void startRecording() {
        applyEntry(EvaluationRules::writeActivation);
        applyEntry(PartitionLineage::writeRecordingCommand);
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void refusesNoKeptOffsetAndStaysBoundedThroughManyElectionsAndRestarts() {
        List<Long> keptOffsets = new ArrayList<>();
        for (; epoch <= 200; epoch++) {
            if (epoch % 3 == 0) {
                skipOffsets();
            }
            keptOffsets.add(addOutcome());
        }
        restoreCheckpoint();

        assertThat(keptOffsets).noneMatch(state::hasLostOffset).noneMatch(state.getLostOffsets()::contains);
        assertThat(state.hasLostOffset(keptOffsets.get(190) + 1)).isTrue();
        assertThat(state.getLostOffsets().ranges()).hasSizeLessThanOrEqualTo(32);
    }

    @Test
    void remembersTheGapOfARestartThroughManyElections() {
        long keptOffset = addOutcome();
        epoch++;
        skipOffsets();
        for (; epoch <= 200; epoch++) {
            addOutcome();
        }

        assertThat(state.hasLostOffset(keptOffset + 5_000_000)).isTrue();
    }

    @Test
    void resumesACursorExactlyAfterItsEpochsHaveLeftTheTable() {
        addOutcome();
        epoch++;
        addOutcome();
        OutcomeCursor cursor = consumeOutcomes(2);
        for (; epoch <= 200; epoch++) {
            addOutcome();
        }

        assertThat(cursor.getConsumedCount(0, readHistory())).isEqualTo(2);
        assertThat(consumeOutcomes(decisionCount).marksByPartition().get(0)).hasSize(FeedHistory.MAX_MARK_COUNT);
    }

    @Test
    void resumesAtTheStartOfTheForkedEpochIfEveryMarkIsLost() {
        addOutcome();
        epoch++;
        addOutcome();
        byte[] snapshot = state.beginCheckpoint().metadataEncoder().get();
        for (epoch++; epoch <= 12; epoch++) {
            addOutcome();
        }
        OutcomeCursor cursor = consumeOutcomes(decisionCount);

        restoreCheckpoint(snapshot);
        epoch = 3;
        skipOffsets();
        IntStream.range(0, 20).forEach(_ -> addOutcome());

        assertThat(cursor.getConsumedCount(0, readHistory())).isEqualTo(1);
    }

    @Test
    void stopsSkippingBeforeTheOffsetsOfTheTimelineRunOut() {
        for (; epoch <= 10_000; epoch++) {
            skipOffsets();
        }

        assertThat(Timelines.getSequenceBase(addOutcome())).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 1L << 33})
    void keepsRoomForRestartsAfterAnyNumberOfInventedOffsets(long lead) {
        for (int count = 0; count < 7000; count++) {
            reportPosition(state.getOffset() + lead);
        }
        assertThat(state.findRestoreProblem()).contains("rollback of two disks");

        for (int count = 0; count < 500; count++) {
            long offset = state.getOffset();
            epoch++;
            skipOffsets();
            assertThat(Timelines.isRestartGap(offset, state.getOffset())).isTrue();
        }
    }

    @Test
    void refusesDecisionsFromAReportedLossUntilItsAcceptance() {
        long keptOffset = addOutcome();
        long unreachedOffset = keptOffset + 5;

        reportPosition(keptOffset);
        assertThat(state.findRestoreProblem()).isNull();
        reportPosition(unreachedOffset);
        restoreCheckpoint();
        assertThatThrownBy(this::addOutcome).hasFieldOrPropertyWithValue("code", ErrorCode.RESTORE_NOT_ACCEPTED);
        assertThat(state.hasLostOffset(unreachedOffset)).isTrue();

        applyEntry(entry -> new RestoreAcceptance(0).writeCommand(new byte[0][], NOW, entry));
        restoreCheckpoint();
        reportPosition(unreachedOffset);
        assertThat(state.findRestoreProblem()).isNull();
    }

    @Test
    void setsNoGuardForAPositionThatAcceptedDataLossHasGivenUp() {
        long keptOffset = addOutcome();
        epoch += Timelines.EPOCHS_PER_TIMELINE;
        applyEntry(entry ->
                PartitionLineage.writeForkCommand(CommandType.START_TIMELINE, new UUID(2, 2), keptOffset, entry));

        reportPosition(keptOffset + 1);

        assertThat(state.hasLostOffset(keptOffset + 1)).isTrue();
        assertThat(state.findRestoreProblem()).isNull();
    }

    @Test
    void continuesACheckpointThroughElectionsAndRecordedRestarts() {
        addOutcome();
        byte[] older = takeCheckpoint();
        for (epoch++; epoch <= 150; epoch++) {
            if (epoch % 10 == 0) {
                skipOffsets();
            }
            addOutcome();
        }
        byte[] newer = takeCheckpoint();
        skipOffsets();

        assertThat(ANCESTRY.isContinuation(older, newer)).isTrue();
        assertThat(ANCESTRY.isContinuation(newer, older)).isFalse();
        // The table is full, so it may have lost an earlier restart.
        assertThat(ANCESTRY.isContinuation(older, takeCheckpoint())).isFalse();
        assertThat(ANCESTRY.isContinuation(newer, takeCheckpoint())).isTrue();
    }

    @Test
    void continuesNoCheckpointThatARollbackOrAcceptedDataLossHasLost() {
        long keptOffset = addOutcome();
        byte[] snapshot = takeCheckpoint();
        addOutcome();
        byte[] lost = takeCheckpoint();

        restoreCheckpoint(snapshot);
        epoch++;
        skipOffsets();
        assertThat(ANCESTRY.isContinuation(lost, takeCheckpoint())).isFalse();
        assertThat(ANCESTRY.isContinuation(snapshot, takeCheckpoint())).isTrue();

        restoreCheckpoint(snapshot);
        epoch += Timelines.EPOCHS_PER_TIMELINE;
        applyEntry(entry ->
                PartitionLineage.writeForkCommand(CommandType.START_TIMELINE, new UUID(2, 2), keptOffset, entry));
        assertThat(ANCESTRY.isContinuation(lost, takeCheckpoint())).isFalse();
    }

    @Test
    void continuesNoCheckpointFromBeforeTheRecording() {
        try (var unrecorded = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            byte[] older = unrecorded.beginCheckpoint().encodeMetadata();

            assertThat(ANCESTRY.canBeContinued(older)).isFalse();
            assertThat(ANCESTRY.isContinuation(older, takeCheckpoint())).isFalse();
        }
    }

    private byte[] takeCheckpoint() {
        byte[] metadata = state.beginCheckpoint().encodeMetadata();
        state.completeCheckpoint();
        return metadata;
    }

    private void reportPosition(long offset) {
        PreparedWrite report = state.prepareWrite(
                FrameType.REPORT_LOST_POSITION,
                new ByteReader(new ByteWriter().writeVarLong(offset).toByteArray()));
        applyEntry(entry -> report.writeCommand(new byte[0][], NOW, entry));
    }

    private void skipOffsets() {
        applyEntry(entry -> PartitionLineage.writeSkipCommand(Timelines.MIN_RESTART_GAP, entry));
    }

    private long addOutcome() {
        byte[] body = requests.encodeDecision("touch", "k" + decisionCount++, "c", null, Map.of());
        PreparedWrite write = state.prepareWrite(FrameType.DECIDE, new ByteReader(body));
        applyEntry(entry -> write.writeCommand(new byte[write.getRecordKeys().length][], NOW, entry));
        return state.getOffset();
    }

    private void applyEntry(Consumer<ByteWriter> commandWriter) {
        ByteWriter entry = new ByteWriter().writeLong(NOW);
        commandWriter.accept(entry);
        state.applyEntry(epoch, entry.toByteArray(), 0, null);
    }

    private void restoreCheckpoint() {
        restoreCheckpoint(state.beginCheckpoint().metadataEncoder().get());
    }

    private void restoreCheckpoint(byte[] metadata) {
        state.close();
        state = new PartitionState(SCHEMA, 0, 1, 1, metadata);
    }

    private OutcomeCursor consumeOutcomes(long count) {
        OutcomeCursor cursor =
                OutcomeCursor.parse(null, "charges", CLUSTER_ID).advance(Map.of(0, count), Map.of(0, readHistory()));
        return OutcomeCursor.parse(cursor.toString(), "charges", CLUSTER_ID);
    }

    /** Reads the empty page after the last outcome. */
    private FeedHistory readHistory() {
        ByteWriter request = new ByteWriter()
                .writeBytes(requests.encodeFeedRead(Integer.MAX_VALUE, 1))
                .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
        PreparedRead read = state.prepareRead(FrameType.READ_OUTCOME_FEED, new ByteReader(request.toByteArray()));
        ByteWriter answer = new ByteWriter();
        read.writeAnswer(new byte[read.getRecordKeys().length][], NOW, answer);
        ByteReader page = new ByteReader(answer.toByteArray());
        assertThat(page.readCount()).isZero();
        return FeedHistory.read(page, CLUSTER_ID, new long[1]);
    }
}
