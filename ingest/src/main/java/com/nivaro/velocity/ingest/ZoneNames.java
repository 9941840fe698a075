package com.nivaro.velocity.ingest;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the zone name in a time. {@link DateTimeFormatter} picks any one of the regions that share an abbreviation,
 * and ignores whether it names standard or daylight time.
 */
enum ZoneNames {
    /** Of standard or daylight time, such as PDT. */
    SPECIFIC("z", "zzzz"),
    /** Of a region's time in every season, such as Pacific Time. */
    GENERIC("v", "vvvv");

    private static final Pattern FIXED_ID = Pattern.compile("(UTC|GMT|UT)?[+-].*");
    private static final List<String> UTC_NAMES =
            List.of("UTC", "GMT", "UT", "Z", "Coordinated Universal Time", "Greenwich Mean Time");

    /** Those that have one offset wherever they are used, unlike BST, CST, IST or PST. */
    private static final Set<String> UNIQUE_ABBREVIATIONS =
            Set.of("EST", "EDT", "MST", "MDT", "PDT", "CET", "CEST", "EET", "EEST", "JST");

    private final DateTimeFormatter shortFormat;
    private final DateTimeFormatter longFormat;

    ZoneNames(String shortPattern, String longPattern) {
        shortFormat = DateTimeFormatter.ofPattern(shortPattern, Locale.US);
        longFormat = DateTimeFormatter.ofPattern(longPattern, Locale.US);
    }

    /** Returns the kind of names that {@code pattern} reads, or null. */
    static @Nullable ZoneNames findKind(String pattern) {
        String letters = pattern.replaceAll("'[^']*'", "");
        return letters.contains("z") ? SPECIFIC : letters.contains("v") ? GENERIC : null;
    }

    /**
     * Returns the zone or offset that {@code text} names at {@code localTime}, or null if that is uncertain.
     *
     * @param parsedZone the formatter's choice
     * @param defaultZone the value of {@code --time-zone}
     */
    @Nullable
    ZoneId resolveZone(String text, LocalDateTime localTime, ZoneId parsedZone, @Nullable ZoneId defaultZone) {
        String id = parsedZone.getId();
        if (FIXED_ID.matcher(id).matches() || (id.contains("/") && containsName(text, id))) {
            return parsedZone;
        }
        if (UTC_NAMES.stream().anyMatch(name -> containsName(text, name))) {
            return ZoneOffset.UTC;
        }
        ZoneOffset offset =
                defaultZone == null ? null : findOffset(localTime, defaultZone, name -> containsName(text, name));
        return offset != null
                ? offset
                : findOffset(
                        localTime,
                        parsedZone,
                        name -> (name.contains(" ") || UNIQUE_ABBREVIATIONS.contains(name))
                                && containsName(text, name));
    }

    /** Returns the one offset of {@code zone} at {@code localTime} that has a matching name, or null. */
    private @Nullable ZoneOffset findOffset(LocalDateTime localTime, ZoneId zone, Predicate<String> isMatch) {
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime).stream()
                .filter(offset -> Stream.of(shortFormat, longFormat)
                        .map(format -> format.format(ZonedDateTime.ofStrict(localTime, offset, zone)))
                        .anyMatch(isMatch))
                .toList();
        return offsets.size() == 1 ? offsets.getFirst() : null;
    }

    private static boolean containsName(String text, String name) {
        for (int index = 0; index + name.length() <= text.length(); index++) {
            int endIndex = index + name.length();
            if (text.regionMatches(true, index, name, 0, name.length())
                    && (index == 0 || !Character.isLetter(text.charAt(index - 1)))
                    && (endIndex == text.length() || !Character.isLetter(text.charAt(endIndex)))) {
                return true;
            }
        }
        return false;
    }
}
