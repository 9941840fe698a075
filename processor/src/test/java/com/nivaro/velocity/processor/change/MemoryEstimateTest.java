package com.nivaro.velocity.processor.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.TestReplica;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class MemoryEstimateTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;
    private static final String TEMPLATE =
            "streams: {charges: {fields: {card: string}, primary_key: card, aggregates: {card: {recent: {function: count, window: 5m}%s}}}}";
    private static final Schema FIRST = Schema.parse(TEMPLATE.formatted(""), "first.yaml");

    @Test
    void oneOldEventDoesNotLowerTheEstimate() {
        assertThat(estimateBytes(3650)).isCloseTo(estimateBytes(21), Percentage.withPercentage(2));
    }

    /** The other events are of the last 20 days. */
    private static long estimateBytes(int firstAgeDays) {
        try (TestReplica replica = new TestReplica(FIRST, 0, 1, 1)) {
            replica.getState().enableStoredTimeSamples();
            for (int index = 0; index < 1000; index++) {
                long time = TIME - (index == 0 ? firstAgeDays : 1 + index % 20) * DAY;
                replica.executeWrite(
                        FrameType.APPEND, new Requests(FIRST, 0).encodeAppend("e", "c" + index, time, Map.of()), TIME);
                if (index == 700) {
                    replica.advanceCheckpoint();
                    replica.advanceCheckpoint();
                }
            }
            replica.restartReplica(2);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], TIME));
            String text = TEMPLATE.formatted(", month: {function: count, window: 30d, resolution: 1d}");
            return new SchemaChanges(
                            FIRST, FIRST.parseSuccessor(new SchemaSource(text, true), "next.yaml"), List.of(progress))
                    .getMemoryBytes();
        }
    }
}
