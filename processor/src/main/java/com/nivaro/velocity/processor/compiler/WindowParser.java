package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.TimeZoneRules;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code window}, {@code resolution} and {@code time_zone} of an aggregate. */
final class WindowParser {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})(ms|s|m|h|d)");
    private static final Duration MAX_DURATION = Duration.ofDays(3660);
    private static final String LIFETIME = "lifetime";
    private static final Map<String, ChronoUnit> CALENDAR_UNITS =
            Map.of("day", ChronoUnit.DAYS, "week", ChronoUnit.WEEKS, "month", ChronoUnit.MONTHS);

    private WindowParser() {}

    static TimeWindow parseWindow(YamlValue aggregate) {
        YamlValue window = aggregate.getMember("window");
        YamlValue resolution = aggregate.findMember("resolution");
        YamlValue zone = aggregate.findMember("time_zone");
        ChronoUnit calendarUnit = CALENDAR_UNITS.get(window.getText());
        boolean isSliding = calendarUnit == null && !window.getText().equals(LIFETIME);
        if (isSliding && !DURATION.matcher(window.getText()).matches()) {
            throw window.createError("'%s' is not a duration such as 5m, 24h or 30d, nor day, week, month or lifetime"
                    .formatted(window.getText()));
        }
        if (zone != null && calendarUnit == null) {
            throw zone.createError("only the windows day, week and month have a time zone");
        }
        if (resolution != null && !isSliding) {
            throw resolution.createError("only a window that is a duration has a resolution");
        }
        if (calendarUnit != null) {
            return new CalendarWindow(calendarUnit, parseZone(aggregate.getMember("time_zone")));
        }
        if (!isSliding) {
            return new TimeWindow.Lifetime();
        }
        long lengthMillis = parseDurationMillis(window);
        long resolutionMillis = resolution == null ? 1 : parseDurationMillis(resolution);
        if (resolution != null && resolutionMillis > lengthMillis) {
            throw resolution.createError("%s exceeds the window %s".formatted(resolution.getText(), window.getText()));
        }
        return new TimeWindow.Sliding(lengthMillis, resolutionMillis);
    }

    static long parseDurationMillis(YamlValue value) {
        Matcher matcher = DURATION.matcher(value.getText());
        if (!matcher.matches()) {
            throw value.createError(
                    "'%s' is not a duration such as 500ms, 30s, 5m, 24h or 30d".formatted(value.getText()));
        }
        long count = Long.parseLong(matcher.group(1));
        Duration duration = switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(count);
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
        if (duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
            throw value.createError("%s is outside 1ms to %sd".formatted(value.getText(), MAX_DURATION.toDays()));
        }
        return duration.toMillis();
    }

    private static TimeZoneRules parseZone(YamlValue zone) {
        try {
            TimeZoneRules legacyRules = zone.document().isLegacy() ? LegacyTimeZones.findRules(zone.getText()) : null;
            return legacyRules != null ? legacyRules : TimeZoneRules.copyFromJdk(ZoneId.of(zone.getText()));
        } catch (DateTimeException exception) {
            throw zone.createError("unknown time zone '%s'; expected a name such as UTC or America/New_York"
                    .formatted(zone.getText()));
        }
    }
}
