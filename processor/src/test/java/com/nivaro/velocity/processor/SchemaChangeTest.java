package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What requests see of a partition whose schema changes. */
class SchemaChangeTest {
    private static final long TIME = 1_000_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, note: string, amount: int %s}
                primary_key: card
                retention: 1h
                aggregates: {card: {total: {function: count, window: 5m} %s} %s}
                decisions: {%s}
            """;
    private static final String SPEND = ", spend: {function: sum, field: amount, window: %s}";
    private static final String CHECK =
            "check: {target: key, require: [{condition: 'aggregates.%s < 9', reason: high}]}";
    private static final Schema FIRST =
            Schema.parse(TEMPLATE.formatted("", "", "", CHECK.formatted("total")), "s.yaml");
    private static final Requests REQUESTS = new Requests(FIRST, 0);

    private final TestReplica replica = new TestReplica(FIRST, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void refusesADecisionWithoutAnOutcomeUntilTimeCoversItsAggregate() {
        appendEvent("e1", TIME);
        Answers.Decision original = decide("before", TIME);
        changeSchema(false, TIME + 10, "", SPEND.formatted("1s"), "", CHECK.formatted("spend"));

        assertThat(appendEvent("e2", TIME + 999).aggregates()).containsExactly(2L, new AggregateValues.Incomplete(4L));
        assertThat(decide("before", TIME + 999)).isEqualTo(new Answers.Decision(true, original.outcome()));
        assertRefused("after", TIME + 999, ErrorCode.AGGREGATE_INCOMPLETE);
        assertThat(decide("after", TIME + 1000).replayed()).isFalse();
        assertThat(appendEvent("e3", TIME + 1000).aggregates()).containsExactly(3L, 8L);
    }

    @Test
    void replaysADroppedDecisionAndRefusesANewOne() {
        decide("before", TIME);
        changeSchema(false, TIME, "", "", "", "");
        assertThat(decide("before", TIME).replayed()).isTrue();
        assertRefused("after", TIME, ErrorCode.UNKNOWN_DECISION);
    }

    @Test
    void bindsNoIdempotencyKeyWhileAnAggregateIsIncomplete() {
        appendEvent("e1", TIME);
        changeSchema(false, TIME, "", SPEND.formatted("1s"), "", CHECK.formatted("spend"));
        assertThatThrownBy(() -> bindKey("k", "c1", TIME))
                .hasFieldOrPropertyWithValue("code", ErrorCode.AGGREGATE_INCOMPLETE);
        assertThat(bindKey("k", "c2", TIME + 1000)).isTrue();
    }

    @Test
    void bindsNoIdempotencyKeyForADroppedDecision() {
        assertThat(bindKey("before", "c1", TIME)).isTrue();
        changeSchema(false, TIME, "", "", "", "");
        assertThat(bindKey("before", "c1", TIME)).isFalse();
        for (String card : List.of("c1", "c2")) {
            assertThatThrownBy(() -> bindKey("after", card, TIME))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_DECISION);
        }
    }

    @Test
    void deduplicatesAnEventThatLacksANewDefaultAndCannotHaveANewKey() {
        appendEvent("e1", TIME);
        changeSchema(
                true,
                TIME,
                ", fee: {type: int, default: 3}",
                ", fees: {function: sum, field: fee, window: 1h}",
                ", note: {total: {function: count, window: 5m}}",
                "");
        long announcedSequence = replica.getState().getLastDeltaSequence(0);
        replica.completeBackfill(TIME);

        Answers.Append retry = appendEvent("e1", TIME);
        assertThat(retry.original()).isNotNull();
        assertThat(retry.aggregates()).containsExactly(1L, 3L);
        assertThat(appendEvent("e2", TIME).original()).isNull();
        assertThat(replica.getState().getLastDeltaSequence(0))
                .as("only the end of the backfill is announced")
                .isEqualTo(announcedSequence + 1);
    }

    @Test
    void staysIncompleteAfterABackfillWhileTheWindowCoversDeletedEvents() {
        long hourMillis = 3_600_000;
        appendEvent("e1", TIME);
        appendEvent("e2", TIME + hourMillis);
        changeSchema(true, TIME + hourMillis, "", SPEND.formatted("90m"), "", "");
        replica.completeBackfill(TIME + hourMillis);

        assertThat(readAggregates(TIME + hourMillis)).endsWith(new AggregateValues.Incomplete(4L));
        assertThat(readAggregates(TIME + hourMillis * 3 / 2)).endsWith(4L);
    }

    @Test
    void completesALifetimeAggregateOfAnEmptyStreamAtOnce() {
        changeSchema(false, TIME, "", SPEND.formatted("lifetime"), "", "");
        assertThat(readAggregates(TIME)).containsExactly(0L, 0L);
    }

    private void changeSchema(boolean backfills, long time, Object... parts) {
        replica.applySchema(FIRST.resolveSuccessor(new SchemaSource(TEMPLATE.formatted(parts), backfills)), time);
    }

    private Answers.Append appendEvent(String id, long time) {
        byte[] body = REQUESTS.encodeAppend(id, "c", time, Map.of("amount", 4, "note", ""));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, time));
    }

    private Answers.Decision decide(String idempotencyKey, long time) {
        byte[] body = REQUESTS.encodeDecision("check", idempotencyKey, "c", null, Map.of());
        return Answers.readDecision(replica.executeWrite(FrameType.DECIDE, body, time), REQUESTS.getStream());
    }

    /** Returns whether the binding is new. */
    private boolean bindKey(String idempotencyKey, String card, long time) {
        byte[] body = REQUESTS.encodeDecision("check", idempotencyKey, card, null, Map.of());
        ByteReader answer = replica.executeWrite(FrameType.BIND, body, time);
        Position.read(answer, 0);
        return answer.readBoolean();
    }

    private void assertRefused(String idempotencyKey, long time, ErrorCode code) {
        assertThatThrownBy(() -> decide(idempotencyKey, time))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(code));
    }

    private List<Object> readAggregates(long asOf) {
        return Answers.readAggregates(
                replica.executeRead(FrameType.READ_AGGREGATES, REQUESTS.encodeAggregatesRead(0, "c", false), asOf));
    }
}
