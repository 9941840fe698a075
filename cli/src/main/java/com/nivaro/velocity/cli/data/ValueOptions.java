package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.ingest.TimePattern;
import com.nivaro.velocity.ingest.ValueFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How every command that takes values converts their text. */
final class ValueOptions {
    @Option(names = "--time-unit", paramLabel = "s|ms|us|ns", description = "Of numeric times (default: ms).")
    private TimeFormat.@Nullable EpochUnit timeUnit;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of times without an offset, such as UTC or Europe/Paris.")
    private @Nullable ZoneId timeZone;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "Of times that are not ISO 8601, such as 'dd/MM/yyyy HH:mm:ss'. Repeatable.")
    private List<String> timePatterns = new ArrayList<>();

    @Option(
            names = "--null-values",
            paramLabel = "TEXT",
            split = ",",
            description = "The spellings of an absent value (default in CSV: null, NULL, \\N and others).")
    private @Nullable Set<String> nullValues;

    @Option(names = "--trim", description = "Drop the spaces around strings, instead of refusing them in ids and keys.")
    private boolean trims;

    @Option(names = "--verbatim", description = "Take strings as written, also if they look absent or damaged.")
    private boolean isVerbatim;

    ValueFormat createFormat(IntegerFormat integers) {
        return new ValueFormat(
                new TimeFormat(
                        timeUnit,
                        timeZone,
                        timePatterns.stream().map(ValueOptions::parsePattern).toList()),
                integers,
                new TextFormat(nullValues, trims, isVerbatim));
    }

    ValueFormat createFormat() {
        return createFormat(IntegerFormat.DEFAULTS);
    }

    private static TimePattern parsePattern(String pattern) {
        try {
            return new TimePattern(pattern);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("--time-format '%s' is not a pattern such as dd/MM/yyyy HH:mm:ss: %s"
                    .formatted(pattern, exception.getMessage()));
        }
    }
}
