package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.Answers;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.TestReplica;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowSnapshotsTest {
    private static final int KEY_COUNT = 3000;
    private static final int EVENTS_PER_CHECKPOINT = 500;
    private static final Requests REQUESTS = new Requests(Schema.parse("""
            streams:
              transactions:
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    total: {function: sum, field: amount, window: lifetime}
            """, "lifetime.yaml"), 0);

    @Test
    void boundsCheckpointsByTheChangeAndRestartsByTheLiveState() {
        try (TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1)) {
            List<Long> retainedBytes = new ArrayList<>();
            long time = 1_000_000;
            for (int index = 0; index < 16 * KEY_COUNT; index++) {
                byte[] body = REQUESTS.encodeAppend("e" + index, "c" + index % KEY_COUNT, null, Map.of("amount", 2));
                time += 1000;
                replica.executeWrite(FrameType.APPEND, body, time);
                replica.getState().sweep();
                if (index % EVENTS_PER_CHECKPOINT == 0) {
                    replica.advanceCheckpoint();
                    replica.advanceCheckpoint();
                    retainedBytes.add(replica.getWindowChunkBytes());
                }
            }
            // An input and a snapshot of one key each take at most 14 bytes.
            assertThat(retainedBytes).allMatch(bytes -> bytes <= 14 * (6 * KEY_COUNT + 4 * EVENTS_PER_CHECKPOINT));
            for (int index = 1; index < retainedBytes.size(); index++) {
                assertThat(retainedBytes.get(index) - retainedBytes.get(index - 1))
                        .isLessThanOrEqualTo(14 * EVENTS_PER_CHECKPOINT * 3 / 2 + 100);
            }
            replica.restartReplica(2);
            for (int key = 0; key < KEY_COUNT; key++) {
                byte[] query = REQUESTS.encodeAggregatesRead(0, "c" + key, false);
                assertThat(Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query, time)))
                        .containsExactly(key < KEY_COUNT - 300 ? 0L : 1L, 32L);
            }
        }
    }

    @Test
    void boundsTheRetainedInputsOfAReplicaThatRestartsAfterEveryCheckpoint() {
        try (TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1)) {
            int keyCount = 20;
            long time = 1_000_000;
            long peakBytes = 0;
            for (int index = 1; index <= 20_000; index++) {
                byte[] body = REQUESTS.encodeAppend("e" + index, "c" + index % keyCount, null, Map.of("amount", 2));
                time += 100_000;
                replica.executeWrite(FrameType.APPEND, body, time);
                replica.getState().sweep();
                if (index % EVENTS_PER_CHECKPOINT == 0) {
                    replica.advanceCheckpoint();
                    replica.advanceCheckpoint();
                    replica.restartReplica(index);
                    peakBytes = Math.max(peakBytes, replica.getWindowChunkBytes());
                }
            }

            // All inputs together take more than 200,000 bytes.
            assertThat(peakBytes).isLessThan(150_000);
            for (int key = 0; key < keyCount; key++) {
                byte[] query = REQUESTS.encodeAggregatesRead(0, "c" + key, false);
                assertThat(Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query, time)))
                        .endsWith(2_000L);
            }
        }
    }

    @Test
    void retainsLittleMoreThanTwoCopiesOfTheRecordsAtALowRate() {
        try (TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1)) {
            long time = 1_000_000;
            replica.activateThirdLevel(time);
            for (int index = 0; index < 4 * KEY_COUNT; index++) {
                time += 60_000;
                appendEvent(replica, index, time);
                if (index % 50 == 0) {
                    replica.advanceCheckpoint();
                }
            }
            // A record takes 16 bytes and an input 14. At half the rate of the inputs, a pass would retain 44 to 88 per
            // key.
            assertThat(replica.getWindowChunkBytes()).isLessThan(40L * KEY_COUNT);
            replica.restartReplica(2);
            for (int key = 0; key < KEY_COUNT; key++) {
                byte[] query = REQUESTS.encodeAggregatesRead(0, "c" + key, false);
                assertThat(Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query, time)))
                        .endsWith(8L);
            }
        }
    }

    @Test
    void refusesACheckpointWhoseFilesLackItsSnapshot() {
        try (TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1)) {
            replica.activateThirdLevel(1_000_000);
            appendEvent(replica, 0, 1_000_000);
            replica.getState().requestWindowSnapshot();
            replica.getState().sweep();
            assertThat(replica.getState().isWindowSnapshotRunning()).isFalse();
            CheckpointCut cut = replica.getState().beginCheckpoint();
            try (var restored = new PartitionState(REQUESTS.schema(), 0, 1, 2, cut.encodeMetadata())) {
                restored.replayWindowChunk(cut.windowChunks().getFirst());
                assertThatThrownBy(() -> restored.prepareReads(1_000_000))
                        .isInstanceOf(MalformedDataException.class)
                        .hasMessageContaining("lack the snapshots");
            }
        }
    }

    @Test
    void keepsTheSnapshotsOfThePrimaryKeyApartFromTheExactWindowsOfASecondaryKey() {
        var requests = new Requests(Schema.parse("""
                streams:
                  transactions:
                    fields: {card: string, merchant: string}
                    primary_key: card
                    aggregates:
                      card: {total: {function: count, window: lifetime}}
                      merchant: {count_1h: {function: count, window: 1h}}
                """, "two-keys.yaml"), 0);
        try (TestReplica replica = new TestReplica(requests.schema(), 0, 1, 1)) {
            long time = 1_000_000;
            replica.activateThirdLevel(time);
            replica.getState().beginCheckpoint();
            replica.getState().completeCheckpoint();
            replica.executeWrite(
                    FrameType.APPEND, requests.encodeAppend("e", "c", null, Map.of("merchant", "m")), time);
            PartitionState state = replica.getState();
            ByteWriter batch = new ByteWriter();
            state.writeDeltaBatch(0, 0, Integer.MAX_VALUE, batch);
            ByteWriter entry = new ByteWriter().writeLong(time);
            state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
            state.applyEntry(state.getEpoch(), entry.toByteArray(), 0, null);
            state.requestWindowSnapshot();
            state.sweep();

            List<WindowPart> parts = state.beginCheckpoint().windowParts();

            assertThat(parts.getFirst().chunks()).anyMatch(chunk -> chunk[0] == WindowInputLog.RECORDS_CHUNK);
            assertThat(parts.getFirst().expiryTime()).isEqualTo(time + 1);
            assertThat(parts.getLast().chunks()).hasSize(1);
            assertThat(parts.getLast().expiryTime()).isGreaterThanOrEqualTo(time + 3_600_000);
        }
    }

    @Test
    void deletesExpiredValuesForRetriesBesideAnIdleStream() {
        Schema schema = Schema.parse("""
                streams:
                  calls: {fields: {card: string}, primary_key: card, aggregates: {card: {count_1m: {function: count, window: 1m}}}}
                  idle: {fields: {card: string}, primary_key: card, aggregates: {card: {total: {function: count, window: lifetime}}}}
                """, "idle.yaml");
        try (TestReplica replica = new TestReplica(schema, 0, 1, 1)) {
            long time = 1_000_000;
            replica.activateThirdLevel(time);
            PartitionWindows windows =
                    replica.getState().getSecondaryKeyValues().windows();
            for (int minute = 1; minute <= 110; minute++) {
                time += 60_000;
                replica.applyEntry(TestReplica.beginEntry(time), null);
                RecentValues values = windows.getRecentValues();
                for (int call = 0; minute <= 100 && call < 100; call++) {
                    values.beginEvent(100L * minute + call, time);
                    values.addLoadedValues(windows.getWindows(0, 0), false);
                    values.endEvent();
                }
                replica.advanceCheckpoint();
                replica.advanceCheckpoint();
                replica.getState().sweep();
                // The values of a minute take 800 bytes.
                assertThat(replica.getWindowChunkBytes()).isLessThan(10_000);
            }

            assertThat(replica.getWindowChunkBytes())
                    .as("10 minutes after the last call")
                    .isLessThan(100);
        }
    }

    private static void appendEvent(TestReplica replica, int index, long time) {
        byte[] body = REQUESTS.encodeAppend("e" + index, "c" + index % KEY_COUNT, null, Map.of("amount", 2));
        replica.executeWrite(FrameType.APPEND, body, time);
        replica.getState().sweep();
    }
}
