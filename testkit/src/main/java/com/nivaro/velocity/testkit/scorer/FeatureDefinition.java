package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.testkit.Durations;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One aggregate, computed from all events of a key as {@code docs/reference/aggregates.md} defines it. */
final class FeatureDefinition {
    private static final int DEFAULT_CAP = 1000;

    private enum Kind {
        COUNT,
        SUM,
        AVG,
        STDDEV,
        MIN,
        MAX,
        COUNT_DISTINCT,
        FIRST,
        LAST
    }

    private final Kind kind;
    private final Function<ModelEvent, @Nullable Object> field;
    private final Predicate<ModelEvent> filter;
    /** Returns the earliest time that an answer covers, from its {@code as_of}. */
    private final LongUnaryOperator windowStart;

    private final int cap;

    /** Throws {@link IllegalArgumentException} if the model does not support the declaration. */
    FeatureDefinition(JsonNode declaration) {
        kind = Kind.valueOf(declaration.required("function").asString().toUpperCase(Locale.ROOT));
        if (declaration.has("value")) {
            field = Conditions.compileSum(declaration.required("value").asString(), FeatureDefinition::findEventField);
        } else {
            field = kind == Kind.COUNT
                    ? _ -> true
                    : ModelEvent.findField(declaration.required("field").asString());
        }
        filter = declaration.has("where")
                ? Conditions.compileCondition(
                        declaration.required("where").asString(), FeatureDefinition::findEventField)
                : _ -> true;
        windowStart = parseWindow(declaration);
        cap = declaration.path("cap").asInt(DEFAULT_CAP);
    }

    static Function<ModelEvent, @Nullable Object> findEventField(String name) {
        return ModelEvent.findField(name.replaceFirst("^event\\.", ""));
    }

    private static LongUnaryOperator parseWindow(JsonNode declaration) {
        String window = declaration.required("window").asString();
        if (window.equals("lifetime")) {
            return _ -> Long.MIN_VALUE;
        }
        if (window.equals("day")) {
            ZoneId zone = ZoneId.of(declaration.required("time_zone").asString());
            return asOfMillis -> LocalDate.ofInstant(Instant.ofEpochMilli(asOfMillis), zone)
                    .atStartOfDay(zone)
                    .toInstant()
                    .toEpochMilli();
        }
        long windowMillis = Durations.parseDuration(window).toMillis();
        long resolutionMillis = Durations.parseDuration(
                        declaration.path("resolution").asString("1ms"))
                .toMillis();
        return asOfMillis -> Math.floorDiv(asOfMillis - windowMillis + 1, resolutionMillis) * resolutionMillis;
    }

    /** Returns whether a further event can only raise the value. No field of the workload is negative. */
    boolean isMonotonic() {
        return kind == Kind.COUNT || kind == Kind.SUM || kind == Kind.COUNT_DISTINCT;
    }

    /** {@code events} are in {@link ModelEvent#TIME_ORDER}. */
    @Nullable
    Object computeValue(List<ModelEvent> events, long asOfMillis) {
        long startMillis = windowStart.applyAsLong(asOfMillis);
        Stream<Object> newestFirst = events.reversed().stream()
                .takeWhile(event -> event.getTimeMillis() >= startMillis)
                .filter(filter)
                .<Object>mapMulti((event, values) -> {
                    Object value = field.apply(event);
                    if (value != null) {
                        values.accept(value);
                    }
                });
        return switch (kind) {
            case COUNT -> newestFirst.count();
            case COUNT_DISTINCT -> newestFirst.distinct().limit(cap + 1L).count();
            case SUM -> newestFirst.mapToLong(Long.class::cast).reduce(0, Math::addExact);
            case AVG -> {
                LongSummaryStatistics values =
                        newestFirst.mapToLong(Long.class::cast).summaryStatistics();
                yield values.getCount() == 0 ? null : values.getAverage();
            }
            case STDDEV ->
                computeStandardDeviation(newestFirst.mapToLong(Long.class::cast).toArray());
            case MIN -> newestFirst.map(Long.class::cast).min(Long::compare).orElse(null);
            case MAX -> newestFirst.map(Long.class::cast).max(Long::compare).orElse(null);
            case FIRST -> newestFirst.reduce((_, earlier) -> earlier).orElse(null);
            case LAST -> newestFirst.findFirst().orElse(null);
        };
    }

    /** Of the population, from the exact distances to the mean. Each is scaled by the count, so that it is an integer. */
    private static @Nullable Double computeStandardDeviation(long[] values) {
        if (values.length == 0) {
            return null;
        }
        long sum = LongStream.of(values).sum();
        BigInteger squares = LongStream.of(values)
                .mapToObj(value -> BigInteger.valueOf(Math.multiplyExact(value, values.length) - sum)
                        .pow(2))
                .reduce(BigInteger.ZERO, BigInteger::add);
        return Math.sqrt(squares.doubleValue() / Math.pow(values.length, 3));
    }
}
