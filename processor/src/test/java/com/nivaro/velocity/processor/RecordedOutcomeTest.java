package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A charge that a restore has lost is repeated half an hour later, when its window can no longer be read. */
class RecordedOutcomeTest {
    private static final long START_TIME = 1_700_000_000_000L;
    private static final long CHARGE_TIME = START_TIME + 25_000;
    private static final long RESTORE_TIME = START_TIME + 1_800_000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, amount: int}
                mutable_fields: {declined: {type: bool, default: false}, seen: {type: int, default: 0}}
                primary_key: card
                state: {total: {type: int, default: 0, max: 5000}}
                aggregates:
                  card:
                    recent: {function: sum, field: amount, window: 20s, where: "!event.declined"}
                    daily: {function: sum, field: amount, window: 24h, where: "!event.declined"}
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "aggregates.recent + event.amount <= 1000", reason: exceeded}]
                    update: {total: "state.total + event.amount"}
                    on_decline: {declined: "true"}
                  observe:
                    target: append
                    require: [{condition: "event.amount > 0", reason: empty}]
                    on_decline: {seen: "aggregates.recent"}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica original = createReplica();
    private final TestReplica restored = createReplica();

    @BeforeEach
    void appendLaterCharge() {
        append(restored, encodeCharge("later", RESTORE_TIME, 1, "authorize"), RESTORE_TIME);
    }

    @AfterEach
    void closeReplicas() {
        original.close();
        restored.close();
    }

    @ParameterizedTest
    @CsvSource({"1000, '', 1002", "1001, exceeded, 2"})
    void storesTheLostOutcomeWithItsIdAndItsUpdates(long amount, String reason, long expectedTotal) {
        byte[] charge = encodeCharge("lost", CHARGE_TIME, amount, "authorize");
        Answers.Outcome lost = append(original, charge, CHARGE_TIME);
        assertThat(lost.reason()).isEqualTo(reason);
        assertRefusal(
                () -> append(restored, charge, RESTORE_TIME), ErrorCode.INVALID_INPUT, "before the current window");

        Answers.Outcome recorded = appendWithOutcome(charge, reason);

        assertThat(recorded)
                .usingRecursiveComparison()
                .ignoringFields("position", "time", "state")
                .isEqualTo(lost);
        restored.restartReplica(2);
        assertThat(appendWithOutcome(charge, reason)).usingRecursiveComparison().isEqualTo(recorded);
        assertThat(append(restored, charge, RESTORE_TIME))
                .usingRecursiveComparison()
                .isEqualTo(recorded);
        assertThat(recorded.state()).containsEntry("total", expectedTotal);
        assertThat(readDailySum()).isEqualTo(expectedTotal);
        assertThat(restored.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 10), RESTORE_TIME)
                        .readCount())
                .isEqualTo(3);
    }

    @Test
    void refusesATimeThatWouldChangeTheDecisionId() {
        byte[] charge = requests.encodeGuardedAppend("lost", "c", null, Map.of("amount", 5L), "authorize", Map.of());
        String lostId = append(original, charge, CHARGE_TIME).decisionId();
        RecordedOutcome approval = new RecordedOutcome(
                "",
                new UUID(HexFormat.fromHexDigitsToLong(lostId, 0, 16), HexFormat.fromHexDigitsToLong(lostId, 16, 32)));

        assertRefusal(
                () -> appendWithOutcome(encodeCharge("lost", CHARGE_TIME, 5, "authorize"), approval),
                ErrorCode.INVALID_INPUT,
                "would not get decision_id");

        assertThat(appendWithOutcome(charge, approval).decisionId()).isEqualTo(lostId);
    }

    @Test
    void refusesAnotherOutcomeForAStoredEvent() {
        byte[] charge = encodeCharge("later", RESTORE_TIME, 1, "authorize");
        assertRefusal(() -> appendWithOutcome(charge, "exceeded"), ErrorCode.IDENTITY_CONFLICT, "decision");
    }

    @Test
    void refusesAnUnknownReasonAndAnAppendWithoutADecision() {
        byte[] charge = encodeCharge("lost", CHARGE_TIME, 5, "authorize");
        assertRefusal(() -> appendWithOutcome(charge, "aproved"), ErrorCode.INVALID_INPUT, "[exceeded, ");
        byte[] unguarded = requests.encodeAppend("lost", "c", CHARGE_TIME, Map.of("amount", 5L));
        assertRefusal(() -> appendWithOutcome(unguarded, ""), ErrorCode.INVALID_INPUT, "must name its decision");
    }

    @ParameterizedTest
    @CsvSource({"authorize, ''", "observe, empty"})
    void storesNothingIfTheUpdatesCannotBeEvaluated(String decision, String reason) {
        byte[] charge = encodeCharge("lost", CHARGE_TIME, 5000, decision);
        assertRefusal(() -> appendWithOutcome(charge, reason), ErrorCode.INVALID_INPUT, "cannot be applied");
        assertThat(restored.executeRead(FrameType.READ_EVENT, requests.encodeEventRead("lost", "c"), RESTORE_TIME)
                        .readBoolean())
                .isFalse();
        assertThat(readDailySum()).isEqualTo(2L);
    }

    private TestReplica createReplica() {
        TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
        ByteWriter activation = TestReplica.beginEntry(START_TIME);
        EvaluationRules.writeActivation(activation);
        replica.applyEntry(activation, null);
        append(replica, encodeCharge("first", START_TIME, 1, "authorize"), START_TIME);
        return replica;
    }

    private byte[] encodeCharge(String id, long time, long amount, String decision) {
        return requests.encodeGuardedAppend(id, "c", time, Map.of("amount", amount), decision, Map.of());
    }

    private Answers.Outcome append(TestReplica replica, byte[] charge, long logTime) {
        return readOutcome(replica.executeWrite(FrameType.APPEND, charge, logTime));
    }

    private Answers.Outcome appendWithOutcome(byte[] charge, String reason) {
        return appendWithOutcome(charge, new RecordedOutcome(reason, null));
    }

    private Answers.Outcome appendWithOutcome(byte[] charge, RecordedOutcome outcome) {
        byte[] body = outcome.write(new ByteWriter()).writeBytes(charge).toByteArray();
        return readOutcome(restored.executeWrite(FrameType.APPEND_WITH_OUTCOME, body, RESTORE_TIME));
    }

    private Answers.Outcome readOutcome(ByteReader answer) {
        return Answers.readGuardedAppend(answer, requests.getStream())
                .decision()
                .outcome();
    }

    private Object readDailySum() {
        return restored.executeRead(
                        FrameType.READ_AGGREGATES, requests.encodeAggregatesRead(0, "c", false), RESTORE_TIME)
                .readList(AggregateValues::read)
                .get(1);
    }

    private static void assertRefusal(Runnable request, ErrorCode expectedCode, String expectedText) {
        assertThatThrownBy(request::run)
                .hasFieldOrPropertyWithValue("code", expectedCode)
                .hasMessageContaining(expectedText);
    }
}
