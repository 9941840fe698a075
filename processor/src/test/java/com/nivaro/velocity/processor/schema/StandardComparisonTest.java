package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.protocol.SchemaSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandardComparisonTest {
    private static final TestValues VALUES =
            new TestValues(Map.of("event.amount", -500L, "event.name", "\uD83D\uDE00", "event.flag", true), false);

    /** Release 0.2.0 computed the opposite of each. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            double(event.amount) * 0.0 >= 0;    true
            double(event.amount) * 0.0 < 0;     false
            0u <= double(event.amount) * 0.0;   true
            event.name > '\\uFF21';             true
            event.name <= '\\uE000';            false
            """)
    void comparesZerosByValueAndStringsByCodePoint(String text, boolean expected) {
        EventFilter filter = compileFilter(text);
        EventFilter released = new EventFilter(text, filter.condition(), false, false, false);
        Evaluator evaluator = new Evaluator(VALUES);

        assertThat(filter.matches(evaluator)).isEqualTo(expected);
        assertThat(released.matches(evaluator)).isEqualTo(!expected);
    }

    @Test
    void storesTheFormOfRelease020ForAFilterWithEqualResults() {
        assertThat(compileFilter("event.name < 'M' && event.amount > 5 && event.name != '\\uFF21'")
                        .usesStandardComparisons())
                .isFalse();
    }

    @Test
    void countsOnlyTheMentionedStringsAgainstTheCostLimit() {
        Expression expression = TestValues.compileCondition("event.name + event.name + event.name != ''");
        Evaluator evaluator =
                new Evaluator(new TestValues(Map.of("event.name", "z", "params.name", "z".repeat(16_000)), false));

        assertThat(evaluator.exceedsCostLimit(expression)).as("release 0.2.0").isTrue();
        evaluator.setUsesStandardComparisons(true);
        assertThat(evaluator.exceedsCostLimit(expression)).isFalse();
    }

    @Test
    void findsAPartExactlyWhereStringContainsDoes() {
        Expression expression = TestValues.compileCondition("event.name.contains(params.name)");
        Random random = new Random(1);
        for (int index = 0; index < 5000; index++) {
            String whole = generateText(random, 200);
            int start = random.nextInt(whole.length() + 1);
            String part = whole.substring(start, random.nextInt(start, whole.length() + 1)) + generateText(random, 3);
            assertThat(new TestValues(Map.of("event.name", whole, "params.name", part), false)
                            .evaluateExpression(expression, false))
                    .as("%s contains %s", whole, part)
                    .isEqualTo(whole.contains(part));
        }
    }

    /** A quadratic search compares 4 × 10^12 characters, and a linear one 10^7. */
    @Test
    void searchesARepetitiveStringInLinearTime() {
        Expression expression = TestValues.compileCondition("event.name.contains(params.name)");
        TestValues values = new TestValues(
                Map.of("event.name", "z".repeat(4_000_000), "params.name", "z".repeat(2_000_000) + "y"), false);

        assertThat(assertTimeoutPreemptively(
                        Duration.ofSeconds(30), () -> values.evaluateExpression(expression, false)))
                .isEqualTo(false);
    }

    private static String generateText(Random random, int lengthBound) {
        return random.ints(random.nextInt(lengthBound), 0, 10)
                .mapToObj(number -> number == 0 ? "y" : "z")
                .collect(Collectors.joining());
    }

    /** Returns the filter as it is read from the stored form. */
    private static EventFilter compileFilter(String text) {
        SchemaSource source = Schema.parse("""
                streams:
                  charges:
                    fields: {amount: int, name: string, flag: bool, card: string}
                    primary_key: card
                    aggregates:
                      card:
                        count:
                          function: count
                          window: 1h
                          where: |-
                            %s
                """.formatted(text), "test").getSource();
        return Objects.requireNonNull(Schema.parseHistory(List.of(source))
                .getStreams()
                .getFirst()
                .getPrimaryKey()
                .aggregates()
                .getFirst()
                .filter());
    }
}
