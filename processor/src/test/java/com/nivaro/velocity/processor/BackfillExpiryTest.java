package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lifetime aggregate is added to a stream with a retention of one minute. */
class BackfillExpiryTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: 1m
                fields: {card: string, amount: int}
                primary_key: card
                aggregates: {card: {count: {function: count, window: 1s}%s}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "test");

    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @BeforeEach
    void activateRules() {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void completesWithTheEventsThatExpireDuringTheBackfill() {
        appendEvent("first", 900, NOW);
        addAggregate("sum", NOW + 59_000);
        replica.applyEntry(TestReplica.beginEntry(NOW + 70_000), null);
        replica.takeCheckpoint();
        replica.restartReplica(2);
        replica.completeBackfill(NOW + 70_000);

        assertThat(appendEvent("second", 1, NOW + 70_000)).isEqualTo(901L);
    }

    @Test
    void completesIfTheIdOfAnExpiredEventIsReusedDuringTheBackfill() {
        appendEvent("first", 900, NOW);
        addAggregate("sum", NOW + 59_000);
        appendEvent("first", 10, NOW + 70_000);
        replica.completeBackfill(NOW + 70_000);

        assertThat(appendEvent("second", 1, NOW + 70_000)).isEqualTo(911L);
    }

    @Test
    void completesWithTwoStoredEventsOfOneId() {
        appendEvent("first", 900, NOW);
        appendEvent("first", 10, NOW + 70_000);
        addAggregate("sum", NOW + 70_000);
        replica.completeBackfill(NOW + 70_000);

        assertThat(appendEvent("second", 1, NOW + 70_000)).isEqualTo(911L);
    }

    @Test
    void staysIncompleteIfAnEventWasDeletedBeforeTheChange() {
        appendEvent("first", 900, NOW);
        appendEvent("second", 10, NOW + 70_000);
        replica.takeCheckpoint();
        addAggregate("sum", NOW + 70_000);
        replica.completeBackfill(NOW + 70_000);

        assertThat(appendEvent("third", 1, NOW + 70_000)).isEqualTo(new AggregateValues.Incomplete(11L));
    }

    @Test
    void keepsTheOrderOfArrivalBetweenABackfilledEventAndALaterOneWithItsTime() {
        appendEvent("first", 1, NOW);
        addAggregate("last", NOW);
        appendEvent("second", 2, NOW);
        replica.completeBackfill(NOW);

        byte[] body = new Requests(SCHEMA, 0).encodeAppend("earlier", "c", NOW - 1, Map.of("amount", 0));
        assertThat(Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, NOW))
                        .aggregates()
                        .getLast())
                .as("the last of the events with equal times")
                .isEqualTo(2L);
    }

    private void addAggregate(String function, long logTime) {
        String text =
                TEMPLATE.formatted(", added: {function: %s, field: amount, window: lifetime}".formatted(function));
        replica.applySchema(SCHEMA.parseSuccessor(new SchemaSource(text, true), "test"), logTime);
    }

    /** Returns the value of the last aggregate. */
    private Object appendEvent(String id, long amount, long time) {
        byte[] body = new Requests(SCHEMA, 0).encodeAppend(id, "c", time, Map.of("amount", amount));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, time))
                .aggregates()
                .getLast();
    }
}
