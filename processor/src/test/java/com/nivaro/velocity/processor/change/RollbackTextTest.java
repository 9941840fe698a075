package com.nivaro.velocity.processor.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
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

    @Test
    void keepsTheEarlierTextIfItCanFollow() {
        String latestText = EARLIER.replace("old_rule", "new_rule");

        assertThat(RollbackText.createText(EARLIER, latestText, parseLatest(latestText)))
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
                new SchemaSource(RollbackText.createText(EARLIER, latestText, latest), true), "rollback");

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
    void refusesAVersionWhoseYamlTagInvertedAFilter() {
        String defective = EARLIER.replace("\"!(event.amount < 1)\"", "! event.amount < 1");

        assertThatThrownBy(() -> RollbackText.createText(defective, EARLIER, parseLatest(EARLIER)))
                .isInstanceOf(SchemaException.class);
    }

    private static Schema parseLatest(String text) {
        return Schema.parse(EARLIER, "1.yaml").parseSuccessor(new SchemaSource(text, false), "2.yaml");
    }
}
