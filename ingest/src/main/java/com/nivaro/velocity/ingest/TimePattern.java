package com.nivaro.velocity.ingest;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value of {@code --time-format}: a pattern of {@link DateTimeFormatter}, with English names. */
public final class TimePattern {
    private final DateTimeFormatter formatter;
    private final @Nullable ZoneNames zoneNames;

    /** {@code zone} is null if the text has neither an offset nor a zone, and is only a guess if there are {@code zoneNames}. */
    record ParsedTime(
            LocalDateTime localTime,
            @Nullable ZoneId zone,
            @Nullable ZoneNames zoneNames) {}

    public TimePattern(String pattern) {
        formatter = new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
        zoneNames = ZoneNames.findKind(pattern);
    }

    /** Returns null unless {@code text} matches and has a complete date, and either a complete time of day or none. */
    @Nullable
    ParsedTime parseTime(String text) {
        try {
            TemporalAccessor parsed = formatter.parse(text);
            LocalTime time = parsed.query(TemporalQueries.localTime());
            // An hour from 1 to 12 without AM or PM resolves to no time.
            if (time == null
                    && Stream.of(ChronoField.values())
                            .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field))) {
                return null;
            }
            ZoneId offset = parsed.query(TemporalQueries.offset());
            return new ParsedTime(
                    LocalDate.from(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time),
                    offset == null ? parsed.query(TemporalQueries.zoneId()) : offset,
                    offset == null ? zoneNames : null);
        } catch (DateTimeException _) {
            return null;
        }
    }
}
