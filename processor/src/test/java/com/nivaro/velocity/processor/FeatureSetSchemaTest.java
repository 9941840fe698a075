package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.SchemaConstructs;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureSetSchemaTest {
    private static final String SCHEMA = """
            streams:
              charges:
                fields: {card: string, merchant: string, country: string}
                primary_key: card
                aggregates:
                  card: {count: {function: count, window: 1h}}
                  merchant: {count: {function: count, window: 1h}}
                feature_sets: {%s}
            """;

    @Test
    void storesTheKeysInTheirDeclaredOrder() {
        Schema schema = Schema.parse(SCHEMA.formatted("both: {keys: [merchant, card]}"), "test");

        List<StreamDefinition> stored =
                Schema.parseHistory(List.of(schema.getSource())).getStreams();

        assertThat(stored.getFirst().featureSets()).containsExactly(new FeatureSetDefinition("both", List.of(1, 0)));
        assertThat(SchemaConstructs.listUsed(stored)).containsExactly("feature_sets");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a: {keys: [country]} | country is not listed under aggregates",
                "a: {keys: []} | expected 1 to 64 different keys",
                "a: {} | expected 1 to 64 different keys",
                "a: {keys: [card, card]} | expected 1 to 64 different keys",
                "a: {key: card} | unknown key"
            })
    void refusesAnInvalidSet(String declaration, String message) {
        assertThatThrownBy(() -> Schema.parse(SCHEMA.formatted(declaration), "test"))
                .isInstanceOf(SchemaException.class)
                .hasMessageContaining(message);
    }

    @Test
    void reportsTheSetsThatAVersionChanges() {
        Schema first =
                Schema.parse(SCHEMA.formatted("a: {keys: [card]}, b: {keys: [card]}, c: {keys: [card]}"), "test");
        String text = SCHEMA.formatted("a: {keys: [card]}, b: {keys: [merchant]}, d: {keys: [card]}");

        SchemaChanges changes =
                new SchemaChanges(first, first.parseSuccessor(new SchemaSource(text, false), "test"), List.of());

        assertThat(changes.getChanges())
                .extracting(change -> change.action() + " " + change.name())
                .containsExactly("change charges.b", "drop charges.c", "add charges.d");
    }
}
