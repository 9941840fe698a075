package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowShorteningsTest {
    private static final SuccessorRules RULES = SuccessorRules.DEFAULTS.withShortenings(WindowShortenings::new);
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    events: {function: count, window: %s}
                    average: {function: avg, field: amount, window: %s}
            """;

    /** A negative {@code expectedCount} of shortened columns stands for a pending version. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            90d, resolution: 1d | 90d, resolution: 1d | 7d, resolution: 1d  | 7d, resolution: 1d  | 2
            90d, resolution: 1d | 30d, resolution: 1d | 30d, resolution: 1d | 7d, resolution: 1d  | 2
            90d, resolution: 1d | 30d, resolution: 1d | 14d, resolution: 1d | 14d, resolution: 1d | 2
            90d                 | 1h                  | 1h                  | 1h                  | 0
            90d                 | 1h                  | 5m                  | 1h                  | 1
            90d, resolution: 1d | 90d, resolution: 1d | 90d, resolution: 1d | 7d, resolution: 1d  | -1
            90d, resolution: 1d | 30d, resolution: 1d | 7d, resolution: 1h  | 7d, resolution: 1d  | -1
            30d, resolution: 1d | 1h                  | 90d, resolution: 1d | 1h                  | -1
            1h                  | 2h                  | 5m                  | 2h                  | -1
            """)
    void shortensOnlyTheColumnsThatAVersionDrops(
            String oldCount, String oldAverage, String newCount, String newAverage, int expectedCount) {
        Schema first = Schema.parse(TEMPLATE.formatted(oldCount, oldAverage), "first.yaml");
        SchemaSource source = new SchemaSource(TEMPLATE.formatted(newCount, newAverage), false);

        Schema next = first.resolveSuccessor(
                first.parseSuccessor(source, "next.yaml", RULES).getSource());

        assertThat(next.isPending()).isEqualTo(expectedCount < 0);
        assertThat(WindowShortenings.listShortenedColumns(
                        next, next.getStreams().getFirst().getPrimaryKey()))
                .hasSize(Math.max(0, expectedCount));
        assertThat(first.parseSuccessor(source, "next.yaml").isPending())
                .as("before feature level 4")
                .isTrue();
    }

    /** A backfilled sum lacks the erased events that a secondary key's older count has. */
    @ParameterizedTest
    @CsvSource({"merchant, false, true", "merchant, true, false", "card, false, false"})
    void shortensNoAddedSumToTheWindowOfAnOlderCountOfASecondaryKey(
            String key, boolean isSumOriginal, boolean expectsPending) {
        String template =
                "streams: {charges: {fields: {card: string, merchant: string, amount: int}, primary_key: card, aggregates: {%s: {events: {function: count, window: 7d}%%s}}}}"
                        .formatted(key);
        IntFunction<SchemaSource> createSource = days -> new SchemaSource(
                template.formatted(", spend: {function: sum, field: amount, window: %sd}".formatted(days)), true);
        Schema longer = Schema.parse(
                        isSumOriginal ? createSource.apply(90).text() : template.formatted(""), "first.yaml")
                .parseSuccessor(createSource.apply(30), "second.yaml", RULES);

        assertThat(longer.isPending()).isFalse();
        assertThat(longer.parseSuccessor(createSource.apply(7), "third.yaml", RULES)
                        .isPending())
                .isEqualTo(expectsPending);
    }
}
