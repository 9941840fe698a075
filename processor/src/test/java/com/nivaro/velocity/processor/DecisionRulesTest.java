package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.decision.DecisionEvaluator;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that differ from release 0.1.0, and the replay of that release's commands. */
class DecisionRulesTest {
    /** A Monday and the first of a month begin in New York. */
    private static final long MIDNIGHT = Instant.parse("2027-02-01T05:00:00Z").toEpochMilli();

    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, amount: int, merchant: {type: string, optional: true}}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates:
                  card:
                    day: {function: sum, field: amount, window: day, time_zone: America/New_York}
                    week: {function: sum, field: amount, window: week, time_zone: America/New_York}
                    month: {function: sum, field: amount, window: month, time_zone: America/New_York}
                    minute: {function: sum, field: amount, window: 1m}
                    merchants: {function: count_distinct, field: merchant, window: 1h, cap: 2}
                decisions:
                  day: {target: append, require: [{condition: "aggregates.day + event.amount <= 1000", reason: over}]}
                  week: {target: append, require: [{condition: "aggregates.week + event.amount <= 1000", reason: over}]}
                  month: {target: append, require: [{condition: "aggregates.month + event.amount <= 1000", reason: over}]}
                  minute: {target: append, require: [{condition: "aggregates.minute + event.amount <= 1000", reason: over}]}
                  guarded:
                    target: append
                    require:
                      - {condition: "event.time > now - 5000", reason: late}
                      - {condition: "aggregates.day + event.amount <= 1000", reason: over}
                  spread: {target: append, require: [{condition: "aggregates.merchants < 5", reason: over}]}
                  ratio: {target: append, require: [{condition: "1.0 / double(aggregates.day) >= 2.0", reason: low}]}
                  listed:
                    target: append
                    require: [{condition: "aggregates.day < {'4000': 5}[event.card] && event.id in ['e1']", reason: over}]
                  refund:
                    target: event
                    parameters: {amount: {type: int, default: 500}, note: {type: string, optional: true}}
                    update: {refunded: "event.refunded + params.amount"}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"day", "week", "month", "minute"})
    void refusesAnEventWhosePeriodIsGoneWithNoEffect(String decision) {
        long logTime = MIDNIGHT + 59_999;
        assertThatThrownBy(() -> authorize(decision, "e1", MIDNIGHT - 1, logTime))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
                .hasMessageContaining("its own period");
        assertThat(readFeed()).isEmpty();
        assertThat(authorize(decision, "e1", MIDNIGHT, logTime)).isEmpty();
        assertThat(authorize(decision, "e2", MIDNIGHT, logTime)).isEqualTo("over");
    }

    @ParameterizedTest
    @ValueSource(strings = {"day", "week", "month"})
    void checksAFutureEventAgainstTheNextPeriod(String decision) {
        assertThat(authorize(decision, "e1", MIDNIGHT - 1, MIDNIGHT - 2000)).isEmpty();
        assertThat(authorize(decision, "e2", MIDNIGHT, MIDNIGHT - 2000)).isEmpty();
        Answers.GuardedAppend third = appendEvent(decision, "e3", MIDNIGHT, MIDNIGHT - 2000);
        assertThat(third.decision().outcome().reason()).isEqualTo("over");
        assertThat(third.append().aggregates()).containsExactly(2000L, 2000L, 2000L, 2000L, 2L);
        assertThat(authorize(decision, "e4", MIDNIGHT + 1, MIDNIGHT + 1)).isEqualTo("over");
    }

    @Test
    void replaysAStoredOutcomeAfterItsPeriod() {
        assertThat(authorize("day", "e1", MIDNIGHT - 1, MIDNIGHT - 1)).isEmpty();
        assertThat(appendEvent("day", "e1", MIDNIGHT - 1, MIDNIGHT).decision().replayed())
                .isTrue();
    }

    @Test
    void declinesALateEventByAnEarlierCondition() {
        assertThat(authorize("guarded", "e1", MIDNIGHT - 6000, MIDNIGHT)).isEqualTo("late");
    }

    @Test
    void declinesWhatDependsOnACappedCountOrADivisionByZero() {
        assertThat(authorize("ratio", "e0", MIDNIGHT, MIDNIGHT)).isEqualTo("expression_error");
        for (String id : List.of("e1", "e2", "e3")) {
            assertThat(authorize("spread", id, MIDNIGHT, MIDNIGHT)).isEmpty();
        }
        assertThat(authorize("spread", "e4", MIDNIGHT, MIDNIGHT)).isEqualTo("expression_error");
    }

    @Test
    void recordsTheDefaultOfAParameterAndComparesRetriesAsSent() {
        authorize("day", "e1", MIDNIGHT, MIDNIGHT);
        byte[] body = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("note", "n"));
        Answers.Outcome outcome = decide(body).outcome();
        byte[] usedBody = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 500, "note", "n"));
        assertThat(outcome.bodyHex()).isEqualTo(HexFormat.of().formatHex(usedBody));
        assertThat(readFeed().getLast()).isEqualTo(outcome);
        assertThat(decide(body)).isEqualTo(new Answers.Decision(true, outcome));
        assertThatThrownBy(() -> decide(usedBody)).hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void replaysCommandsOfRelease010WithTheirResults() {
        applyLegacyCommand(APPEND, encodeAppend("ratio", "e0", MIDNIGHT));
        for (int index = 1; index <= 5; index++) {
            applyLegacyCommand(APPEND, encodeAppend("spread", "e" + index, MIDNIGHT));
        }
        byte[] refund = requests.encodeDecision("refund", "k", "c1", "e1", Map.of());
        applyLegacyCommand(DECIDE, refund);
        assertThat(readFeed()).extracting(Answers.Outcome::reason).hasSize(7).containsOnly("");
        assertThat(readFeed().getLast().bodyHex()).isEqualTo(HexFormat.of().formatHex(refund));
    }

    @Test
    void replaysALateEventOfRelease010AsApproved() {
        applyLegacyCommand(APPEND, encodeAppend("day", "e1", MIDNIGHT - 1));
        applyLegacyCommand(APPEND, encodeAppend("day", "e2", MIDNIGHT - 1));
        assertThat(readFeed()).extracting(Answers.Outcome::reason).containsExactly("", "");
    }

    @Test
    void approvesWithoutAllocating() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        DecisionBody body = DecisionBody.decode(requests.encodeDecision("listed", "", "4000", "e1", Map.of()));
        StreamDefinition stream = requests.getStream();
        try (PartitionComponents components = PartitionComponents.createEmpty(SCHEMA, 0, 1, 1)) {
            FieldValues event = new FieldValues(stream.fields());
            FieldValues state = new FieldValues(stream.stateFields());
            byte[] fields = {};
            DecisionEvaluator evaluator = new DecisionEvaluator(stream, components.windows(), event, state);
            long lowestBytes = Long.MAX_VALUE;
            for (int round = 0; round < 10; round++) {
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                event.loadFields(fields, 0, 0);
                KeyStateRecord.loadFields(KeyStateRecord.EMPTY, state);
                DecisionEvaluator.Verdict verdict = evaluator.evaluateDecision(body, MIDNIGHT, MIDNIGHT);
                lowestBytes = Math.min(lowestBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
                assertThat(verdict.isApproved()).isTrue();
            }
            assertThat(lowestBytes).isZero();
        }
    }

    private void applyLegacyCommand(FrameType type, byte[] body) {
        ByteWriter entry = TestReplica.beginEntry(MIDNIGHT);
        if (type == DECIDE) {
            int codeOffset = entry.getSize();
            replica.writeCommand(replica.getState().prepareWrite(type, new ByteReader(body)), MIDNIGHT, entry);
            entry.getArray()[codeOffset] = 30;
        } else {
            V010Commands.writeAppend(body, entry);
        }
        replica.applyAsOwner(entry);
    }

    private String authorize(String decision, String id, long eventTime, long logTime) {
        return appendEvent(decision, id, eventTime, logTime)
                .decision()
                .outcome()
                .reason();
    }

    private Answers.GuardedAppend appendEvent(String decision, String id, long eventTime, long logTime) {
        return Answers.readGuardedAppend(
                replica.executeWrite(APPEND, encodeAppend(decision, id, eventTime), logTime), requests.getStream());
    }

    private byte[] encodeAppend(String decision, String id, long eventTime) {
        return requests.encodeGuardedAppend(
                id, "c1", eventTime, Map.of("amount", 1000, "merchant", id), decision, Map.of());
    }

    private Answers.Decision decide(byte[] body) {
        return Answers.readDecision(replica.executeWrite(DECIDE, body, MIDNIGHT), requests.getStream());
    }

    private List<Answers.Outcome> readFeed() {
        return replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 100), MIDNIGHT + 60_000)
                .readList(page -> Answers.readOutcome(page, requests.getStream()));
    }
}
