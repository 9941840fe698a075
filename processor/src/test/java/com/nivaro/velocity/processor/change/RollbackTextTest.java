package com.nivaro.velocity.processor.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollbackTextTest {
    private static final String EARLIER = """
            # A comment.
            streams:
              charges:
                retention: 2h
                fields: {card: string, amount: {type: int, max: 100}}
                primary_key: card
                state: {limit: {type: int, default: 10}}
                aggregates: {card: {spend: {function: sum, field: amount, window: 1h, where: "!(event.amount < 1)"}}}
                decisions:
                  check:
                    target: key
                    require: [{condition: "aggregates.spend < state.limit", reason: old_rule}]
            """;
    private static final String PENDING = EARLIER.replace("< 1", "< 2");

    @Test
    void restoresTheDefaultOfEachFieldThatSharesAnAnchor() {
        String earlierText = """
                streams:
                  charges:
                    fields: {card: string}
                    primary_key: card
                    state: {daily: {type: int, default: 10}, monthly: {type: int, default: 300}}
                """;
        String latestText = earlierText
                .replace("card: string", "card: string, shop: {type: string, optional: true}")
                .replace("{type: int, default: 10}", "&limit {type: int, default: 50}")
                .replace("{type: int, default: 300}", "*limit");

        assertThat(rollBack(earlierText, latestText).getFirst().stateFields())
                .extracting(FieldDefinition::defaultNumber)
                .containsExactly(10L, 300L);
    }

    @Test
    void keepsTheFieldsOfEachStreamThatSharedAnAnchor() {
        String earlierText = """
                streams:
                  charges: &stream {fields: {card: string}, primary_key: card}
                  logins: *stream
                """;
        String latestText = """
                streams:
                  charges: {fields: {card: string, shop: {type: string, optional: true}}, primary_key: card}
                  logins: {fields: {card: string}, primary_key: card}
                """;

        assertThat(rollBack(earlierText, latestText))
                .extracting(stream -> stream.fields().size())
                .containsExactly(2, 1);
    }

    @Test
    void keepsTheEarlierTextIfItCanFollow() {
        String latestText = EARLIER.replace("old_rule", "new_rule");

        assertThat(RollbackText.createText(EARLIER, _ -> latestText, parseLatest(latestText)))
                .isEqualTo(EARLIER);
    }

    @Test
    void restoresTheRulesAndKeepsWhatCannotBeTakenBack() {
        String latestText = EARLIER.replace("2h", "1h")
                        .replace("max: 100}", "max: 200}, shop: {type: string, optional: true}")
                        .replace("default: 10}", "default: 20}, level: {type: int, default: 1}")
                        .replace(
                                "target: key",
                                "target: key\n        parameters: {note: {type: string, optional: true}}")
                        .replace("old_rule", "new_rule")
                + "  logins: {fields: {user: string}, primary_key: user}\n";
        Schema latest = parseLatest(latestText);

        Schema restored = latest.parseSuccessor(
                new SchemaSource(RollbackText.createText(EARLIER, _ -> latestText, latest), true), "rollback");

        StreamDefinition stream = restored.getStreams().getFirst();
        assertThat(restored.getHistory()).isEqualTo(latest.getHistory());
        assertThat(stream.decisions().getFirst().requirements().getFirst().reason())
                .isEqualTo("old_rule");
        assertThat(stream.stateFields())
                .extracting(FieldDefinition::defaultNumber)
                .containsExactly(10L, 1L);
        assertThat(stream.retentionMillis()).isEqualTo(7_200_000);
    }

    @Test
    void keepsNoRangeOfAPendingVersion() {
        String pendingText = PENDING.replace("max: 100}", "max: 200}, shop: {type: string, optional: true}")
                .replace("default: 10}", "default: 10}, level: {type: int, default: 1, max: 5}");

        StreamDefinition stream = cancelPendingVersions(
                        pendingText, pendingText.replace("default: 1, max: 5", "default: 2, max: 9"))
                .getFirst();

        assertThat(stream.fields()).extracting(FieldDefinition::name).containsExactly("card", "amount", "shop");
        assertThat(stream.fields().get(1).max()).isEqualTo(100);
        assertThat(stream.stateFields().getLast())
                .extracting(FieldDefinition::defaultNumber, FieldDefinition::max)
                .containsExactly(1L, 5L);
    }

    @Test
    void keepsAStreamOfAPendingVersionAsItServes() {
        String stream = """
                  logins:
                    fields: {user: string}
                    primary_key: user
                    decisions: {lock: {target: key, require: [{condition: "true", reason: served_rule}]}}
                """;

        StreamDefinition logins = cancelPendingVersions(
                        PENDING + stream,
                        PENDING + stream.replace("served_rule", "pending_rule") + "    retention: 6m\n")
                .getLast();

        assertThat(logins.hasRetention()).isFalse();
        assertThat(logins.decisions().getFirst().requirements().getFirst().reason())
                .isEqualTo("served_rule");
    }

    @Test
    void keepsTheParametersOfADecisionThatWasDroppedLater() {
        List<String> texts = List.of(
                EARLIER,
                EARLIER.replace(
                        "target: key", "target: key\n        parameters: {note: {type: string, optional: true}}"),
                EARLIER.substring(0, EARLIER.indexOf("    decisions:")));
        Schema latest = parseLatest(texts.get(1)).parseSuccessor(new SchemaSource(texts.get(2), false), "3.yaml");

        String text = RollbackText.createText(EARLIER, version -> texts.get((int) version - 1), latest);

        Schema restored = latest.parseSuccessor(new SchemaSource(text, true), "rollback");
        assertThat(restored.getStreams().getFirst().decisions().getFirst().parameters())
                .extracting(FieldDefinition::name)
                .containsExactly("note");
    }

    @Test
    void takesOnlyParametersFromVersionsThatNoLongerServe() {
        String first = EARLIER.replace("target: key", "target: key\n        parameters: {level: {type: int, max: 5}}");
        String stream = "  logins: {fields: {user: string}, primary_key: user, retention: 1d}\n";
        String second = first.replace("max: 5}", "max: 7}, note: {type: string, optional: true}") + stream;
        String neverServed = second.replace("max: 7", "max: 9").replace("< 1", "< 2");
        String dropping = first.substring(0, first.indexOf("    decisions:")) + stream.replace("1d", "90d");
        List<String> texts = List.of(first, second, neverServed, dropping);
        Schema latest = Schema.parse(first, "1.yaml");
        for (String text : texts.subList(1, texts.size())) {
            latest = latest.parseSuccessor(new SchemaSource(text, false), "next.yaml");
        }

        String text = RollbackText.createText(first, version -> texts.get((int) version - 1), latest);

        List<StreamDefinition> streams =
                latest.parseSuccessor(new SchemaSource(text, true), "rollback").getStreams();
        assertThat(streams.getLast().retentionMillis()).isEqualTo(90 * 86_400_000L);
        assertThat(streams.getFirst()
                        .decisions()
                        .getFirst()
                        .parameters()
                        .getFirst()
                        .max())
                .isEqualTo(7);
    }

    @Test
    void takesAParameterOfAPendingVersionForPartOfWhatServes() {
        String serving = EARLIER.replace("old_rule", "new_rule");
        String pending = serving.replace("< 1", "< 2")
                .replace("target: key", "target: key\n        parameters: {note: {type: string, optional: true}}");
        Schema latest = parseLatest(serving)
                .parseSuccessor(new SchemaSource(pending, false), "3.yaml")
                .parseSuccessor(new SchemaSource(pending, false), "4.yaml");

        for (String storedText : List.of(pending, "")) {
            List<String> texts = List.of(EARLIER, serving, storedText, pending);
            String text = RollbackText.createText(serving, version -> texts.get((int) version - 1), latest);

            assertThat(latest.parseSuccessor(new SchemaSource(text, true), "rollback")
                            .getRollbackVersion())
                    .isOne();
        }
    }

    @Test
    void appliesTheWiderRangesOfACancelledVersionThatIsNamed() {
        String first = EARLIER.replace("max: 100", "min: 0, max: 100")
                .replace("target: key", "target: key\n        parameters: {level: {type: int, max: 5}}");
        String cancelled = first.replace("min: 0, max: 100", "max: 900")
                .replace("max: 5", "max: 9")
                .replace("< 1", "< 2");
        String last = first.substring(0, first.indexOf("    decisions:"))
                .replace("max: 100}", "max: 100}, shop: {type: string, optional: true}");
        List<String> texts = List.of(first, cancelled, last);
        Schema latest = Schema.parse(first, "1.yaml")
                .parseSuccessor(new SchemaSource(cancelled, false), "2.yaml")
                .parseSuccessor(new SchemaSource(last, false), "3.yaml");

        String text = RollbackText.createText(cancelled, version -> texts.get((int) version - 1), latest);

        StreamDefinition stream = latest.parseSuccessor(new SchemaSource(text, true), "rollback")
                .getDeclaredStreams()
                .getFirst();
        assertThat(stream.fields().get(1))
                .extracting(FieldDefinition::min, FieldDefinition::max)
                .containsExactly(Long.MIN_VALUE, 900L);
        assertThat(stream.decisions().getFirst().parameters().getFirst().max()).isEqualTo(9);
    }

    @Test
    void replacesACompactedPendingTextOnlyWithOneThatDeclaresWhatServes() {
        String firstText = PENDING.replace("max: 100}", "max: 100}, tip: {type: int, default: 0, max: 5}");

        assertThat(cancelPendingVersions(firstText, firstText.replace("< 2", "< 3"), "")
                        .getFirst()
                        .fields()
                        .getLast()
                        .max())
                .isEqualTo(5);
        assertThatThrownBy(() -> cancelPendingVersions(firstText, firstText.replace("max: 5", "max: 9"), ""))
                .hasMessageContainingAll("compacted", "charges.tip");
    }

    @Test
    void refusesAVersionWhoseYamlTagInvertedAFilter() {
        String defective = EARLIER.replace("\"!(event.amount < 1)\"", "! event.amount < 1");

        assertThatThrownBy(() -> RollbackText.createText(defective, _ -> EARLIER, parseLatest(EARLIER)))
                .isInstanceOf(SchemaException.class);
    }

    private static List<StreamDefinition> rollBack(String earlierText, String latestText) {
        Schema latest =
                Schema.parse(earlierText, "1.yaml").parseSuccessor(new SchemaSource(latestText, false), "2.yaml");
        return latest.parseSuccessor(
                        new SchemaSource(RollbackText.createText(earlierText, _ -> latestText, latest), true),
                        "rollback")
                .getStreams();
    }

    private static List<StreamDefinition> cancelPendingVersions(String firstText, String secondText) {
        return cancelPendingVersions(firstText, secondText, firstText);
    }

    private static List<StreamDefinition> cancelPendingVersions(
            String firstText, String secondText, String storedFirstText) {
        Schema latest = parseLatest(firstText).parseSuccessor(new SchemaSource(secondText, false), "3.yaml");
        assertThat(latest.isPending()).isTrue();
        List<String> texts = List.of(EARLIER, storedFirstText, secondText);
        String text = RollbackText.createText(EARLIER, version -> texts.get((int) version - 1), latest);
        return latest.parseSuccessor(new SchemaSource(text, true), "rollback").getStreams();
    }

    private static Schema parseLatest(String text) {
        return Schema.parse(EARLIER, "1.yaml").parseSuccessor(new SchemaSource(text, false), "2.yaml");
    }
}
