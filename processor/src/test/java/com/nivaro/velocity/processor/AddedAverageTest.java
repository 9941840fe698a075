package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An {@code avg} shares its sum or its count with an older aggregate that computes the same. */
class AddedAverageTest {
    private static final long TIME = 1_000_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, amount: int}
                primary_key: card
                aggregates: {card: {spend: {function: sum, field: amount, window: 5m} %s}}
            """;
    private static final String AVERAGES = """
            , mean_5m: {function: avg, field: amount, window: 5m}, mean_1m: {function: avg, field: amount, window: 1m}\
            """;
    private static final Schema FIRST = Schema.parse(TEMPLATE.formatted(""), "s.yaml");

    @Test
    void hasNoValueWhileItsSumAndItsCountCoverDifferentEvents() {
        try (TestReplica replica = new TestReplica(FIRST, 0, 1, 1)) {
            appendEvent(replica, "e1", TIME);
            replica.applySchema(FIRST.parseSuccessor(new SchemaSource(TEMPLATE.formatted(AVERAGES), false), "s"), TIME);

            assertThat(appendEvent(replica, "e2", TIME + 1))
                    .containsExactly(8L, new AggregateValues.Incomplete(null), new AggregateValues.Incomplete(4.0));
            assertThat(appendEvent(replica, "e3", TIME + 300_000)).containsExactly(8L, 4.0, 4.0);
        }
    }

    private static List<Object> appendEvent(TestReplica replica, String id, long time) {
        byte[] body = new Requests(FIRST, 0).encodeAppend(id, "c", time, Map.of("amount", 4));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, time))
                .aggregates();
    }
}
