package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.protocol.input.PlausibleTimes;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts ISO 8601 and epoch times to epoch milliseconds, and refuses every ambiguous form.
 *
 * @param epochUnit of numeric times; null means milliseconds, and refuses values that suggest another unit
 * @param zone of times without an offset; null refuses them
 * @param patterns of other forms. With any, a number is an epoch time only if {@code epochUnit} is set.
 */
public record TimeFormat(
        @Nullable EpochUnit epochUnit, @Nullable ZoneId zone, List<TimePattern> patterns) {
    public static final TimeFormat DEFAULTS = new TimeFormat(null, null, List.of());

    /** March 1973 in milliseconds, and the year 5138 in seconds. */
    private static final long MIN_PLAUSIBLE_MILLIS = 100_000_000_000L;

    /** The year 5138 in milliseconds, and March 1973 in microseconds. */
    private static final BigDecimal MAX_PLAUSIBLE_MILLIS = BigDecimal.valueOf(1_000 * MIN_PLAUSIBLE_MILLIS);

    private static final String UNIT_ADVICE =
            "set --time-unit to its unit (s, ms, us or ns), or --time-format for a form such as yyyyMMddHHmm";
    private static final Pattern EPOCH_NUMBER = Pattern.compile("-?[0-9]{1,19}(\\.[0-9]{1,9})?");
    private static final int DATE_LENGTH = "2027-01-31".length();
    private static final int MINUTES_LENGTH = "2027-01-31T09:30".length();

    /** The unit of a numeric time. */
    public enum EpochUnit {
        S(3),
        MS(0),
        US(-3),
        NS(-6);

        private final int millisExponent;

        EpochUnit(int millisExponent) {
            this.millisExponent = millisExponent;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public long parseEventTime(String text) {
        long millis = parseMillis("time", TextFormat.stripSpaces(text));
        if (!PlausibleTimes.isEventTime(millis)) {
            throw createInputError("time is outside the years 1980 to 2199; " + UNIT_ADVICE);
        }
        return millis;
    }

    /** {@code label} names the value in errors, which never contain {@code text}. */
    public long parseMillis(String label, String text) {
        Long millis = null;
        for (TimePattern pattern : patterns) {
            TimePattern.ParsedTime parsed = pattern.parseTime(text);
            if (parsed != null) {
                long candidate = convertParsedTime(label, parsed);
                if (millis != null && millis != candidate) {
                    throw createInputError(label + " has different meanings under two values of --time-format");
                }
                millis = candidate;
            }
        }
        if (millis != null) {
            return millis;
        }
        if (text.length() < DATE_LENGTH || text.charAt(4) != '-') {
            return parseEpochTime(label, text);
        }
        try {
            return parseIsoTime(label, text);
        } catch (DateTimeException _) {
            throw createFormatError(label);
        }
    }

    /** A pattern accepts years of up to nine digits. */
    private long convertParsedTime(String label, TimePattern.ParsedTime parsed) {
        try {
            return convertLocalTime(label, parsed.date(), parsed.time(), findZone(label, parsed));
        } catch (ArithmeticException | DateTimeException _) {
            throw createInputError(label + " is outside the range of 64-bit epoch milliseconds");
        }
    }

    private @Nullable ZoneId findZone(String label, TimePattern.ParsedTime parsed) {
        ZoneId parsedZone = parsed.zone();
        TimePattern.ZoneName name = parsed.zoneName();
        if (parsedZone == null || name == null) {
            return parsedZone == null ? zone : parsedZone;
        }
        LocalDateTime localTime = parsed.date().atTime(Objects.requireNonNullElse(parsed.time(), LocalTime.MIDNIGHT));
        ZoneId namedZone = name.kind().resolveZone(name.text(), localTime, parsedZone, zone);
        if (namedZone == null) {
            throw createInputError(
                    label
                            + " has a zone name that several regions share, or that is not in use at that time;"
                            + " set --time-zone to the region that writes it, such as Europe/London for BST, or write the UTC offset");
        }
        return namedZone;
    }

    private long parseEpochTime(String label, String text) {
        if (!EPOCH_NUMBER.matcher(text).matches() || (epochUnit == null && !patterns.isEmpty())) {
            throw createFormatError(label);
        }
        BigDecimal exactMillis = new BigDecimal(text).movePointRight(epochUnit == null ? 0 : epochUnit.millisExponent);
        if (exactMillis.abs().compareTo(MAX_PLAUSIBLE_MILLIS) >= 0) {
            throw createInputError(label + " is after the year 5000; set --time-unit to its unit: s, ms, us or ns");
        }
        long millis = exactMillis.longValue();
        if (epochUnit == null && millis < MIN_PLAUSIBLE_MILLIS) {
            throw createInputError(label
                    + " is before 1973 as epoch milliseconds; set --time-unit s if it is in seconds, or --time-format yyyyMMdd for a date;"
                    + " export a spreadsheet's count of days, such as 46328, as a date");
        }
        // A date of birth or of expiry is a midnight. Anything else so far from today is in another unit.
        if (!PlausibleTimes.isEventTime(millis)
                && (!PlausibleTimes.isLocalMidnight(millis) || PlausibleTimes.isCompactTime(millis))) {
            throw createInputError(label + " is outside the years 1980 to 2199 as an epoch time; " + UNIT_ADVICE);
        }
        return millis;
    }

    // DateTimeFormatter took 40% of an import's main thread (journal/design/ingest.md), so the digits are read by
    // position.
    private long parseIsoTime(String label, String text) {
        LocalDate date = LocalDate.of(parseDigits(text, 0, 4), parsePair(text, 4, "-"), parsePair(text, 7, "-"));
        if (text.length() == DATE_LENGTH) {
            return convertLocalTime(label, date, null, zone);
        }
        int index = MINUTES_LENGTH;
        int second = 0;
        int millis = 0;
        if (text.startsWith(":", index)) {
            second = parsePair(text, index, ":");
            index += 3;
            if (text.startsWith(".", index) || text.startsWith(",", index)) {
                index++;
                for (int weight = 100; isDigit(text, index); weight /= 10) {
                    millis += weight * (text.charAt(index++) - '0');
                }
            }
        }
        // RFC 3339 and SQL exports separate the date from the time by a space.
        LocalDateTime localTime = date.atTime(
                parsePair(text, DATE_LENGTH, "Tt "), parsePair(text, DATE_LENGTH + 3, ":"), second, millis * 1_000_000);
        String offset = text.substring(index).strip();
        if (offset.isEmpty()) {
            return convertLocalTime(label, date, localTime.toLocalTime(), zone);
        }
        boolean isUtc = offset.equalsIgnoreCase("Z") || offset.equalsIgnoreCase("UTC");
        return localTime
                .toInstant(isUtc ? ZoneOffset.UTC : ZoneOffset.of(offset))
                .toEpochMilli();
    }

    /** Parses the two digits that follow one of {@code separators}. */
    private static int parsePair(String text, int separatorIndex, String separators) {
        int value = parseDigits(text, separatorIndex + 1, 2);
        if (separators.indexOf(text.charAt(separatorIndex)) < 0) {
            throw new DateTimeException("expected a separator at index " + separatorIndex);
        }
        return value;
    }

    private static int parseDigits(String text, int startIndex, int digitCount) {
        int value = 0;
        for (int index = startIndex; index < startIndex + digitCount; index++) {
            if (!isDigit(text, index)) {
                throw new DateTimeException("expected a digit at index " + index);
            }
            value = 10 * value + text.charAt(index) - '0';
        }
        return value;
    }

    private static boolean isDigit(String text, int index) {
        return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }

    /** Without a {@code time}, returns the first instant of {@code date}, which a clock change can move from midnight. */
    private static long convertLocalTime(
            String label, LocalDate date, @Nullable LocalTime time, @Nullable ZoneId zone) {
        if (zone == null) {
            throw createInputError(label + " has no UTC offset; add one, or set --time-zone");
        }
        if (time == null) {
            ZonedDateTime start = date.atStartOfDay(zone);
            if (!start.toLocalDate().equals(date)) {
                throw createInputError("%s is a date that a clock change skips in %s".formatted(label, zone));
            }
            return start.toInstant().toEpochMilli();
        }
        LocalDateTime localTime = date.atTime(time);
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
        if (offsets.size() != 1) {
            throw createInputError(
                    "%s is skipped or repeated by a clock change in %s; add its UTC offset".formatted(label, zone));
        }
        return localTime.toInstant(offsets.getFirst()).toEpochMilli();
    }

    private RuntimeException createFormatError(String label) {
        return createInputError(
                patterns.isEmpty()
                        ? label
                                + " must be ISO 8601, such as 2027-01-31T09:30:00Z, or an epoch time with all its digits;"
                                + " for another form, set --time-format, such as 'dd/MM/yyyy HH:mm:ss'"
                        : label
                                + " is not ISO 8601, and is not a valid time under --time-format, in which yyyy is the year,"
                                + " MM the month, dd the day and HH the hour from 0 to 23");
    }
}
