package com.nivaro.velocity.ingest;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value of {@code --time-format}: a pattern of {@link DateTimeFormatter}, with English names. */
public final class TimePattern {
    /** Matches quoted text too, so that its letters are skipped. */
    private static final Pattern ZONE_FIELD = Pattern.compile("'[^']*'|p*(z+|v+)");

    private final DateTimeFormatter formatter;
    private final List<ZoneField> zoneFields;

    /**
     * The content of a text.
     *
     * @param time null for a date
     * @param zone null if the text has neither an offset nor a zone, and only a guess if there is a {@code zoneName}
     */
    record ParsedTime(
            LocalDate date,
            @Nullable LocalTime time,
            @Nullable ZoneId zone,
            @Nullable ZoneName zoneName) {}

    record ZoneName(ZoneNames kind, String text) {}

    /** The formatter does not tell which text a field has consumed, but those of the pattern up to each end of it do. */
    private record ZoneField(ZoneNames kind, DateTimeFormatter toStart, DateTimeFormatter toEnd) {
        @Nullable
        ZoneName findName(String text) {
            int startIndex = countParsedCharacters(toStart, text);
            int endIndex = countParsedCharacters(toEnd, text);
            return endIndex <= startIndex
                    ? null
                    : new ZoneName(kind, text.substring(startIndex, endIndex).strip());
        }

        private static int countParsedCharacters(DateTimeFormatter prefix, String text) {
            ParsePosition position = new ParsePosition(0);
            var _ = prefix.parseUnresolved(text, position);
            return position.getIndex();
        }
    }

    public TimePattern(String pattern) {
        formatter = createFormatter(pattern);
        zoneFields = ZONE_FIELD
                .matcher(pattern)
                .results()
                .filter(field -> field.group(1) != null)
                .map(field -> new ZoneField(
                        field.group().endsWith("z") ? ZoneNames.SPECIFIC : ZoneNames.GENERIC,
                        createFormatter(pattern.substring(0, field.start())),
                        createFormatter(pattern.substring(0, field.end()))))
                .toList();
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
                    LocalDate.from(parsed),
                    time,
                    offset == null ? parsed.query(TemporalQueries.zoneId()) : offset,
                    offset == null ? findZoneName(text) : null);
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** The formatter keeps the zone of the last field that matches. */
    private @Nullable ZoneName findZoneName(String text) {
        for (ZoneField field : zoneFields.reversed()) {
            ZoneName name = field.findName(text);
            if (name != null) {
                return name;
            }
        }
        return null;
    }

    private static DateTimeFormatter createFormatter(String pattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
