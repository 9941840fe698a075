package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.change.RollbackText;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A version whose decisions need new aggregates is pending, and the version before it serves meanwhile. */
class PendingSchemaTest {
    private static final long TIME = 1_000_000;
    private static final String TEXT = """
            streams:
              charges:
                fields: {card: string, amount: int}
                primary_key: card
                state: {limit: {type: int, default: 10}}
                aggregates: {card: {spend: {function: sum, field: amount, window: 1h, where: "event.amount > 0"}}}
                decisions:
                  check: {target: key, require: [{condition: "aggregates.spend < state.limit", reason: old_rule}]}
            """;
    private static final String EDITED_TEXT =
            TEXT.replace("> 0", "> 5").replace("default: 10", "default: 20").replace("old_rule", "new_rule");
    private static final Schema FIRST = Schema.parse(TEXT, "s.yaml");

    private final TestReplica replica = new TestReplica(FIRST, 0, 1, 1);
    private int requestCount;

    @BeforeEach
    void storeEvents() {
        appendEvent(4, TIME);
        appendEvent(7, TIME);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void servesTheOldRulesUntilTheBackfillEndsAndThenSwitchesAllAtOnce() {
        Schema pending = applyVersion(FIRST, EDITED_TEXT, true);

        assertThat(appendEvent(6, TIME)).containsExactly(17L);
        assertThat(decide(TIME).reason()).isEqualTo("old_rule");
        assertThat(advanceRevision(pending)).isSameAs(pending);

        replica.completeBackfill(TIME);
        replica.restartReplica(2);
        assertThat(appendEvent(1, TIME)).containsExactly(18L);
        Schema switched = advanceRevision(pending);
        replica.applySchema(switched, TIME);

        assertThat(switched.getVersion()).isEqualTo(2);
        assertThat(appendEvent(1, TIME)).containsExactly(13L);
        assertThat(decide(TIME).reason()).isEmpty();
    }

    @Test
    void canSwitchWithoutABackfillOnceTheWindowHasPassedTheStoredEvents() {
        applyVersion(FIRST, EDITED_TEXT, false);

        appendEvent(6, TIME + 3_599_999);
        assertThat(replica.getState().getSchemaReadiness().canSwitch()).isFalse();
        appendEvent(6, TIME + 3_600_000);
        assertThat(replica.getState().getSchemaReadiness().canSwitch()).isTrue();
    }

    @Test
    void cancelsAPendingVersionThatAddedAFieldWithoutLosingState() {
        String text = EDITED_TEXT.replace("amount: int}", "amount: int, shop: {type: string, optional: true}}");
        Schema pending = applyVersion(FIRST, text, false);

        Schema restored = applyVersion(
                pending, RollbackText.createText(TEXT, version -> version == 1 ? TEXT : text, pending), false);

        assertThat(pending.getRollbackVersion()).isOne();
        assertThat(restored.isPending()).isFalse();
        assertThat(appendEvent(6, TIME)).containsExactly(17L);
        assertThat(decide(TIME).reason()).isEqualTo("old_rule");
    }

    /** A replica that is cut off cannot know whether the version still is pending. */
    @Test
    void refusesAKeyOfThePendingVersionAsRetryable() {
        Schema pending = applyVersion(
                FIRST,
                EDITED_TEXT
                        .replace("amount: int}", "amount: int, shop: {type: string, optional: true}}")
                        .replace("aggregates: {", "aggregates: {shop: {count: {function: count, window: 1h}}, "),
                false);
        byte[] read = new Requests(pending, 0).encodeAggregatesRead(1, "s", false);

        assertThat(pending.isPending()).isTrue();
        assertThatThrownBy(() -> replica.executeRead(FrameType.READ_AGGREGATES, read, TIME))
                .hasFieldOrPropertyWithValue("code", ErrorCode.AGGREGATE_INCOMPLETE);
    }

    @Test
    void refusesAValueThatOnlyThePendingRangeAllowsAsRetryable() {
        String text = TEXT.replace("amount: int}", "amount: int, tip: {type: int, default: 0, max: 100}}")
                .replace("target: key,", "target: key, parameters: {level: {type: int, default: 0, max: 100}},");
        Schema pending = applyVersion(
                applyVersion(FIRST, text, false), text.replace("> 0", "> 5").replace("max: 100", "max: 200"), false);
        Requests requests = new Requests(pending, 0);

        Map.of(200L, ErrorCode.AGGREGATE_INCOMPLETE, 201L, ErrorCode.INVALID_INPUT)
                .forEach((value, expectedCode) -> {
                    byte[] append = requests.encodeAppend("e", "c", TIME, Map.of("amount", 1L, "tip", value));
                    byte[] decision = requests.encodeDecision("check", "k", "c", null, Map.of("level", value));
                    assertThatThrownBy(() -> replica.executeWrite(FrameType.APPEND, append, TIME))
                            .hasFieldOrPropertyWithValue("code", expectedCode);
                    assertThatThrownBy(() -> replica.executeWrite(FrameType.DECIDE, decision, TIME))
                            .hasFieldOrPropertyWithValue("code", expectedCode);
                });
    }

    @Test
    void backfillsOnAPartitionThatMissedThePendingRevision() {
        Schema pending = FIRST.parseSuccessor(new SchemaSource(EDITED_TEXT, false), "s.yaml");

        replica.applySchema(pending.completeSwitch(), TIME);
        assertRefusedAsIncomplete("check", FIRST);
        assertThat(replica.getState().refusesAnyDecision(TIME)).isTrue();
        replica.completeBackfill(TIME);
        assertThat(replica.getState().refusesAnyDecision(TIME)).isFalse();

        assertThat(appendEvent(6, TIME)).containsExactly(13L);
    }

    @Test
    void waitsForAnAggregateThatWasAddedEarlierOnceADecisionReadsIt() {
        String text = TEXT.replace("{spend:", "{total: {function: count, window: 2h}, spend:");
        Schema added = applyVersion(FIRST, text, false);
        Schema pending = applyVersion(
                added,
                text + "      review: {target: key, require: [{condition: aggregates.total < 9, reason: many}]}",
                false);

        assertThat(added.isPending()).isFalse();
        assertThat(advanceRevision(pending).isPending()).isTrue();
        assertThat(decide(TIME).reason()).isEqualTo("old_rule");
        assertRefusedAsIncomplete("review", pending);
    }

    private Schema applyVersion(Schema previous, String text, boolean backfills) {
        Schema next = previous.parseSuccessor(new SchemaSource(text, backfills), "s.yaml");
        replica.applySchema(next, TIME);
        return next;
    }

    private Schema advanceRevision(Schema schema) {
        return schema.advanceRevision(
                List.of(new ReplicaReport(0, 0, 0, replica.getState().getSchemaReadiness(), 0)), 1);
    }

    private List<Object> appendEvent(long amount, long time) {
        byte[] body = new Requests(FIRST, 0).encodeAppend("e" + requestCount++, "c", time, Map.of("amount", amount));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, time))
                .aggregates();
    }

    private Answers.Outcome decide(long time) {
        Requests requests = new Requests(FIRST, 0);
        byte[] body = requests.encodeDecision("check", "k" + requestCount++, "c", null, Map.of());
        return Answers.readDecision(replica.executeWrite(FrameType.DECIDE, body, time), requests.getStream())
                .outcome();
    }

    private void assertRefusedAsIncomplete(String decisionName, Schema schema) {
        byte[] body = new Requests(schema, 0).encodeDecision(decisionName, "refused", "c", null, Map.of());
        assertThatThrownBy(() -> replica.executeWrite(FrameType.DECIDE, body, TIME))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.AGGREGATE_INCOMPLETE));
    }
}
