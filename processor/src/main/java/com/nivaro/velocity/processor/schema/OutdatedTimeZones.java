package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeZoneRules;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/** Compares stored time zone rules with this JDK's. The result is for operators only, since it differs between nodes. */
public final class OutdatedTimeZones {
    private OutdatedTimeZones() {}

    /** Returns the zones of calendar windows for which this JDK has other rules. */
    public static List<String> listZoneNames(List<StreamDefinition> streams) {
        return streams.stream()
                .flatMap(stream -> stream.keys().stream())
                .flatMap(key -> key.aggregates().stream())
                .flatMap(aggregate ->
                        aggregate.window() instanceof CalendarWindow window ? Stream.of(window.getZone()) : Stream.of())
                .filter(OutdatedTimeZones::isOutdated)
                .map(TimeZoneRules::getName)
                .distinct()
                .toList();
    }

    private static boolean isOutdated(TimeZoneRules stored) {
        try {
            return !stored.hasSameOffsets(TimeZoneRules.copyFromJdk(ZoneId.of(stored.getName())));
        } catch (DateTimeException _) {
            // This JDK is older than the zone.
            return false;
        }
    }
}
