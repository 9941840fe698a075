package com.nivaro.velocity.ingest;

import java.text.DateFormatSymbols;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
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

    private static final Map<String, Set<ZoneId>> ZONES_BY_NAME = indexZones();

    private final DateTimeFormatter shortFormat;
    private final DateTimeFormatter longFormat;

    ZoneNames(String shortPattern, String longPattern) {
        shortFormat = DateTimeFormatter.ofPattern(shortPattern, Locale.US);
        longFormat = DateTimeFormatter.ofPattern(longPattern, Locale.US);
    }

    /**
     * Returns the zone or offset that {@code name} has at {@code localTime}, or null if that is uncertain.
     *
     * @param parsedZone the formatter's choice
     * @param defaultZone the value of {@code --time-zone}
     */
    @Nullable
    ZoneId resolveZone(String name, LocalDateTime localTime, ZoneId parsedZone, @Nullable ZoneId defaultZone) {
        String id = parsedZone.getId();
        if (FIXED_ID.matcher(id).matches() || (id.contains("/") && id.equalsIgnoreCase(name))) {
            return parsedZone;
        }
        if (UTC_NAMES.stream().anyMatch(name::equalsIgnoreCase)) {
            return ZoneOffset.UTC;
        }
        ZoneOffset offset = defaultZone == null ? null : findOffset(name, localTime, Set.of(defaultZone));
        if (offset != null || !(name.contains(" ") || UNIQUE_ABBREVIATIONS.contains(name.toUpperCase(Locale.ROOT)))) {
            return offset;
        }
        Set<ZoneId> namedZones = ZONES_BY_NAME.getOrDefault(name, Set.of());
        if (this == GENERIC) {
            // Chicago and Mexico City both write Central Time, and differ by an hour in summer.
            return findOffset(name, localTime, namedZones);
        }
        offset = findOffset(name, localTime, Set.of(parsedZone));
        // Windows writes the name of standard time in summer too, so another region's use of it proves nothing.
        String standardName = TimeZone.getTimeZone(parsedZone).getDisplayName(false, TimeZone.LONG, Locale.US);
        if (offset != null || !name.contains(" ") || name.equalsIgnoreCase(standardName)) {
            return offset;
        }
        // The formatter's choice can lack the name: it takes Africa/Abidjan for British Summer Time.
        return findOffset(name, localTime, namedZones);
    }

    /** Returns the one offset that {@code zones} call {@code name} at {@code localTime}, or null. */
    private @Nullable ZoneOffset findOffset(String name, LocalDateTime localTime, Set<ZoneId> zones) {
        List<ZoneOffset> offsets = zones.stream()
                .flatMap(zone -> zone.getRules().getValidOffsets(localTime).stream()
                        .map(offset -> ZonedDateTime.ofStrict(localTime, offset, zone)))
                .filter(time -> Stream.of(shortFormat, longFormat)
                        .anyMatch(format -> format.format(time).equalsIgnoreCase(name)))
                .map(ZonedDateTime::getOffset)
                .distinct()
                .toList();
        return offsets.size() == 1 ? offsets.getFirst() : null;
    }

    private static Map<String, Set<ZoneId>> indexZones() {
        Set<String> ids = new HashSet<>(ZoneId.getAvailableZoneIds());
        // These belong to no region, and one of them has Pacific Time without daylight time.
        ids.removeIf(id -> id.startsWith("SystemV/"));
        Map<String, Set<ZoneId>> zonesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        // Each row has an id, followed by that zone's names.
        for (String[] row : DateFormatSymbols.getInstance(Locale.US).getZoneStrings()) {
            for (int index = 1; index < row.length && ids.contains(row[0]); index++) {
                zonesByName.computeIfAbsent(row[index], _ -> new HashSet<>()).add(ZoneId.of(row[0]));
            }
        }
        return zonesByName;
    }
}
