package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The cases of guarded appends, key decisions and retention that {@link DecisionPropertyTest} does not generate. */
class GuardedAppendTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                retention: 10s
                fields:
                  card: string
                  amount: int
                  note: {type: string, default: ""}
                  signed_at: {type: timestamp, optional: true}
                mutable_fields:
                  score: {type: int, default: 0}
                primary_key: card
                state:
                  last_signed_at: {type: timestamp, optional: true}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    parameters: {limit: {type: int, default: 100, min: 0}}
                    require:
                      - {condition: "size(event.note + event.note + event.note) >= 0", reason: unreachable}
                      - {condition: "aggregates.spend + event.amount <= params.limit", reason: over_limit}
                    update: {last_signed_at: "has(event.signed_at) ? event.signed_at : now"}
                    on_decline: {score: "1000 / params.limit"}
                  preview: {target: append}
                  inspect: {target: key}
                  touch: {target: event}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void refusesAnAppendWithoutTheRequiredDecisionAndStoresNothing() {
        Map<String, Object> fields = Map.of("amount", 5);
        for (byte[] body : List.of(
                requests.encodeAppend("e1", "c1", NOW, fields),
                requests.encodeGuardedAppend("e1", "c1", NOW, fields, "preview", Map.of()))) {
            assertRefused(
                    APPEND, body, "decision must be authorize: it is the required_decision of stream transactions");
        }
        assertThat(authorize("e1", NOW, fields, Map.of()).decision().replayed()).isFalse();
    }

    @Test
    void refusesARequestThatDoesNotFitTheTarget() {
        assertRefused(
                APPEND,
                requests.encodeGuardedAppend("e1", "c1", NOW, Map.of("amount", 5), "touch", Map.of()),
                "decision touch does not have target: append, so an append cannot name it");
        assertRefused(
                APPEND,
                requests.encodeGuardedAppend("e1", "c1", NOW, Map.of("amount", 5), "authorize", Map.of("limit", -1)),
                "parameter limit must be at least 0");
        for (FrameType step : List.of(FrameType.BIND, DECIDE)) {
            assertRefused(
                    step,
                    requests.encodeDecision("authorize", "k", "c1", "e1", Map.of()),
                    "decision authorize has target: append, so an append must name it");
            assertRefused(
                    step,
                    requests.encodeDecision("inspect", "k", "c1", "e1", Map.of()),
                    "event_id is not accepted by decision inspect");
            assertRefused(
                    step,
                    requests.encodeDecision("touch", "k", "c1", null, Map.of()),
                    "event_id is required by decision touch");
        }
        assertThat(replica.executeRead(FrameType.READ_BINDING, Requests.encodeText("k"), NOW)
                        .readBoolean())
                .isFalse();
    }

    @Test
    void comparesParametersAsSentWithoutTheirDefaults() {
        authorize("e1", NOW, Map.of("amount", 5), Map.of());
        assertThatThrownBy(() -> authorize("e1", NOW, Map.of("amount", 5), Map.of("limit", 100)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void storesATimestampInOptionalState() {
        assertThat(authorize("e1", NOW, Map.of("amount", 101), Map.of())
                        .decision()
                        .outcome()
                        .state())
                .isEmpty();
        Map<String, Object> fields = Map.of("amount", 1, "signed_at", NOW - 7);
        assertThat(authorize("e2", NOW, fields, Map.of("limit", 200))
                        .decision()
                        .outcome()
                        .state())
                .isEqualTo(Map.of("last_signed_at", NOW - 7));
    }

    @Test
    void rejectsADeclinedEventThatOnDeclineFailsToMark() {
        Answers.GuardedAppend answer = authorize("e1", NOW, Map.of("amount", 5), Map.of("limit", 0));
        assertThat(answer.decision().outcome().reason()).isEqualTo("over_limit");
        assertThat(answer.append().aggregates()).containsExactly(0L);
        assertThat(readEvent("e1", NOW)).isNull();
    }

    @Test
    void recordsAndReplaysTheCostLimit() {
        assertThat(authorize("e1", NOW, Map.of("amount", 1, "note", "x".repeat(10_922)), Map.of())
                        .decision()
                        .outcome()
                        .reason())
                .isEmpty();
        Map<String, Object> fields = Map.of("amount", 1, "note", "x".repeat(10_923));
        Answers.Outcome outcome =
                authorize("e2", NOW, fields, Map.of()).decision().outcome();
        assertThat(outcome.reason()).isEqualTo("cost_limit_exceeded");
        assertThat(authorize("e2", NOW, fields, Map.of()).decision()).isEqualTo(new Answers.Decision(true, outcome));
    }

    @Test
    void requiresATimeWithinTheRetention() {
        Map<String, Object> fields = Map.of("amount", 1);
        assertThatThrownBy(() -> authorize("e1", null, fields, Map.of()))
                .hasMessage("time is required, because stream transactions has a retention");
        assertThatThrownBy(() -> authorize("e1", NOW - 10_000, fields, Map.of()))
                .hasMessage("time must be less than the retention of 10000 ms behind the cluster time");
        authorize("e1", NOW - 9_999, fields, Map.of());
        assertThat(readEvent("e1", NOW)).isNotNull();
        assertThat(readEvent("e1", NOW + 1)).isNull();
    }

    @Test
    void letsEventsExpireAtTheHorizon() {
        authorize("e1", NOW, Map.of("amount", 1), Map.of());

        assertThat(replica.getState().beginCheckpoint().recordExpiry().getStream(0))
                .isEqualTo(new RecordExpiry.Stream(10_000, NOW - 10_000));
    }

    private Answers.GuardedAppend authorize(
            String id, @Nullable Long time, Map<String, ?> fields, Map<String, ?> parameters) {
        byte[] body = requests.encodeGuardedAppend(id, "c1", time, fields, "authorize", parameters);
        return Answers.readGuardedAppend(replica.executeWrite(APPEND, body, NOW), requests.getStream());
    }

    private Answers.@Nullable Event readEvent(String id, long asOf) {
        return Answers.readEvent(
                replica.executeRead(FrameType.READ_EVENT, requests.encodeEventRead(id, "c1"), asOf),
                requests.getStream());
    }

    private void assertRefused(FrameType type, byte[] body, String message) {
        assertThatThrownBy(() -> replica.executeWrite(type, body, NOW))
                .hasMessage(message)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
    }
}
