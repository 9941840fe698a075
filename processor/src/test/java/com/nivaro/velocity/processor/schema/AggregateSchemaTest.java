package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.compiler.SchemaException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateSchemaTest {
    private static final String VALID = """
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int, online: bool}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                composite_keys:
                  pair: [card, merchant]
                aggregates:
                  pair:
                    merchants:
                      function: count_distinct
                      field: merchant
                      cap: 10
                      window: 1h
                      resolution: 1m
                      where: event.amount < 200
                    largest: {function: max, field: amount, window: day, time_zone: UTC}
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [card, merchant] | [card]               | 7  | expected 2 to 4 different fields
            [card, merchant] | [card, card]         | 7  | expected 2 to 4 different fields
            [card, merchant] | [card, amount]       | 7  | a key must be an immutable string field
            [card, merchant] | [card, shop]         | 7  | the stream has no field shop
            [card, merchant] | card                 | 7  | expected a sequence
            pair: [          | card: [              | 7  | already that of a field
            pair: [          | other: [             | 7  | not listed under aggregates
            count_distinct   | median               | 11 | expected one of count, sum, avg, min, max, count_distinct, first, last
            count_distinct   | last                 | 13 | cap: unknown key
            field: merchant  | field: declined      | 12 | count_distinct cannot depend on a mutable field
            field: merchant  | `#`                  | 10 | missing key field
            cap: 10          | cap: 0               | 13 | outside 1 to 10000000
            window: 1h       | window: year         | 14 | nor day, week, month or lifetime
            window: 1h       | window: lifetime     | 15 | only a window that is a duration has a resolution
            resolution: 1m   | resolution: 2h       | 15 | 2h exceeds the window 1h
            resolution: 1m   | time_zone: UTC       | 15 | only the windows day, week and month have a time zone
            amount < 200     | amout < 200          | 16 | undefined field 'amout'
            amount < 200     | amount               | 16 | has type int; expected bool
            amount < 200     | declined             | 16 | count_distinct cannot depend on a mutable field
            amount < 200     | time < now           | 16 | undeclared reference to 'now'
            field: amount    | field: online        | 17 | max needs an int or timestamp field
            time_zone: UTC   | time_zone: Mars/Base | 17 | unknown time zone 'Mars/Base'
            , time_zone: UTC | ` `                  | 17 | missing key time_zone
            """)
    void reportsTheLineAndTheCause(String original, String replacement, int line, String cause) {
        assertThatThrownBy(() -> Schema.parse(VALID.replace(original, replacement), "s.yaml"))
                .isInstanceOf(SchemaException.class)
                .hasMessageStartingWith("s.yaml:" + line + ": ")
                .hasMessageContaining(cause);
    }
}
