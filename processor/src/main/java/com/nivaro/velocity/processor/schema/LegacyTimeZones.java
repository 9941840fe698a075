package com.nivaro.velocity.processor.schema;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.nivaro.velocity.processor.window.TimeZoneRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules of schemas that release 0.1.0 stored, which hold only a zone's name. Every replica takes them from
 * this one table instead of its JDK, so replicas agree from the first entry that they replay. The table is part of the
 * stored format: never update it.
 */
final class LegacyTimeZones {
    private static final String RESOURCE_NAME = "legacy-time-zones.txt";
    private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

    private LegacyTimeZones() {}

    /** Returns null for an offset, which needs no rules, and for a name that is newer than the table. */
    static @Nullable TimeZoneRules findRules(String zoneName) {
        for (String line : readLines()) {
            int separatorIndex = line.indexOf('=');
            if (!line.startsWith("#")
                    && WORDS.splitToList(line.substring(0, separatorIndex)).contains(zoneName)) {
                return new TimeZoneRules(
                        zoneName,
                        WORDS.splitToStream(line.substring(separatorIndex + 1))
                                .map(Long::valueOf)
                                .toList());
            }
        }
        return null;
    }

    private static List<String> readLines() {
        try {
            return Resources.readLines(
                    Resources.getResource(LegacyTimeZones.class, RESOURCE_NAME), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
