package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of an aggregate and its brute-force definition. An event is a map of its fields, with its time.
 *
 * @param field empty for a count
 */
record AggregateModel(String function, String field, Window window, Filter filter, int cap) {
    AggregateModel(String function, String field, Window window, Filter filter) {
        this(function, field, window, filter, 3);
    }

    /** {@code covers} tests an event time and an {@code as_of}. */
    record Window(String declaration, BiPredicate<Long, Long> covers) {
        static Window createSliding(long lengthMillis, long resolutionMillis) {
            return new Window(
                    "window: %sms, resolution: %sms".formatted(lengthMillis, resolutionMillis),
                    (time, asOf) -> time / resolutionMillis >= (asOf - lengthMillis + 1) / resolutionMillis);
        }

        static Window createDay(ZoneId zone) {
            return new Window(
                    "window: day, time_zone: " + zone,
                    (time, asOf) -> !LocalDate.ofInstant(Instant.ofEpochMilli(time), zone)
                            .isBefore(LocalDate.ofInstant(Instant.ofEpochMilli(asOf), zone)));
        }
    }

    /** {@code source} is empty for no filter. */
    record Filter(String source, Predicate<Map<String, Object>> matches) {}

    /** Changes only a sliding window that is too long for running totals, or that has a resolution. */
    AggregateModel shortenWindow(double factor) {
        Matcher sliding =
                Pattern.compile("window: (\\d+)ms, resolution: (\\d+)ms").matcher(window.declaration());
        if (!sliding.matches()) {
            return this;
        }
        long lengthMillis = Long.parseLong(sliding.group(1));
        long resolutionMillis = Long.parseLong(sliding.group(2));
        boolean mayBeReplayed = List.of("count", "sum", "avg", "stddev").contains(function)
                && resolutionMillis == 1
                && lengthMillis <= TimeUnit.DAYS.toMillis(1);
        long shorterMillis = Math.max(resolutionMillis, Math.round((double) lengthMillis * factor));
        return mayBeReplayed
                ? this
                : new AggregateModel(
                        function, field, Window.createSliding(shorterMillis, resolutionMillis), filter, cap);
    }

    String toYaml() {
        return "{function: %s, %s%s%s%s}"
                .formatted(
                        function,
                        window.declaration(),
                        field.isEmpty() ? "" : ", field: " + field,
                        function.equals("count_distinct") ? ", cap: " + cap : "",
                        filter.source().isEmpty() ? "" : ", where: \"%s\"".formatted(filter.source()));
    }

    /** {@code events} are in the order of their application. */
    @Nullable
    Object computeValue(List<Map<String, Object>> events, long asOf) {
        List<Object> values = events.stream()
                .filter(event -> window.covers().test(getTime(event), asOf)
                        && filter.matches().test(event))
                .sorted(Comparator.comparingLong(AggregateModel::getTime))
                .map(event -> field.isEmpty() ? (Object) 1L : event.get(field))
                .filter(Objects::nonNull)
                .toList();
        return switch (function) {
            case "count", "sum" -> {
                BigInteger sum = sumValues(values);
                yield sum.bitLength() < Long.SIZE ? (Object) sum.longValueExact() : sum;
            }
            case "count_distinct" -> {
                long count = values.stream().distinct().count();
                yield count > cap ? new AggregateValues.LowerBound(cap + 1L) : (Object) count;
            }
            default -> values.isEmpty() ? null : selectValue(values);
        };
    }

    private Object selectValue(List<Object> values) {
        return switch (function) {
            case "avg" -> sumValues(values).doubleValue() / values.size();
            case "stddev" -> computeStandardDeviation(values);
            case "min" ->
                values.stream().map(Long.class::cast).min(Long::compare).orElseThrow();
            case "max" ->
                values.stream().map(Long.class::cast).max(Long::compare).orElseThrow();
            case "first" -> values.getFirst();
            default -> values.getLast();
        };
    }

    /** Sums the squared distances from the mean, with every value scaled by the count so that the mean is an integer. */
    private static double computeStandardDeviation(List<Object> values) {
        BigInteger count = BigInteger.valueOf(values.size());
        BigInteger sum = sumValues(values);
        BigInteger squares = values.stream()
                .map(value -> toInteger(value).multiply(count).subtract(sum).pow(2))
                .reduce(BigInteger.ZERO, BigInteger::add);
        return Math.sqrt(squares.divide(count).doubleValue()) / values.size();
    }

    private static BigInteger sumValues(List<Object> values) {
        return values.stream().map(AggregateModel::toInteger).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static BigInteger toInteger(Object value) {
        return BigInteger.valueOf(value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value);
    }

    private static long getTime(Map<String, Object> event) {
        return (Long) Objects.requireNonNull(event.get("time"));
    }
}
