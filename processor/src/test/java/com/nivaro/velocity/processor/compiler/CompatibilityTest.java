package com.nivaro.velocity.processor.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which versions may follow each other, and the ids that they give. */
class CompatibilityTest {
    private static final String TEXT = """
            streams:
              charges:
                fields:
                  card: {type: string, sensitive: true}
                  shop: string
                  city: {type: string, default: none}
                  amount: {type: int, min: 0}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                retention: 30d
                composite_keys: {pair: [card, shop]}
                aggregates: {pair: {total: {function: count, window: 5m}}}
                state: {limit: {type: int, default: 5}}
                decisions:
                  refund: {target: event, parameters: {amount: int}}
              logins: {fields: {user: string}, primary_key: user}
            """;
    private static final Schema FIRST = Schema.parse(TEXT, "s.yaml");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            primary_key: card        | primary_key: shop               | 9: primary_key: cannot change from card
            shop: string             | shop: int                       | 5: shop: type cannot change from string
            sensitive: true          | sensitive: false                | 4: card: sensitive cannot change
            shop: string             | store: string                   | 2: charges: field shop cannot be removed
            default: none            | default: other                  | 6: city: default cannot change
            default: none            | optional: true                  | 6: city: cannot change between required
            min: 0                   | min: 1                          | 7: amount: the range from min=0
            [card, shop]             | [shop, card]                    | 12: pair: the fields of a key cannot change
            {limit:                  | {ceiling:                       | 2: charges: state field limit cannot be removed
            target: event            | target: key                     | 15: target: cannot change
            {amount: int}            | {amount: int, note: string}     | 15: note: needs a default or optional
            {user: string}           | {user: string, page: string}    | 16: page: needs a default or optional
            logins:                  | sessions:                       | 1: schema: stream logins cannot be removed
            """)
    void refusesAnUnsafeChangeWithItsLine(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parseSuccessor(FIRST, TEXT.replace(original, replacement)))
                .isInstanceOf(SchemaException.class)
                .hasMessageStartingWith("s.yaml:" + expectedMessage);
    }

    @Test
    void keepsIdsWhateverTheOrderOfDeclarations() {
        Schema second = parseSuccessor(FIRST, """
                streams:
                  added: {fields: {k: string}, primary_key: k}
                  logins: {fields: {user: string}, primary_key: user}
                  charges:
                    mutable_fields: {flagged: {type: bool, default: false}, refunded: {type: int, default: 0}}
                    fields: {device: {type: string, optional: true}, amount: int, city: {type: string, default: none},
                             shop: string, card: {type: string, sensitive: true}}
                    primary_key: card
                    retention: 7d
                    aggregates: {shop: {total: {function: count, window: 5m}}, device: {total: {function: count, window: 5m}}}
                    state: {used: {type: int, default: 0}, limit: {type: int, default: 9}}
                    decisions: {check: {target: key}}
                """);
        assertThat(second.getStreams())
                .extracting(StreamDefinition::name)
                .containsExactly("charges", "logins", "added");
        StreamDefinition stream = second.getStreams().getFirst();
        assertThat(stream.fields())
                .extracting(FieldDefinition::name)
                .containsExactly("card", "shop", "city", "amount", "refunded", "device", "flagged");
        assertThat(stream.stateFields()).extracting(FieldDefinition::name).containsExactly("limit", "used");
        assertThat(stream.keys()).extracting(KeyDefinition::name).containsExactly("card", "pair", "shop", "device");
        assertThat(stream.keys()).extracting(KeyDefinition::isDropped).containsExactly(false, true, false, false);
        assertThat(stream.keys()).extracting(KeyDefinition::limitsValues).containsExactly(true, true, false, true);
        assertThat(stream.decisions()).extracting(DecisionDefinition::name).containsExactly("refund", "check");
        assertThat(stream.decisions()).extracting(DecisionDefinition::isDropped).containsExactly(true, false);
        assertThat(new SchemaChanges(FIRST, second, List.of()).getChanges())
                .extracting(change -> change.action() + " " + change.name())
                .contains(
                        "add added",
                        "change charges.amount",
                        "drop charges.pair.total",
                        "add charges.shop",
                        "drop charges.refund",
                        "change charges.limit");
    }

    @Test
    void reportsDeepNestingAsAMistake() {
        assertThatThrownBy(() -> parseSuccessor(FIRST, "[".repeat(60_000))).isInstanceOf(SchemaException.class);
    }

    private static Schema parseSuccessor(Schema schema, String text) {
        return schema.parseSuccessor(new SchemaSource(text, false), "s.yaml");
    }
}
