package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.AccountReplica.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.change.RollbackText;
import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.SchemaConstructs;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How schemas with local keys, computed values and {@code if_missing} are compiled, stored and changed. */
class LocalKeySchemaTest {
    private static final String PLAIN_SCHEMA = """
            streams:
              transactions:
                fields: {account: string, card: string}
                primary_key: account
            """;

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            [account, card] | [card, account] | the first field of a local key must be the primary key, account
            [account, card] | [account] | expected 2 to 4 different fields
            [account, card] | [account, amount] | a key must be an immutable string field
            card: [account, card] | fee: [account, card] | a local key can have only the name of its last field
            card: [account, card] | unused: [account, card] | not listed under aggregates, and no field under state has it
            held: &held | card: &held | aggregates.card would be ambiguous
            100, key: card | 100, key: fee | fee is neither the primary key nor declared under local_keys
            amount: int} | amount: {type: int, key: card}} | key: unknown key
            pardon: {target: event, | pardon: {target: event, key: card, | only a decision with target: key has it
            target: append | target: append\\n        if_missing: reject_event | only a decision with target: event can miss
            if_missing: reject_event | if_missing: wait | unknown rule 'wait'; expected reject_event
            \\n        key: card | `` | sees the local key card only with key: card
            pardon: {target: event, update: {declined: "false"}} | pardon: {target: key, update: {card_limit: "1"}} | only with key: card
            aggregates.account.held + | [aggregates.card][0].held + | can be read only as aggregates.card.NAME
            aggregates.account.held + | [aggregates][0].card.held + | can be read only as aggregates.card.NAME
            aggregates.account.held + | aggregates.card.spend + | undefined field 'spend'
            !has(event.card) | outcome.approved | undeclared reference to 'outcome'
            held: *held | held: {function: sum, field: amount, value: "1", window: 5m} | either a field or a value
            held: *held | held: {function: count, value: "1", window: 5m} | value: unknown key
            held: *held | held: {function: sum, value: "1.5", window: 5m} | has type double; expected int
            held: *held | held: {function: max, value: event.released, window: 5m} | max cannot depend on a mutable field
            held: *held | held: {function: avg, field: time, window: 5m} | avg needs an int or bool field, which time is not
            held: *held | held: {function: max, field: amount, window: 5m, where: event.declined} | use outcome.approved
            """)
    void refusesAMistake(String original, String replacement, String expectedMessage) {
        String text = SCHEMA.replace(original.replace("\\n", "\n"), replacement.replace("\\n", "\n"));
        assertThatThrownBy(() -> Schema.parse(text, "test.yaml"))
                .isInstanceOf(SchemaException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void explainsThatADecisionSeesNoSecondaryKey() {
        String text = PLAIN_SCHEMA + """
                    aggregates: {card: {count: {function: count, window: 5m}}}
                    decisions: {check: {target: append, require: [{condition: aggregates.card.count < 5, reason: limit}]}}
                """;
        assertThatThrownBy(() -> Schema.parse(text, "test.yaml")).hasMessageContaining("card is a secondary key");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", textBlock = """
            default: 150 | default: 150, key: card | limit: key cannot change
            target: key | target: key, key: card | key cannot change from account
            composite_keys | local_keys | cannot move between composite_keys and local_keys
            """)
    void refusesAChangeOfAKey(String original, String replacement, String expectedMessage) {
        String text = PLAIN_SCHEMA + """
                    composite_keys: {pair: [account, card]}
                    state: {limit: {type: int, default: 150}}
                    aggregates: {pair: {count: {function: count, window: 5m}}}
                    decisions: {inspect: {target: key}}
                """;
        String next = original.equals("composite_keys")
                ? text.replace(original, replacement)
                : text.replace(original, replacement)
                        .replace(
                                "state: {",
                                "local_keys: {card: [account, card]}\n    state: {other: {type: int, default: 0, key: card}, ");
        assertThatThrownBy(() -> parseSuccessor(Schema.parse(text, "test.yaml"), next))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void storesEveryConstructAndTellsClientsTheLocalKeys() {
        Schema schema = Schema.parse(SCHEMA, "test.yaml");
        Schema decoded = Schema.parseHistory(List.of(schema.getSource().withoutText()));
        assertThat(SchemaConstructs.listUsed(decoded.getStreams()))
                .containsExactlyInAnyOrder(
                        "local_keys", "value", "outcome.approved", "if_missing", "aggregates.KEY.NAME");
        assertThat(new SchemaChanges(decoded, parseSuccessor(decoded, SCHEMA), List.of()).getChanges())
                .isEmpty();

        ByteWriter frame = new ByteWriter();
        decoded.getDescriptor().write(frame);
        decoded.getDescriptor().writeTrailer(frame);
        decoded.getDescriptor().writeExtension(frame);
        ByteReader reader = new ByteReader(frame.toByteArray());
        assertThat(SchemaDescriptor.read(reader).readTrailer(reader).readExtension(reader))
                .isEqualTo(schema.getDescriptor());
        assertThat(SchemaConstructs.listUsed(
                        Requests.loadSchema("fraud-rules.yaml").getStreams()))
                .isEmpty();
    }

    @Test
    void keepsALocalKeyWithStateThroughARollback() {
        String text = PLAIN_SCHEMA + """
                    local_keys: {card: [account, card], other: [account, card]}
                    state: {blocked: {type: bool, default: false, key: card}}
                    aggregates: {other: {count: {function: count, window: 5m}}}
                """;
        Schema first = Schema.parse(PLAIN_SCHEMA, "test.yaml");
        Schema second = parseSuccessor(first, text);
        Schema third = parseSuccessor(
                second, RollbackText.createText(PLAIN_SCHEMA, version -> version == 1 ? PLAIN_SCHEMA : text, second));

        assertThat(listChanges(first, second)).contains("add key transactions.card", "add key transactions.other");
        assertThat(listChanges(second, third))
                .containsExactly("drop key transactions.other", "drop aggregate transactions.other.count");
    }

    private static List<String> listChanges(Schema before, Schema after) {
        return new SchemaChanges(before, after, List.of())
                .getChanges().stream()
                        .map(change -> String.join(" ", change.action(), change.kind(), change.name()))
                        .toList();
    }

    private static Schema parseSuccessor(Schema schema, String text) {
        return schema.parseSuccessor(new SchemaSource(text, false), "next.yaml");
    }
}
