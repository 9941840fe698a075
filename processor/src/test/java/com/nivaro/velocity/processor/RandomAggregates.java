package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.AggregateModel.Filter;
import com.nivaro.velocity.processor.AggregateModel.Window;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/**
 * Draws the aggregates and the events of a stream that has a primary, an optional and a composite key.
 *
 * @param isDense whether nearly all numbers are small, so that keys outgrow their records by the number of their entries.
 *     Such a stream also has {@code stddev} and larger caps.
 */
record RandomAggregates(Random random, boolean isDense) {
    RandomAggregates(Random random) {
        this(random, false);
    }

    static final long MINUTE = 60_000;
    static final List<List<String>> KEY_FIELDS = List.of(List.of("card"), List.of("device"), List.of("card", "device"));
    private static final List<Window> WINDOWS = List.of(
            Window.createSliding(30 * MINUTE, 1),
            Window.createSliding(300 * MINUTE, 1),
            Window.createSliding(2000 * MINUTE, 1),
            Window.createSliding(400 * MINUTE, 70 * MINUTE),
            Window.createDay(ZoneId.of("America/New_York")),
            new Window("window: lifetime", (_, _) -> true));
    private static final List<Filter> IMMUTABLE_FILTERS = List.of(
            new Filter("", _ -> true),
            new Filter("", _ -> true),
            new Filter("event.fee > 1", event -> event.get("fee") instanceof Long fee && fee > 1),
            new Filter(
                    "!has(event.country) || event.card == 'card1' || event.id.endsWith('7')",
                    event -> !event.containsKey("country")
                            || "card1".equals(event.get("card"))
                            || String.valueOf(event.get("id")).endsWith("7")));
    private static final Filter MUTABLE_FILTER =
            new Filter("!event.declined", event -> Objects.equals(event.get("declined"), false));

    static String formatSchema(Object[] declarations) {
        return """
                streams:
                  transactions:
                    fields:
                      card: string
                      device: {type: string, optional: true}
                      country: {type: string, optional: true}
                      amount: int
                      fee: {type: int, optional: true}
                      online: {type: bool, default: true}
                    mutable_fields:
                      declined: {type: bool, default: false}
                      score: {type: int, optional: true}
                    primary_key: card
                    composite_keys: {card_device: [card, device]}
                    aggregates: {card: {%s}, device: {%s}, card_device: {%s}}
                    decisions:
                      review:
                        target: event
                        parameters: {declined: bool, score: int}
                        update: {declined: params.declined, score: params.score}
                """.formatted(declarations);
    }

    AggregateModel drawAggregate() {
        if (random.nextInt(12) == 0) {
            // A correction of 65 bits in the store of exact sums is otherwise rare.
            return new AggregateModel("sum", "score", WINDOWS.get(1), IMMUTABLE_FILTERS.getFirst());
        }
        String function = pick(List.of("count", "sum", "avg", "min", "max", "count_distinct", "first", "last"));
        String field = switch (function) {
            case "count" -> "";
            case "sum", "avg" -> pick(List.of("amount", "fee", "online", "score", "declined"));
            case "min", "max" -> pick(List.of("amount", "fee"));
            default -> pick(List.of("amount", "fee", "online", "country", "card"));
        };
        boolean isInvertible = List.of("count", "sum", "avg").contains(function);
        Filter filter = isInvertible && random.nextInt(3) == 0 ? MUTABLE_FILTER : pick(IMMUTABLE_FILTERS);
        return isDense
                ? new AggregateModel(
                        function.equals("avg") && random.nextBoolean() ? "stddev" : function,
                        field,
                        pick(WINDOWS),
                        filter,
                        pick(List.of(3, 100, 200)))
                : new AggregateModel(function, field, pick(WINDOWS), filter);
    }

    Map<String, Object> drawFields() {
        Map<String, Object> event = new HashMap<>(Map.of("amount", drawNumber()));
        putOptionalField(event, "device", "device" + random.nextInt(2));
        putOptionalField(event, "country", pick(List.of("", "DE", "US", "0042", "a country with a long name")));
        putOptionalField(event, "fee", (long) random.nextInt(5));
        putOptionalField(event, "online", random.nextBoolean());
        return event;
    }

    long drawNumber() {
        if (isDense && random.nextInt(1500) > 0) {
            return random.nextInt(300) == 0 ? random.nextInt() / 8 : random.nextInt(-100, 5000);
        }
        return pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, random.nextLong(), random.nextLong(-9, 9), 7L));
    }

    private void putOptionalField(Map<String, Object> event, String name, Object value) {
        if (random.nextInt(4) > 0) {
            event.put(name, value);
        }
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
