package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.expression.Expression;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes that release 0.1.0 accepted: a new schema is refused, and a stored one keeps its meaning. */
class SchemaDefectTest {
    private static final String TEMPLATE = """
            streams:
              transactions:
                fields:
                  card: {type: string, sensitive: true}
                  device: {type: string, sensitive: true, optional: true}
                  country: string
                  flag: bool
                primary_key: card
                state:
                  note: {type: string, optional: true}
                  bound_device: {type: string, sensitive: true, optional: true}
                aggregates:
                  card:
                    last_device: {function: last, field: device, window: 1h}
                    devices: {function: count_distinct, field: device, window: 1h}
                    filtered:
                      function: count
                      window: 1h
                      where: FILTER
                decisions:
                  check:
                    target: append
                    parameters: {card: {type: string, sensitive: true}, text: string}
                    require:
                      - reason: refused
                        condition: CONDITION
                    update: {UPDATE}
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "event.card.startsWith('4111')",
                "event.card == '4111'",
                "event.card != params.text",
                "!(event.card in ['4111', '4112'])",
                "event.card in [params.card, '4111']",
                "event.country in [event.card]",
                "event.card in {'4111': true}",
                "{'4111': true}[params.card]",
                "size(event.device) == 16",
                "int(event.card) > 4111",
                "event.card < params.card",
                "event.card + '' == params.card",
                "aggregates.last_device == '4111'",
                "state.bound_device.endsWith('4111')",
                "(event.flag ? event.card : '4111') == params.card",
                "[event.card][0] == '4111'",
                "[event][0].card == '4111'",
                "{'a': event.card}.a == '4111'"
            })
    void refusesATestOfAHash(String condition) {
        assertDefect(formatCondition('"' + condition + '"'), "is sensitive", "a field of its own");
    }

    @Test
    void refusesAHashInAFilterAndInAClearField() {
        assertDefect(formatSchema("event.card.startsWith('4111')", "event.flag", ""), "where: event.card is sensitive");
        assertDefect(formatSchema("event.flag", "event.flag", "note: event.card"), "sensitive: true");
        assertDefect(formatSchema("event.flag", "event.flag", "bound_device: \"'4111'\""), "must come from");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "event.card == params.card",
                "has(event.device) && event.device != aggregates.last_device",
                "event.device in [state.bound_device, aggregates.last_device]",
                "(event.flag ? event.card : event.device) == params.card",
                "aggregates.devices < 3"
            })
    void acceptsComparisonsOfHashes(String condition) {
        String text = formatSchema("has(event.device)", '"' + condition + '"', "bound_device: event.device");
        assertThat(compileSchema(text, false).defects()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "! event.flag",
                "! (event.flag || event.country == 'US')",
                "! event.flag && event.country == 'US'",
                "!has(event.device) has(event.device)",
                "!<x> event.flag",
                "! \"event.flag\"",
                ">\n              event.flag // first\n              && event.country == 'US'",
                "event.flag // first\n              && event.country == 'US'",
                "\"event.flag // first\n              && event.country == 'US'\""
            })
    void refusesYamlSyntaxThatChangesAnExpression(String value) {
        assertDefect(formatCondition(value), "YAML");
        assertDefect(formatSchema(value, "event.flag", ""), "YAML");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"!event.flag\"",
                "!!str event.flag",
                "&rule event.flag",
                "event.flag // only line",
                ">\n              !event.flag // only line",
                "|\n              event.flag // first\n              && event.country == 'US'",
                ">\n              event.flag\n              && event.country == 'http://a'"
            })
    void acceptsYamlSyntaxThatKeepsAnExpression(String value) {
        assertThat(compileSchema(formatCondition(value), false).defects()).isEmpty();
    }

    @Test
    void keepsTheInvertedMeaningOfAStoredSchema() {
        assertThat(getCondition(compileSchema(formatCondition("! event.flag"), true)))
                .isEqualTo(getCondition(compileSchema(formatCondition("event.flag"), false)));
    }

    private static void assertDefect(String text, String... messageParts) {
        assertThatThrownBy(() -> compileSchema(text, false))
                .isInstanceOf(SchemaException.class)
                .hasMessageContainingAll(messageParts)
                .hasMessageNotContaining("4111");
        assertThat(compileSchema(text, true).defects())
                .singleElement()
                .asString()
                .startsWith("line ")
                .contains(messageParts)
                .doesNotContain("4111");
    }

    private static Expression getCondition(CompiledSchema schema) {
        DecisionDefinition decision = schema.streams().getFirst().decisions().getFirst();
        return decision.requirements().getFirst().condition();
    }

    private static String formatCondition(String condition) {
        return formatSchema("event.flag", condition, "");
    }

    private static String formatSchema(String filter, String condition, String update) {
        return TEMPLATE.replace("FILTER", filter)
                .replace("CONDITION", condition)
                .replace("UPDATE", update);
    }

    @Test
    void tellsClientsThatOnlyAStreamOfRelease010MayHaveQuotedKeys() {
        String text =
                "streams: {s: {fields: {k: string}, primary_key: k, aggregates: {k: {n: {function: count, window: 5m}}}}}";
        for (boolean isLegacy : List.of(false, true)) {
            assertThat(compileSchema(text, isLegacy)
                            .streams()
                            .getFirst()
                            .toDescriptor()
                            .mayHaveQuotedKeys())
                    .isEqualTo(isLegacy);
        }
    }

    private static CompiledSchema compileSchema(String text, boolean isLegacy) {
        return SchemaCompiler.compileSchema(text, "test.yaml", List.of(), isLegacy);
    }
}
