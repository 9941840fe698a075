package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays exports whose rows are not simply those of live traffic, in order. */
class ReplayHistoryTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long MINUTE = 60_000;
    private static final long DAY = 1440 * MINUTE;
    private static final String APPROVED = ",\"_decision\":\"authorize\",\"_outcome\":\"approved\"";
    private static final String SCHEMA = """
            streams:
              charges:
                fields: {card: string, merchant: {type: string, optional: true}, amount: {type: int, min: 0}}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                local_keys: {card_merchant: [card, merchant]}
                state:
                  limit: {type: int, default: 1000}
                  blocked: {type: bool, default: false, key: card_merchant}
                  refund_count: {type: int, default: 0}
                aggregates:
                  card:
                    spend_1m: {function: sum, field: amount, window: 1m}
                    count_1h: {function: count, window: 1h}
                    count_30d: {function: count, window: 30d, resolution: 1d}
                    refunded: {function: sum, field: refunded, window: lifetime}
                    last_time: {function: last, field: time, window: 30d}
                  merchant: {count_1h: {function: count, window: 1h}}
                decisions:
                  authorize:
                    target: append
                    require:
                      - {condition: "!has(state.blocked) || !state.blocked", reason: blocked}
                      - {condition: "aggregates.spend_1m + event.amount <= state.limit", reason: over_limit}
                  refund:
                    target: event
                    durability: archive
                    require: [{condition: "state.refund_count < 3", reason: too_many}]
                    update: {refunded: "event.amount", refund_count: "state.refund_count + 1"}
                  set_limit: {target: key, parameters: {limit: int}, update: {limit: "params.limit"}}
            """;

    @TempDir
    Path directory;

    @Test
    void givesImportedHistoryTheFeaturesOfTheImportedFile() throws IOException {
        var random = new Random(1);
        var imported = new StringBuilder("id,time,card,merchant,amount\n");
        List<String> members = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            long time = NOW - 20 * DAY + 5 * MINUTE * index + random.nextLong(MINUTE);
            Object[] values = {index, time, random.nextInt(10), random.nextInt(3), random.nextInt(900)};
            imported.append("e%s,%s,c%s,m%s,%s\n".formatted(values));
            members.add(
                    "\"id\":\"e%s\",\"time\":%s,\"card\":\"c%s\",\"merchant\":\"m%s\",\"amount\":%s".formatted(values));
        }
        Collections.shuffle(members, random);
        var export = new StringBuilder();
        for (int index = 0; index < members.size(); index++) {
            export.append("{\"_kind\":\"event\",%s,\"_log_time\":%s}\n".formatted(members.get(index), NOW + index));
        }

        for (String options : List.of("", "--decision authorize")) {
            ReplayRun expected = replay(imported.toString(), options);
            String expectedSummary = expected.result().getOutput().split(" in ", -1)[0];
            List<String> expectedRows = Files.readAllLines(expected.output());
            System.setProperty("velocity.replayRunBytes", "30000");
            try {
                ReplayRun actual = replay(export.toString(), options);

                assertThat(actual.result().getOutput()).startsWith(expectedSummary);
                assertThat(Files.readAllLines(actual.output())).hasSize(3000).isEqualTo(expectedRows);
            } finally {
                System.clearProperty("velocity.replayRunBytes");
            }
        }
    }

    @Test
    void keepsTheOnlineFeaturesOfTheEventsAroundAnImport() throws IOException {
        String export = formatEvent("before", NOW - 50 * MINUTE, NOW - 50 * MINUTE, 1, APPROVED)
                + formatEvent("during", NOW - 10 * MINUTE, NOW - 10 * MINUTE, 1, APPROVED)
                + formatEvent("recorded", NOW - 30 * MINUTE, NOW, 5000, APPROVED)
                + formatEvent("late", NOW - 20 * MINUTE, NOW, 1, "")
                + formatEvent("after", NOW + MINUTE, NOW + MINUTE, 1, APPROVED);

        ReplayRun run = replay(export, "");

        assertThat(run.readColumns("id", "_outcome", "card__count_1h"))
                .containsExactly(
                        "recorded approved 1", "late  2", "before approved 0", "during approved 1", "after approved 4");
        assertThat(run.result().output()).startsWith("5 events (0 declined), 0 decisions, 0 changed outcomes");
        assertThat(replay(export, "--decision authorize").readColumns("id", "_outcome", "card__count_1h"))
                .contains("recorded declined 1", "late approved 1", "after approved 3");
    }

    @Test
    void keepsARecordedOutcomeThatTheGuardCannotCheck() throws IOException {
        String export = formatEvent("e1", NOW - 10 * MINUTE, NOW - 10 * MINUTE, 1, APPROVED)
                + formatEvent("e2", NOW - 4 * MINUTE, NOW, 5000, APPROVED)
                + formatEvent("e3", NOW, NOW, 1, APPROVED);

        assertThat(replay(export, "").readColumns("_outcome", "card__count_1h"))
                .containsExactly("approved 0", "approved 1", "approved 2");
    }

    /** Nothing marks a recorded outcome, so this one looks like the decision of a rule that has changed. */
    @Test
    @ExpectedToFail(message = "a recent recorded outcome")
    void keepsARecordedOutcomeThatTheGuardCanStillCheck() throws IOException {
        String export = formatEvent("e1", NOW - 30_000, NOW, 5000, APPROVED);

        assertThat(replay(export, "").readColumns("_outcome"))
                .as("a recent recorded outcome")
                .containsExactly("approved");
    }

    @Test
    void appliesArchivedDecisions() throws IOException {
        var export = new StringBuilder();
        // More outcomes than may wait for an archive.
        for (int index = 0; index < 20_000; index++) {
            export.append(formatRefund("absent" + index, "").replace("\"c\"", "\"other\""));
        }
        export.append(formatEvent("e1", NOW, NOW, 7, "") + formatRefund("e1", "") + formatEvent("e2", NOW, NOW, 1, ""));

        assertThat(replay(export.toString(), "").readColumns("card__refunded")).containsExactly("0", "7");
    }

    @Test
    void takesTheStateFromBeforeTheFileFromItsOutcomes() throws IOException {
        String export = formatEvent("e1", NOW, NOW, 2000, APPROVED + formatState("limit", 5000))
                + formatEvent(
                        "e2",
                        NOW,
                        NOW,
                        1,
                        ",\"merchant\":\"m\",\"_decision\":\"authorize\",\"_outcome\":\"declined\",\"_reason\":\"blocked\""
                                + formatState("blocked", true))
                + formatEvent("e3", NOW, NOW, 900, APPROVED + ",\"_state__limit\":1000,\"_nondefault_state\":\"-\"")
                        .replace("\"c\"", "\"other\"");

        assertThat(replay(export, "").readColumns("_reason")).containsExactly("", "blocked", "");
        // A new default applies to the keys that had the old one.
        assertThat(ReplayRun.replayText(directory, SCHEMA.replace("1000", "500"), export, "")
                        .readColumns("_reason"))
                .containsExactly("", "blocked", "over_limit");
    }

    @Test
    void continuesACounterThatRowsOutsideTheFileHaveRaised() throws IOException {
        String export = formatEvent("e1", NOW, NOW, 1, "")
                + formatEvent("e2", NOW, NOW, 20, "")
                + formatRefund("e1", formatState("refund_count", 2))
                + formatRefund("expired", formatState("refund_count", 3))
                + formatRefund("e2", formatState("refund_count", 3))
                        .replace("\"approved\"", "\"declined\",\"_reason\":\"too_many\"")
                + formatEvent("e3", NOW, NOW, 1, "");

        ReplayRun run = replay(export, "");

        assertThat(run.readColumns("card__refunded")).containsExactly("0", "0", "1");
        assertThat(run.result().output()).contains("3 decisions, 0 changed outcomes");
        assertThat(ReplayRun.replayText(directory, SCHEMA.replace("count < 3", "count > 0"), export, "")
                        .getRefusal())
                .contains("line 3", "refund_count", "export without --from");
    }

    @Test
    void takesTheStateOfExpiredEventsThatFollowAnEarlierDecision() throws IOException {
        String schema = SCHEMA.replace(
                "over_limit}\n", "over_limit}\n        update: {limit: \"state.limit - event.amount\"}\n");
        String export =
                ("{\"_kind\":\"decision\",\"card\":\"c\",\"_log_time\":%s,\"_decision\":\"set_limit\",\"_idempotency_key\":\"s\","
                                        + "\"_outcome\":\"approved\",\"_params__set_limit__limit\":5000%s}\n")
                                .formatted(NOW - DAY, formatState("limit", 5000))
                        + formatEvent("e1", NOW, NOW, 50, APPROVED + formatState("limit", 50))
                        + formatEvent(
                                "e2",
                                NOW,
                                NOW,
                                200,
                                APPROVED.replace("approved", "declined") + formatState("limit", 50));

        assertThat(ReplayRun.replayText(directory, schema, export, "").readColumns("_outcome"))
                .containsExactly("approved", "declined");
    }

    @Test
    void keepsTheOutcomeOfAGuardThatHasResetUnknownState() throws IOException {
        String schema = SCHEMA.replace("over_limit}\n", "over_limit}\n        update: {limit: \"1000\"}\n");
        String reset = APPROVED + ",\"_state__limit\":1000,\"_nondefault_state\":\"-\"";
        String export = formatEvent("e1", NOW, NOW, 5000, reset) + formatEvent("e2", NOW + DAY, NOW + DAY, 5000, reset);

        ReplayRun run = ReplayRun.replayText(directory, schema, export, "");

        assertThat(run.readColumns("_outcome")).containsExactly("approved", "declined");
        assertThat(run.rejections()).contains("1 rows have kept their recorded key state");
    }

    @Test
    void stopsIfAMutableValueDependsOnUnknownState() throws IOException {
        String schema = SCHEMA.replace(
                "over_limit}\n", "over_limit}\n        update: {refunded: \"state.limit\", limit: \"event.amount\"}\n");
        String export = formatEvent("e1", NOW, NOW, 5, APPROVED + formatState("limit", 5) + ",\"_new__refunded\":1000");

        assertThat(ReplayRun.replayText(directory, schema, export, "").readColumns("id"))
                .containsExactly("e1");
        assertThat(ReplayRun.replayText(directory, schema, export.replace(":1000", ":7"), "")
                        .getRefusal())
                .contains("line 1", "depends on the state limit");
    }

    @Test
    void refusesAnExportThatIsSortedByTimeButNotOneThatIsJoined() throws IOException {
        String first = formatEvent("e1", NOW - 1000, NOW - 1000, 7, ",\"_partition\":0,\"_offset\":1");
        String refund = formatRefund("e1", ",\"_partition\":0,\"_offset\":2");
        String second = formatEvent("e2", NOW + 1000, NOW + 1000, 1, ",\"_partition\":0,\"_offset\":3");
        String late = formatEvent("late", NOW - 500, NOW + 2000, 1, ",\"_partition\":0,\"_offset\":4");

        for (String export : List.of(refund + first + second, first + second + refund)) {
            assertThat(replay(export, "").getRefusal()).contains("has been reordered");
            assertThat(replay(export.replace("_offset", "number"), "").getRefusal())
                    .contains("has been reordered");
        }
        assertThat(replay(first + late + refund + second, "").readColumns("id", "card__refunded"))
                .contains("e1 0", "e2 7");
    }

    @Test
    void givesHistoryTheEarlierEventsThatWereLessLate() throws IOException {
        String export =
                formatEvent("e1", NOW, NOW + 55_000, 1, "") + formatEvent("e2", NOW + 1000, NOW + 63_000, 1, "");

        assertThat(replay(export, "").readColumns("id", "card__count_1h")).containsExactlyInAnyOrder("e1 0", "e2 1");
    }

    @Test
    void takesTheStateOfADecisionWhoseWindowReachesBeforeTheFile() throws IOException {
        String schema = SCHEMA.replace(
                "set_limit: {", "set_limit: {require: [{condition: \"aggregates.count_1h > 2\", reason: new_card}], ");
        String decision =
                "{\"_kind\":\"decision\",\"card\":\"c\",\"_log_time\":%s,\"_decision\":\"set_limit\",\"_idempotency_key\":\"s%1$s\","
                        + "\"_outcome\":\"approved\",\"_params__set_limit__limit\":%s%s}\n";
        String export = formatEvent("e1", NOW, NOW, 1, "")
                + decision.formatted(NOW + MINUTE, 5000, formatState("limit", 5000))
                + formatEvent("e2", NOW + DAY, NOW + DAY, 2000, APPROVED + formatState("limit", 5000))
                // The file has this one's whole window, so the schema's rule declines it.
                + decision.formatted(NOW + DAY, 9, formatState("limit", 9))
                + formatEvent("e3", NOW + DAY, NOW + DAY, 2000, APPROVED + formatState("limit", 9));

        assertThat(ReplayRun.replayText(directory, schema, export, "").readColumns("_outcome"))
                .containsExactly("", "approved", "approved");
    }

    @Test
    void stopsAtStateThatNoRowExplainsUnlessTheDefaultHasChanged() throws IOException {
        String usual = formatEvent("e1", NOW, NOW, 900, APPROVED + ",\"_state__limit\":1000")
                .replace("\"c\"", "\"other\"");
        String raised = formatEvent("e2", NOW, NOW, 2000, APPROVED + ",\"_state__limit\":5000");

        assertThat(replay(usual + raised, "").getRefusal()).contains("line 2", "the state limit that no earlier row");
        assertThat(ReplayRun.replayText(directory, SCHEMA.replace("1000", "500"), usual, "")
                        .readColumns("_outcome"))
                .containsExactly("declined");
    }

    @Test
    void leavesNoFileIfARowOfAnExportIsRejected() throws IOException {
        String export = formatEvent("e1", NOW, NOW, 1, "") + formatEvent("e2", NOW, NOW, -1, "");

        assertThat(replay(export, "").getRefusal()).contains("line 2", "amount");
    }

    @Test
    void followsARepairOfTheClocksIfTheEventsHaveRightTimes() throws IOException {
        for (long aheadMillis : List.of(30_000L, 10 * MINUTE)) {
            String export = formatEvent("e1", NOW, NOW + aheadMillis, 1, "")
                    + formatEvent("e2", NOW + 1000, NOW + 1001, 20, "")
                    + formatEvent("e3", NOW + 2000, NOW + 2001, 300, "");

            assertThat(replay(export, "").readColumns("id", "card__spend_1m"))
                    .containsExactlyInAnyOrder("e1 0", "e2 1", "e3 21");
        }
    }

    @Test
    void refusesEventsThatHaveGotTheirTimesFromWrongClocks() throws IOException {
        String export = formatEvent("e1", NOW + 10 * MINUTE, NOW + 10 * MINUTE, 1, "")
                + formatEvent("e2", NOW, NOW + 1, 20, "");

        assertThat(replay(export, "--max-lateness 1h").getRefusal())
                .contains("line 2 is 600 s behind", "--from 2027-01-15T08:10:00.001Z");
    }

    private ReplayRun replay(String input, String options) throws IOException {
        return ReplayRun.replayText(directory, SCHEMA, input, options);
    }

    private static String formatEvent(String id, long time, long logTime, long amount, String members) {
        return "{\"_kind\":\"event\",\"id\":\"%s\",\"time\":%s,\"_log_time\":%s,\"card\":\"c\",\"amount\":%s%s}\n"
                .formatted(id, time, logTime, amount, members);
    }

    private static String formatRefund(String id, String members) {
        return ("{\"_kind\":\"decision\",\"id\":\"%1$s\",\"card\":\"c\",\"_log_time\":%2$s,\"_decision\":\"refund\","
                        + "\"_idempotency_key\":\"r-%1$s\",\"_outcome\":\"approved\"%3$s}\n")
                .formatted(id, NOW, members);
    }

    private static String formatState(String name, Object value) {
        return ",\"_state__%1$s\":%2$s,\"_nondefault_state\":\"%1$s\"".formatted(name, value);
    }
}
