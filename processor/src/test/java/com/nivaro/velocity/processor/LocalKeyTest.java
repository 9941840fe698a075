package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.AccountReplica.SCHEMA;
import static com.nivaro.velocity.processor.AccountReplica.START_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The aggregates, state and decisions of local keys, and aggregates of computed values and outcomes. */
class LocalKeyTest {
    private static final String MORE_AGGREGATES = SCHEMA.replace(
            "# MORE",
            String.join(
                    "\n        ",
                    "largest: {function: max, field: amount, window: 1h, where: outcome.approved}",
                    "declines: {function: count, window: 5m, where: \"!outcome.approved\"}",
                    "mean_total: {function: avg, value: event.amount + event.fee - event.released, window: 5m}",
                    "last_double: {function: last, value: event.amount * 2, window: lifetime}",
                    "first_time: {function: first, field: time, window: lifetime}"));

    @Test
    void enforcesTheLimitsOfTheCardAndOfTheAccount() {
        try (AccountReplica account = new AccountReplica(SCHEMA)) {
            assertThat(account.authorize("e1", "c1", 100).state())
                    .isEqualTo(Map.of("limit", 150L, "card_limit", 100L, "reversal_count", 0L));
            assertThat(account.authorize("e2", "c1", 1).reason()).isEqualTo("card_limit");
            account.restartFromCheckpoint();
            assertThat(account.authorize("e3", "c2", 51).reason()).isEqualTo("account_limit");
            assertThat(account.reverse("e1", 1).reason()).isEmpty();
            assertThat(account.authorize("e4", "c2", 51).reason()).isEmpty();

            assertThat(account.readAggregates(0, "a1")).containsEntry("held", 150L);
            assertThat(account.readAggregates(1, "a1", "c1")).containsEntry("held", 99L);
            assertThat(account.readAggregates(1, "a2", "c1")).containsEntry("held", 0L);
        }
    }

