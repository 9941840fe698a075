package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.BIND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DecisionTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields:
                  card: string
                  amount: int
                  country: {type: string, optional: true}
                  online: {type: bool, default: true}
                mutable_fields:
                  refunded: {type: int, default: 0, max: 1000}
                  note: {type: string, optional: true}
                  flagged: {type: bool, default: false}
                primary_key: card
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                decisions:
                  refund:
                    target: event
                    parameters: {amount: {type: int, min: 1}}
                    require:
                      - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_amount}
                      - {condition: "now - event.time < 1000", reason: too_old}
                    update: {refunded: "event.refunded + params.amount"}
                  annotate:
                    target: event
                    parameters: {text: {type: string, default: "!"}}
                    update:
                      note: "(has(event.note) ? event.note : event.card + event.id) + params.text"
                      flagged: "event.online && !has(event.note)"
                  check:
                    target: event
                    parameters: {divisor: {type: int, default: 1}}
                    require:
                      - {condition: "aggregates.spend / params.divisor <= 150", reason: over_limit}
                      - {condition: "event.country in ['DE', 'FR']", reason: foreign}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private int decisionCount;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void approvesPartialRefundsUpToTheCharge() {
        appendCharge("e1", Map.of("amount", 100));
        assertThat(decide("refund", Map.of("amount", 60)).fields()).isEqualTo(Map.of("refunded", 60L, "flagged", 0L));
        Answers.Outcome declined = decide("refund", Map.of("amount", 41));
        assertThat(declined.reason()).isEqualTo("exceeds_amount");
        assertThat(declined.fields()).containsEntry("refunded", 60L);
        assertThat(decide("refund", Map.of("amount", 40)).reason()).isEmpty();
        assertThat(readCharge().fields())
                .isEqualTo(Map.of("amount", 100L, "online", 1L, "refunded", 100L, "flagged", 0L));
        assertThat(readCharge().position().offset()).isEqualTo(1);
    }

    @Test
    void reportsAnUpdatedEventAsDuplicateWhenItIsSentAgain() {
        appendCharge("e1", Map.of("amount", 100));
        decide("refund", Map.of("amount", 60));
        assertThat(appendCharge("e1", Map.of("amount", 100)).original())
                .isEqualTo(readCharge().position());
        assertThat(readCharge().fields()).containsEntry("refunded", 60L);
    }

    @Test
    void replaysTheStoredOutcomeWithoutASecondEffect() {
        appendCharge("e1", Map.of("amount", 100));
        byte[] body = requests.encodeDecision("refund", "abc", "c1", "e1", Map.of("amount", 10));
        Answers.Decision first = execute(body, NOW + 5);
        assertThat(first.replayed()).isFalse();
        assertThat(first.outcome().position()).isEqualTo(new Position(0, TestReplica.EPOCH, 2));
        assertThat(first.outcome().time()).isEqualTo(NOW + 5);
        assertThat(first.outcome().bodyHex()).isEqualTo(HexFormat.of().formatHex(body));
        // The SHA-256 test vector of FIPS 180.
        assertThat(first.outcome().decisionId()).isEqualTo("ba7816bf8f01cfea414140de5dae2223");
        assertThat(execute(body, NOW + 9000)).isEqualTo(new Answers.Decision(true, first.outcome()));
        assertThat(readCharge().fields()).containsEntry("refunded", 10L);
    }

    @Test
    void replaysEventNotFoundAfterTheEventHasArrived() {
        byte[] body = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 10));
        Answers.Outcome outcome = execute(body, NOW).outcome();
        assertThat(outcome.reason()).isEqualTo("event_not_found");
        assertThat(outcome.fields()).isEmpty();
        appendCharge("e1", Map.of("amount", 100));
        assertThat(execute(body, NOW)).isEqualTo(new Answers.Decision(true, outcome));
    }

    @Test
    void refusesAnIdempotencyKeyWithAnotherRequestInBothSteps() {
        appendCharge("e1", Map.of("amount", 100));
        byte[] body = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 10));
        assertThat(Position.read(replica.executeWrite(BIND, body, NOW), 0).offset())
                .isEqualTo(2);
        assertThat(Position.read(replica.executeWrite(BIND, body, NOW), 0).offset())
                .isEqualTo(3);
        execute(body, NOW);
        byte[] otherCard = requests.encodeDecision("refund", "k", "c2", "e1", Map.of("amount", 10));
        assertThatThrownBy(() -> replica.executeWrite(BIND, otherCard, NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
        for (byte[] other : List.of(
                requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 11)),
                otherCard,
                requests.encodeDecision("refund", "k", "c1", "e2", Map.of("amount", 10)),
                requests.encodeDecision("check", "k", "c1", "e1", Map.of("divisor", 10)))) {
            assertThatThrownBy(() -> replica.executeWrite(DECIDE, other, NOW))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
        }
        assertThat(readCharge().fields()).containsEntry("refunded", 10L);
    }

    @Test
    void executesACorrectedRequestAfterTheFirstWasOnlyBound() {
        appendCharge("e1", Map.of("amount", 100));
        byte[] refused = requests.encodeDecision("refund", "k", "c1", "e2", Map.of("amount", 90));
        byte[] corrected = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 10));
        replica.executeWrite(BIND, refused, NOW);
        replica.executeWrite(BIND, corrected, NOW);
        assertThat(execute(corrected, NOW).outcome().fields()).containsEntry("refunded", 10L);
        assertThatThrownBy(() -> execute(refused, NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void bindsNothingForAnInvalidRequest() {
        byte[] body = requests.encodeDecision("refund", "k", "c1", "e1", Map.of("amount", 0));
        assertThatThrownBy(() -> replica.executeWrite(BIND, body, NOW))
                .hasMessage("parameter amount must be at least 1");
        assertThat(replica.executeRead(FrameType.READ_BINDING, Requests.encodeText("k"), NOW)
                        .readBoolean())
                .isFalse();
    }

    @Test
    void readsEveryKindOfVariable() {
        appendCharge("e1", Map.of("amount", 100, "country", "DE"));
        assertThat(decide("check", Map.of()).reason()).isEmpty();
        appendCharge("e2", Map.of("amount", 51));
        assertThat(decide("check", Map.of()).reason()).isEqualTo("over_limit");
        assertThat(decide("annotate", Map.of()).fields())
                .isEqualTo(Map.of("refunded", 0L, "note", "c1e1!", "flagged", 1L));
        assertThat(decide("annotate", Map.of("text", "é")).fields())
                .isEqualTo(Map.of("refunded", 0L, "note", "c1e1!é", "flagged", 0L));
        byte[] late = requests.encodeDecision("refund", "late", "c1", "e1", Map.of("amount", 1));
        assertThat(execute(late, NOW + 1000).outcome().reason()).isEqualTo("too_old");
    }

    @Test
    void declinesWhenAnExpressionReadsAnAbsentFieldOrDividesByZero() {
        appendCharge("e1", Map.of("amount", 100));
        assertThat(decide("check", Map.of()).reason()).isEqualTo("expression_error");
        assertThat(decide("check", Map.of("divisor", 0)).reason()).isEqualTo("expression_error");
    }

    @Test
    void declinesWhenAnAggregateOrAnExpressionExceeds64Bits() {
        appendCharge("e1", Map.of("amount", Long.MAX_VALUE, "country", "DE"));
        appendCharge("e2", Map.of("amount", Long.MAX_VALUE));
        assertThat(decide("check", Map.of()).reason()).isEqualTo("expression_error");
        decide("refund", Map.of("amount", 1));
        appendCharge("e3", Map.of("amount", Long.MIN_VALUE));
        assertThat(decide("check", Map.of("divisor", -1)).reason()).isEmpty();
        appendCharge("e4", Map.of("amount", Long.MIN_VALUE));
        appendCharge("e5", Map.of("amount", Long.MIN_VALUE + 2));
        assertThat(decide("check", Map.of("divisor", -1)).reason()).isEqualTo("expression_error");
    }

    @Test
    void declinesAnUpdateOutsideTheLimitsOfItsField() {
        appendCharge("e1", Map.of("amount", 5000));
        assertThat(decide("refund", Map.of("amount", 1001)).reason()).isEqualTo("update_out_of_range");
        assertThat(decide("annotate", Map.of("text", "x".repeat(9000))).reason())
                .isEmpty();
        assertThat(decide("annotate", Map.of("text", "y".repeat(9000))).reason())
                .isEqualTo("update_out_of_range");
        assertThat(readCharge().fields())
                .containsEntry("refunded", 0L)
                .containsEntry("note", "c1e1" + "x".repeat(9000));
    }

    @Test
    void listsOutcomesInOrderAcrossACheckpoint() {
        appendCharge("e1", Map.of("amount", 300));
        List<Answers.Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            outcomes.add(decide("refund", Map.of("amount", 1)));
            if (index == 100 || index == 200) {
                replica.advanceCheckpoint();
            } else if (index == 300) {
                replica.restartReplica(2);
            }
        }
        assertThat(readFeed(0, 256)).isEqualTo(outcomes.subList(0, 256));
        assertThat(readFeed(256, 256)).isEqualTo(outcomes.subList(256, 400));
        assertThat(readFeed(400, 1)).isEmpty();
        assertThat(readFeed(Long.MAX_VALUE, 256)).isEmpty();
        ByteReader found = replica.executeRead(FrameType.READ_OUTCOME, Requests.encodeText("key7"), NOW);
        assertThat(found.readBoolean()).isTrue();
        assertThat(Answers.readOutcome(found, requests.getStream())).isEqualTo(outcomes.get(7));
        assertThat(replica.executeRead(FrameType.READ_OUTCOME, Requests.encodeText("other"), NOW)
                        .readBoolean())
                .isFalse();
    }

    @Test
    void endsAFeedPageAfterOneMebibyte() {
        for (int index = 0; index < 100; index++) {
            decide("annotate", Map.of("text", "x".repeat(16_000)));
        }
        assertThat(readFeed(0, 256)).hasSize(66);
    }

    private Answers.Append appendCharge(String id, Map<String, ?> fields) {
        return Answers.readAppend(replica.executeWrite(APPEND, requests.encodeAppend(id, "c1", null, fields), NOW));
    }

    private Answers.Outcome decide(String name, Map<String, ?> parameters) {
        return execute(requests.encodeDecision(name, "key" + decisionCount++, "c1", "e1", parameters), NOW)
                .outcome();
    }

    private Answers.Decision execute(byte[] body, long time) {
        return Answers.readDecision(replica.executeWrite(DECIDE, body, time), requests.getStream());
    }

    private Answers.Event readCharge() {
        return Answers.readEvent(
                replica.executeRead(FrameType.READ_EVENT, requests.encodeEventRead("e1", "c1"), NOW),
                requests.getStream());
    }

    private List<Answers.Outcome> readFeed(long skipCount, int limit) {
        return replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(skipCount, limit), NOW)
                .readList(reader -> Answers.readOutcome(reader, requests.getStream()));
    }
}
