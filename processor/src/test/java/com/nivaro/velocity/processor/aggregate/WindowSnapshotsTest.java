package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Answers;
import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.TestReplica;
import com.nivaro.velocity.processor.schema.Schema;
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
}