    @Test
    void keepsTheStateOfEachCardApartFromTheAccount() {
        try (AccountReplica account = new AccountReplica(SCHEMA)) {
            account.authorize("e1", "c1", 20);
            assertThat(account.decide(account.encodeCardLimit("l1", "c1", 19)).reason())
                    .isEqualTo("below_hold");
            assertThat(account.decide(account.encodeCardLimit("l2", "c1", 20)).state())
                    .containsEntry("card_limit", 20L);
            account.restartFromCheckpoint();
            account.reverse("e1", 5);

            assertThat(account.authorize("e2", "c1", 6).reason()).isEqualTo("card_limit");
            assertThat(account.readCardState("c1")).isEqualTo(Map.of("card_limit", 20L, "reversal_count", 1L));
            assertThat(account.readCardState("c2")).isEqualTo(Map.of("card_limit", 100L, "reversal_count", 0L));
            assertThat(account.readState(account.getRequests().encodeStateRead("a1")))
                    .isEqualTo(Map.of("limit", 150L));
            assertThatThrownBy(() -> account.decide(account.encodeCardLimit("l2", "c2", 20)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
            assertThatThrownBy(() -> account.decide(account.getRequests()
                            .encodeDecision("set_card_limit", "l3", "a1", null, Map.of("limit", 1))))
                    .hasMessageContaining("needs a value of the key card, which has 2 fields");
        }
    }

    @Test
    void appliesDecisionsOnOneCardThatShareAnEntry() {
        try (AccountReplica account = new AccountReplica(SCHEMA)) {
            account.authorize("e1", "c1", 30);
            account.authorize("e2", "c1", 30);
            ByteWriter entry = TestReplica.beginEntry(account.time);
            for (byte[] body : List.of(
                    account.encodeEventDecision("reverse", "e1", Map.of("amount", 10)),
                    account.encodeCardLimit("l1", "c1", 50),
                    account.encodeEventDecision("reverse", "e2", Map.of("amount", 10)))) {
                account.replica.writeCommand(
                        account.replica.getState().prepareWrite(FrameType.DECIDE, new ByteReader(body)),
                        account.time,
                        entry);
            }
            account.replica.applyEntry(entry, null);
            account.replica.restartReplica(3);

            assertThat(account.readCardState("c1")).isEqualTo(Map.of("card_limit", 50L, "reversal_count", 2L));
        }
    }

    @Test
    void givesAnEventWithoutTheKeyNeitherItsAggregatesNorItsState() {
        try (AccountReplica account = new AccountReplica(SCHEMA)) {
            Answers.Outcome outcome = account.authorize("e1", null, 120);
            assertThat(outcome.reason()).isEmpty();
            assertThat(outcome.state()).containsOnlyKeys("limit");
            assertThat(account.reverse("e1", 1).reason()).isEqualTo("expression_error");
        }
        for (String member : List.of("aggregates.card.held", "state.card_limit")) {
            String text = SCHEMA.replaceFirst("!has[^\"]*", member + " >= 0").replace("state.reversal_count + 1", "1");
            try (AccountReplica account = new AccountReplica(text)) {
                assertThat(account.authorize("e1", null, 1).reason()).isEqualTo("expression_error");
                assertThat(account.reverse("e1", 1).reason()).isEqualTo("expression_error");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksALateEventAgainstTheWindowOfItsOwnTime(boolean restarts) {
        try (AccountReplica account = new AccountReplica(SCHEMA.replace("default: 150", "default: 1000"))) {
            account.authorize("e1", "c1", 100);
            account.time += 330_000;
            account.authorize("e2", "c2", 1);
            if (restarts) {
                account.restartFromCheckpoint();
            }
            assertThat(account.readAggregates(1, "a1", "c1")).containsEntry("held", 0L);
            assertThat(account.authorize("e3", "c1", 1, START_TIME + 299_999).reason())
                    .isEqualTo("card_limit");
            assertThat(account.authorize("e4", "c1", 1, START_TIME + 300_000).reason())
                    .isEmpty();
            assertThatThrownBy(() -> account.authorize("e5", "c1", 1, START_TIME + 1))
                    .hasMessageContaining("time is before the current window");
        }
    }

    /** Neither the correction of {@code declined} nor a backfill changes the outcome that an aggregate sees. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aggregatesValuesAndOutcomes(boolean backfills) {
        try (AccountReplica account = new AccountReplica(backfills ? SCHEMA : MORE_AGGREGATES)) {
            account.authorize("e1", "c1", 60, START_TIME - 7);
            account.authorize("declined", "c1", 70);
            account.decide(account.encodeEventDecision("pardon", "declined", Map.of()));
            account.replica.executeWrite(
                    FrameType.APPEND,
                    account.getRequests()
                            .encodeAppend(
                                    "unguarded", "a1", START_TIME + 1, Map.of("card", "c1", "amount", 10, "fee", 3)),
                    account.time);
            ByteWriter recorded = new ByteWriter();
            new RecordedOutcome("card_limit", null).write(recorded);
            recorded.writeBytes(account.encodeCharge("recorded", "c1", Long.MAX_VALUE, START_TIME + 2));
            account.replica.executeWrite(FrameType.APPEND_WITH_OUTCOME, recorded.toByteArray(), account.time);
            account.reverse("unguarded", 4);
            account.reverse("declined", 4);
            if (backfills) {
                account.applySchema(MORE_AGGREGATES);
                account.replica.completeBackfill(account.time);
            }
            account.restartFromCheckpoint();

            assertThat(account.readAggregates(1, "a1", "c1"))
                    .isEqualTo(Map.of(
                            "held",
                            66L,
                            "largest",
                            60L,
                            "declines",
                            2L,
                            "mean_total",
                            9.0,
                            "last_double",
                            20L,
                            "first_time",
                            START_TIME - 7));
        }
    }

    @Test
    void restoresAPrimaryKeyThatReadsTheOutcome() {
        String text = SCHEMA.replace(
                        "      card:\n        held: *held",
                        "        count: {function: count, window: 5m}\n      card:\n        held: *held")
                .replace("value: \"event.amount - event.released\"", "field: amount");
        try (AccountReplica account = new AccountReplica(text)) {
            account.authorize("e1", "c1", 60);
            account.authorize("e2", "c1", 70);
            account.restartFromCheckpoint();
            assertThat(account.readAggregates(0, "a1")).isEqualTo(Map.of("held", 60L, "count", 2L));
        }
    }

    @Test
    void switchesToALimitOnANewLocalKeyOnlyAfterItsBackfill() {
        String text = SCHEMA.replace("card: [account, card]", "card: [account, card]\n      same_card: [account, card]")
                .replace("# MORE", "\n      same_card: {attempts: {function: count, window: lifetime}}")
                .replace("aggregates.account.held + event.amount <= state.limit", "aggregates.same_card.attempts < 3");
        try (AccountReplica account = new AccountReplica(SCHEMA)) {
            account.authorize("e1", "c1", 1);
            account.authorize("e2", "c1", 1);
            account.applySchema(text);
            assertThat(account.getSchema().isPending()).isTrue();
            assertThat(account.authorize("e3", "c1", 1).reason()).isEmpty();
            account.applyRevision(account.getSchema().completeSwitch());
            assertThatThrownBy(() -> account.authorize("e4", "c1", 1))
                    .hasMessageContaining("reads [same_card.attempts]")
                    .hasFieldOrPropertyWithValue("code", ErrorCode.AGGREGATE_INCOMPLETE);
            account.replica.completeBackfill(account.time);
            account.restartFromCheckpoint();
            assertThat(account.authorize("e4", "c1", 1).reason()).isEqualTo("account_limit");

            account.applySchema(SCHEMA);
            assertThat(account.authorize("e5", "c1", 1).reason()).isEmpty();
            assertThatThrownBy(() -> account.readAggregates(2, "a1", "c1")).hasMessageContaining("has been dropped");
        }
    }
}
