package com.nivaro.velocity.testkit;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The durations of options and workload files: {@code 0.5ms}, {@code 60s}, {@code 5m}, {@code 24h}, {@code 90d}. */
public final class Durations {
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,6}(?:\\.[0-9]{1,6})?)(us|ms|s|m|h|d)");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "us",
            ChronoUnit.MICROS,
            "ms",
            ChronoUnit.MILLIS,
            "s",
            ChronoUnit.SECONDS,
            "m",
            ChronoUnit.MINUTES,
            "h",
            ChronoUnit.HOURS,
            "d",
            ChronoUnit.DAYS);

    private Durations() {}

    public static Duration parseDuration(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'%s' is not a duration such as 500ms, 60s, 5m or 24h".formatted(text));
        }
        long unitNanos = Objects.requireNonNull(UNITS.get(matcher.group(2)))
                .getDuration()
                .toNanos();
        return Duration.ofNanos((long) new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(unitNanos))
                .doubleValue());
    }
}
