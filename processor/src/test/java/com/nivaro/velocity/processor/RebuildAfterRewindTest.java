package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues.Incomplete;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The clocks are a day ahead, and date events, for longer than the short windows. */
class RebuildAfterRewindTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long MINUTE = 60_000;
    private static final long DAY = 24 * 60 * MINUTE;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    largest_5m: {function: max, field: amount, window: 5m}
                    count_2d: {function: count, window: 2d}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private int eventCount;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void countsNewEventsAfterTheRepair() {
        appendEvent("other", NOW + DAY);
        appendEvent("other", NOW + DAY + 6 * MINUTE);
        rewindTo(NOW + 6 * MINUTE);
        assertThat(appendEvent("c", NOW + 6 * MINUTE)).startsWith(new Incomplete(0L));

        Schema rebuilt = advanceRevision();
        assertThat(rebuilt.getVersion()).isEqualTo(2);
        replica.applySchema(rebuilt, NOW + 6 * MINUTE);
        replica.completeBackfill(NOW + 6 * MINUTE);
        replica.takeCheckpoint();
        replica.restartReplica(2);

        assertThat(appendEvent("c", NOW + 7 * MINUTE)).containsExactly(2L, 7L, 2L);
        assertThat(advanceRevision().getRevision()).isEqualTo(rebuilt.getRevision());
    }

    @Test
    void rebuildsNothingThatStillCountsNewEvents() {
        appendEvent("c", NOW);
        appendEvent("c", NOW + DAY);
        rewindTo(NOW + MINUTE);

        assertThat(advanceRevision().getRevision()).isEqualTo(SCHEMA.getRevision());
    }

    private Schema advanceRevision() {
        PartitionState state = replica.getState();
        return state.getSchema().advanceRevision(List.of(new ReplicaReport(0, 0, 0, state.getSchemaReadiness(), 0)), 1);
    }

    private List<Object> appendEvent(String card, long logTime) {
        byte[] body = requests.encodeAppend("e" + ++eventCount, card, null, Map.of("amount", 7));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, logTime))
                .aggregates();
    }

    private void rewindTo(long time) {
        ByteWriter entry = TestReplica.beginEntry(replica.getState().getLogTime());
        replica.getState().writeTimeStepCommand(time, entry);
        replica.applyEntry(entry, null);
    }
}
