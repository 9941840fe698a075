package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The outcome of a guarded append expires with its event, and readers of the feed skip it. */
class FeedExpiryTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long RETENTION_MILLIS = 10_000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                retention: 10s
                fields: {card: string}
                primary_key: card
                decisions:
                  authorize: {target: append}
                  touch: {target: key}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private int requestCount;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    /** No span covers the backdated events, so a client may time out and start again from its cursor. */
    @Test
    void resumesTheSearchThroughExpiredOutcomesAfterAClientTimeout() {
        long firstOffset = addGuardedAppends(1, NOW);
        addGuardedAppends(9000, NOW - 1);
        long lastOffset = addGuardedAppends(1, NOW);
        advanceLogTime(NOW + RETENTION_MILLIS - 1);
        for (int skipCount = 1; skipCount < 8900; skipCount += 256) {
            replica.executeRead(
                    FrameType.READ_OUTCOME_FEED,
                    new ByteWriter()
                            .writeBytes(requests.encodeFeedRead(skipCount, 256))
                            .writeByte(RequestFlags.FEED_REPORTS_EXPIRY)
                            .toByteArray(),
                    NOW + RETENTION_MILLIS - 1);
        }

        assertThat(readOffsets(0, NOW + RETENTION_MILLIS - 1)).containsExactly(firstOffset, lastOffset);
        assertThat(requestCount).isLessThanOrEqualTo(3);
    }

    @Test
    void dividesTheBytesOfAPageAmongThePartitions() {
        byte[] key = Requests.encodeText("c");
        try (TestReplica oneOfMany =
                new TestReplica(SCHEMA, ClusterLayout.findPartition(key, 0, key.length, 4096), 4096, 1)) {
            for (int index = 0; index < 256; index++) {
                oneOfMany.executeWrite(
                        FrameType.APPEND,
                        requests.encodeGuardedAppend("e" + index, "c", NOW, Map.of(), "authorize", Map.of()),
                        NOW);
            }

            ByteReader page = oneOfMany.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 256), NOW);

            assertThat(page.getRemaining()).isBetween(1024, 2200);
        }
    }

    @Test
    void listsExactlyTheRetainedOutcomesFromEveryCursorInFewRequests() {
        List<Long> expectedOffsets = new ArrayList<>();
        expectedOffsets.add(addPermanentOutcome());
        addGuardedAppends(40_000, NOW - 1);
        expectedOffsets.add(addPermanentOutcome());
        addGuardedAppends(5, NOW - 1);
        replica.takeCheckpoint();
        replica.restartReplica(2);
        addGuardedAppends(10_000, NOW - 1);
        expectedOffsets.add(addGuardedAppends(1, NOW));
        addGuardedAppends(4000, NOW - 1);

        assertThat(readOffsets(0, NOW)).hasSize(54_008);
        advanceLogTime(NOW + RETENTION_MILLIS - 1);
        for (long skipCount : new long[] {0, 1, 4095, 4096, 20_000, 40_001, 40_002, 50_008}) {
            requestCount = 0;
            // An outcome's offset is its number plus 1, since the log has no other command.
            assertThat(readOffsets(skipCount, NOW + RETENTION_MILLIS - 1))
                    .isEqualTo(expectedOffsets.stream()
                            .filter(offset -> offset > skipCount)
                            .toList());
            assertThat(requestCount).as("211 requests without spans").isLessThan(90);
        }
    }

    @Test
    void skipsNoOutcomeWhileOnlyTheClockOfTheReadHasJumped() {
        long offset = addGuardedAppends(1, NOW);
        long jumpedTime = NOW + 7_200_000;
        assertThat(readOffsets(0, jumpedTime)).containsExactly(offset);

        ByteWriter entry = TestReplica.beginEntry(NOW);
        replica.getState().writeTimeStepCommand(jumpedTime, entry);
        replica.applyEntry(entry, null);
        assertThat(readOffsets(0, jumpedTime)).containsExactly(offset);
    }

    @Test
    void omitsAnOutcomeFromItsExpiryTime() {
        addPermanentOutcome();
        addGuardedAppends(1, NOW);
        addPermanentOutcome();
        long expiryTime = NOW + RETENTION_MILLIS;
        advanceLogTime(expiryTime - 1);
        assertThat(countOutcomes(0, expiryTime - 1)).isEqualTo(3);
        advanceLogTime(expiryTime);
        assertThat(countOutcomes(0, expiryTime)).isEqualTo(2);
        assertThat(countOutcomes(1, expiryTime)).isEqualTo(1);
        assertThat(countOutcomes(2, expiryTime)).isEqualTo(1);
        assertThat(countOutcomes(3, expiryTime)).isZero();
    }

    @Test
    void refusesAClientThatHidesExpiredOutcomesOnlyAtTheFirstOfThem() {
        addPermanentOutcome();
        addGuardedAppends(1, NOW);
        addPermanentOutcome();
        long expiryTime = NOW + RETENTION_MILLIS;
        advanceLogTime(expiryTime);

        assertThat(countOutcomes(0, 1, expiryTime)).isEqualTo(1);
        assertThatThrownBy(() -> countOutcomes(1, 1, expiryTime))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN)
                .hasMessageContaining("velocity outcomes charges --after CURSOR --skip-expired --limit 0");
        assertThat(countOutcomes(2, 1, expiryTime)).isEqualTo(1);
        assertThat(countOutcomes(3, 1, expiryTime)).isZero();
    }

    @Test
    void omitsAGuardedOutcomeOfTheFirstReleaseOnceNoEventOfItsLogTimeCanBeRetained() {
        addGuardedAppends(1, NOW + Limits.MAX_FUTURE_MILLIS);
        addPermanentOutcome();
        ByteWriter activation = TestReplica.beginEntry(NOW);
        EvaluationRules.writeActivation(activation);
        replica.applyEntry(activation, null);

        advanceLogTime(NOW + Limits.MAX_FUTURE_MILLIS + RETENTION_MILLIS - 1);
        assertThat(countReleasedOutcomes()).isEqualTo(2);
        advanceLogTime(NOW + Limits.MAX_FUTURE_MILLIS + RETENTION_MILLIS);
        assertThat(countReleasedOutcomes()).isEqualTo(1);
    }

    @Test
    void listsAGuardedOutcomeOfTheFirstReleaseAtTheFirstFeatureLevel() {
        addGuardedAppends(1, NOW);
        advanceLogTime(NOW + 100 * RETENTION_MILLIS);

        assertThat(countReleasedOutcomes()).isEqualTo(1);
    }

    /** Reads the feed from records as release 0.1.0 stored them, without their events. */
    private int countReleasedOutcomes() {
        ByteWriter request =
                new ByteWriter().writeBytes(requests.encodeFeedRead(0, 10)).writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
        PartitionState state = replica.getState();
        PreparedRead read = state.prepareRead(FrameType.READ_OUTCOME_FEED, new ByteReader(request.toByteArray()));
        byte[][] records = Arrays.stream(read.getRecordKeys())
                .map(key -> FeedRecord.findOutcome("charges", state.findRecentRecord(key), Long.MIN_VALUE))
                .toArray(byte[][]::new);
        ByteWriter answer = new ByteWriter();
        read.writeAnswer(records, state.getLogTime(), answer);
        return new ByteReader(answer.toByteArray()).readCount();
    }

    private void advanceLogTime(long time) {
        replica.applyEntry(TestReplica.beginEntry(time), null);
    }

    private int countOutcomes(long skipCount, long asOf) {
        return countOutcomes(skipCount, RequestFlags.FEED_REPORTS_EXPIRY, asOf);
    }

    private int countOutcomes(long skipCount, int flag, long asOf) {
        ByteWriter request = new ByteWriter()
                .writeBytes(requests.encodeFeedRead(skipCount, 10))
                .writeByte(flag);
        return replica.executeRead(FrameType.READ_OUTCOME_FEED, request.toByteArray(), asOf)
                .readCount();
    }

    private List<Long> readOffsets(long firstSkipCount, long asOf) {
        List<Long> offsets = new ArrayList<>();
        for (long skipCount = firstSkipCount; ; requestCount++) {
            ByteWriter request = new ByteWriter().writeBytes(requests.encodeFeedRead(skipCount, 256));
            ByteReader answer = replica.executeRead(
                    FrameType.READ_OUTCOME_FEED,
                    request.writeByte(RequestFlags.FEED_REPORTS_EXPIRY).toByteArray(),
                    asOf);
            List<Answers.Outcome> page = answer.readList(reader -> Answers.readOutcome(reader, requests.getStream()));
            Timeline.readList(answer, new UUID(1, 1));
            for (int index = 0; index < page.size(); index++) {
                offsets.add(page.get(index).position().offset());
                long expiredCount = answer.hasRemaining() ? answer.readVarLong() : 0;
                assertThat(offsets.getLast()).isEqualTo(skipCount + expiredCount + index + 1);
            }
            long consumedCount = page.size() + (answer.hasRemaining() ? answer.readVarLong() : 0);
            if (consumedCount == 0) {
                return offsets;
            }
            skipCount += consumedCount;
        }
    }

    private long addPermanentOutcome() {
        String idempotencyKey = "k" + replica.getState().getOffset();
        replica.executeWrite(
                FrameType.DECIDE, requests.encodeDecision("touch", idempotencyKey, "c", null, Map.of()), NOW);
        return replica.getState().getOffset();
    }

    private long addGuardedAppends(int count, long time) {
        for (int index = 0; index < count; index++) {
            String id = "e" + replica.getState().getOffset();
            replica.executeWrite(
                    FrameType.APPEND,
                    requests.encodeGuardedAppend(id, "c", time, Map.of(), "authorize", Map.of()),
                    NOW);
        }
        return replica.getState().getOffset();
    }
}
