package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
    private static final String VALID = """
            streams:
              transactions:
                fields:
                  card: string
                  merchant: {type: string, optional: true}
                  amount: {type: int, min: 0, max: 99}
                  online: {type: bool, default: true}
                  issued: timestamp
                mutable_fields:
                  refunded: {type: int, default: 0}
                primary_key: card
                aggregates:
                  merchant:
                    count_1d: {function: count, window: 1d}
                  card:
                    spend_5m: {function: sum, field: amount, window: 5m}
                decisions:
                  refund:
                    target: event
                    parameters: {amount: {type: int, min: 1}}
                    require:
                      - {condition: "params.amount <= event.amount", reason: exceeds}
                    update: {refunded: "event.refunded + params.amount"}
            """;

    @Test
    void describesFieldsInOrderAndThePrimaryKeyFirst() {
        SchemaDescriptor.Stream stream =
                Schema.parse(VALID, "s.yaml").getDescriptor().streams().getFirst();
        assertThat(stream.fields())
                .containsExactly(
                        new Field("card", FieldType.STRING, true, false),
                        new Field("merchant", FieldType.STRING, false, false),
                        new Field("amount", FieldType.INT, true, false),
                        new Field("online", FieldType.BOOL, false, false),
                        new Field("issued", FieldType.TIMESTAMP, true, false),
                        new Field("refunded", FieldType.INT, false, true));
        assertThat(stream.keys())
                .containsExactly(
                        new SchemaDescriptor.Key("card", 0, List.of("spend_5m")),
                        new SchemaDescriptor.Key("merchant", 1, List.of("count_1d")));
        assertThat(stream.decisions())
                .containsExactly(new SchemaDescriptor.Decision(
                        "refund", List.of(new Field("amount", FieldType.INT, true, false))));
    }

    @ParameterizedTest
    @CsvSource({"1ms, 1", "30s, 30000", "5m, 300000", "24h, 86400000", "30d, 2592000000"})
    void parsesWindows(String window, long expectedMillis) {
        Schema schema = Schema.parse(VALID.replace("window: 5m", "window: " + window), "s.yaml");
        assertThat(schema.getStreams()
                        .getFirst()
                        .getPrimaryKey()
                        .aggregates()
                        .getFirst()
                        .window())
                .isEqualTo(new TimeWindow.Sliding(expectedMillis, 1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            streams:             | stream:                 | 1  | unknown key; expected one of streams
            primary_key: card    | expiration: 1d          | 11 | unknown key
            primary_key: card    | `#`                     | 2  | missing key primary_key
            primary_key: card    | primary_key: pan        | 11 | the stream has no field pan
            primary_key: card    | primary_key: amount     | 11 | a key must be an immutable string field
            primary_key: card    | primary_key: merchant   | 11 | must not be optional
            primary_key: card    | primary_key: [card]     | 11 | expected a scalar value
            primary_key: card    | primary_key: a: b       | 11 | invalid YAML
            primary_key: card    | primary_key:\u00a0card   | 12 | line 11 has a no-break space
            issued: timestamp    | issued: float           | 8  | unknown type 'float'
            issued: timestamp    | card: string            | 8  | duplicate key
            issued: timestamp    | time: timestamp         | 8  | the name is reserved
            issued: timestamp    | is-sued: timestamp      | 8  | is not a name
            issued: timestamp    | refunded: int           | 10 | already declared
            optional: true       | min: 1                  | 5  | unknown key
            optional: true       | optional: yes           | 5  | neither true nor false
            optional: true       | default: ''             | 13 | must not be empty
            max: 99              | max: -1                 | 6  | min=0 exceeds max=-1
            max: 99              | max: 1.5                | 6  | not a 64-bit integer
            max: 99              | default: -1             | 6  | -1 is outside min=0
            int, default: 0      | int                     | 10 | needs a default or optional
            function: count      | function: median        | 14 | unknown function 'median'
            function: count      | field: a, function: count | 14 | unknown key
            count_1d: {function: count, window: 1d} | {}   | 13 | expected 1 to 64 aggregates
            field: amount        | field: card             | 16 | sum needs an int or bool field
            sum, field: amount   | max, field: refunded    | 16 | max cannot depend on a mutable field
            window: 5m           | window: 5               | 16 | not a duration
            window: 5m           | window: 0s              | 16 | outside 1ms to 3660d
            window: 5m           | window: 999999999999d   | 16 | outside 1ms to 3660d
            target: event        | target: card            | 19 | unknown target 'card'
            - {condition         | {condition              | 21 | expected a sequence
            reason: exceeds      | reason: ''              | 22 | is not a name
            <= event.amount      | <= event.amout          | 22 | undefined field 'amout'
            <= event.amount      | <= event.card           | 22 | no matching overload
            <= event.amount      | <= aggregates.count_1d  | 22 | undefined field 'count_1d'
            <= event.amount      | + 1                     | 22 | has type int; expected bool
            <= event.amount      | <=                      | 22 | invalid expression
            <= event.amount      | > 0 && [1].all(x, x > 0) | 22 | undeclared reference
            <= event.amount      | > 0 && event.card.matches('a') | 22 | undeclared reference to 'matches'
            <= event.amount      | > timestamp(0).getHours('CET') | 22 | undeclared reference to 'timestamp'
            <= event.amount      | <= [aggregates, 1][0].spend_5m | 22 | must have elements of one type
            <= event.amount      | <= size([event, 1][0]['card']) | 22 | must have elements of one type
            update: {refunded    | update: {amount         | 23 | only a field under mutable_fields
            + params.amount      | > 0                     | 23 | has type bool; expected int
            """)
    void reportsTheLineAndTheCause(String original, String replacement, int line, String cause) {
        assertThatThrownBy(() -> Schema.parse(VALID.replace(original, replacement), "s.yaml"))
                .isInstanceOf(SchemaException.class)
                .hasMessageStartingWith("s.yaml:" + line + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void refusesAnEmptySchemaAndAnOverlongExpression() {
        assertThatThrownBy(() -> Schema.parse("", "s.yaml")).hasMessage("s.yaml:1: the schema is empty");
        assertThatThrownBy(() -> Schema.parse("streams: {}", "s.yaml")).hasMessageContaining("at least one stream");
        assertThatThrownBy(() -> Schema.parse(VALID.replace("<= event", " ".repeat(1024) + "<= event"), "s.yaml"))
                .hasMessageStartingWith("s.yaml:22: ")
                .hasMessageContaining("1024");
    }

    @Test
    void refusesMoreThan64SumsOverOneWindow() {
        StringBuilder fields = new StringBuilder();
        StringBuilder sums = new StringBuilder();
        for (int index = 0; index < 65; index++) {
            fields.append(", f%s: int".formatted(index));
            sums.append("s%1$s: {function: sum, field: f%1$s, window: 5m}, ".formatted(index));
        }
        String text =
                "streams: {s: {fields: {k: string%s}, primary_key: k, aggregates: {k: {%s}}}}".formatted(fields, sums);
        assertThatThrownBy(() -> Schema.parse(text, "s.yaml"))
                .isInstanceOf(SchemaException.class)
                .hasMessageContaining("expected 1 to 64 aggregates");
    }

    @Test
    void changesTheFingerprintOnlyWithADeclaration() {
        long fingerprint = Schema.parse(VALID, "a.yaml").getFingerprint();
        assertThat(Schema.parse("# comment\n" + VALID.replace("5m}", "'5m' }"), "b.yaml")
                        .getFingerprint())
                .isEqualTo(fingerprint);
        assertThat(Schema.parse(VALID.replace("5m}", "6m}"), "a.yaml").getFingerprint())
                .isNotEqualTo(fingerprint);
    }
}
