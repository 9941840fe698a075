package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A start restores the windows of a primary key from stored events, where those replace window inputs. */
class EventReplayTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long WINDOW_MILLIS = 300_000;
    private static final String TEXT = """
            streams:
              charges:
                retention: 1h
                fields: {card: string, amount: int}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                    refunds: {function: sum, field: refunded, window: 5m}
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "event.amount < 100", reason: too_large}]
                    update: {refunded: "1"}
                  refund: {target: event, update: {refunded: "event.amount"}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEXT, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void restoresPlainGuardedAndCorrectedEventsWithInputsOnlyForCorrections() {
        appendEvent("plain", NOW, 10);
        for (int amount : new int[] {20, 400}) {
            replica.executeWrite(
                    FrameType.APPEND,
                    requests.encodeGuardedAppend(
                            "g" + amount, "c", NOW, Map.of("amount", amount), "authorize", Map.of()),
                    NOW);
        }
        assertThat(restartAndRead(NOW)).containsExactly(30L, 1L);
        assertThat(replica.getWindowChunkBytes()).isZero();

        replica.executeWrite(FrameType.DECIDE, requests.encodeDecision("refund", "k", "c", "plain", Map.of()), NOW);
        assertThat(restartAndRead(NOW)).containsExactly(30L, 11L);
    }

    @Test
    void countsEachEventOnceWhenSchemaChangesSwitchBetweenEventsAndInputs() {
        appendEvent("e1", NOW, 1);
        Schema withTable = applySchema(
                SCHEMA,
                TEXT.replace("refunds: {", "largest: {function: max, field: amount, window: 5m}\n        refunds: {"));
        appendEvent("e2", NOW, 10);
        applySchema(withTable, TEXT);
        appendEvent("e3", NOW, 100);
        assertThat(restartAndRead(NOW)).startsWith(111L, 0L);
    }

    @Test
    void keepsTheEventsThatAWindowNeedsAfterTheRetentionIsShortened() {
        appendEvent("e1", NOW, 1);
        applySchema(SCHEMA, TEXT.replace("retention: 1h", "retention: 10s"));
        appendEvent("e2", NOW + WINDOW_MILLIS - 1, 10);
        assertThat(restartAndRead(NOW + WINDOW_MILLIS - 1)).containsExactly(11L, 0L);
        assertThat(replica.getWindowChunkBytes()).isPositive();

        replica.applyEntry(TestReplica.beginEntry(NOW + WINDOW_MILLIS + 20_000), null);
        assertThat(restartAndRead(NOW + WINDOW_MILLIS + 20_000)).containsExactly(10L, 0L);
        assertThat(replica.getState().listEventReplays()).isEmpty();
    }

    @Test
    void scansLittleMoreThanTheWindow() {
        for (int second = 0; second < 1000; second++) {
            appendEvent("e" + second, NOW + 1000L * second, 1);
        }
        assertThat(restartAndRead(NOW + 999_000)).containsExactly(300L, 0L);
        assertThat(replica.getState().listEventReplays())
                .singleElement()
                .satisfies(replay -> assertThat(replay.getStartOffset()).isBetween(690L, 701L));
    }

    @Test
    void refusesAStoreThatLacksAnEventOfTheWindow() {
        appendEvent("e1", NOW, 1);
        byte[] metadata = replica.getState().beginCheckpoint().encodeMetadata();
        try (PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, metadata)) {
            assertThatThrownBy(state.listEventReplays().getFirst()::completeReplay)
                    .isInstanceOf(MalformedDataException.class)
                    .hasMessageContaining("0 of the 1 events");
        }
    }

    @Test
    void asksForTextsOnlyIfAFilterReadsOne() {
        Map.of("event.amount > 1", false, "has(event.note)", true, "event.note == 'a'", true, "event.id == 'e'", true)
                .forEach((filter, expected) -> {
                    String text = TEXT.replace("amount: int}", "amount: int, note: {type: string, optional: true}}")
                            .replace("field: refunded,", "field: refunded, where: \"" + filter + "\",");
                    try (TestReplica other = new TestReplica(Schema.parse(text, "s.yaml"), 0, 1, 1)) {
                        other.executeWrite(
                                FrameType.APPEND, requests.encodeAppend("e", "c", NOW, Map.of("amount", 1)), NOW);
                        assertThat(other.getState()
                                                .listEventReplays()
                                                .getFirst()
                                                .findColumnVisitor()
                                        == null)
                                .as(filter)
                                .isEqualTo(expected);
                    }
                });
    }

    private Schema applySchema(Schema previous, String text) {
        Schema next = previous.parseSuccessor(new SchemaSource(text, false), "s.yaml");
        replica.applySchema(next, NOW);
        return next;
    }

    private void appendEvent(String id, long time, int amount) {
        replica.executeWrite(FrameType.APPEND, requests.encodeAppend(id, "c", time, Map.of("amount", amount)), time);
    }

    private List<Object> restartAndRead(long asOf) {
        replica.takeCheckpoint();
        replica.restartReplica(2);
        return Answers.readAggregates(
                replica.executeRead(FrameType.READ_AGGREGATES, requests.encodeAggregatesRead(0, "c", false), asOf));
    }
}
