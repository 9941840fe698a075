package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code import} and {@code connect kafka} share. */
final class IngestOptions {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Option(
            names = "--decimals",
            paramLabel = "FIELD=N",
            description = "Read an int field in major units: with N=2, $1,200.50 is 120050 and 7 is 700. Repeatable.")
    private List<String> decimals = new ArrayList<>();

    @Option(names = "--decimal-separator", paramLabel = ".|,", description = "Of those fields (default: .).")
    private char decimalSeparator = '.';

    @Option(names = "--decision", paramLabel = "NAME", description = "Guard every event with this decision.")
    private @Nullable String decision;

    @Option(
            names = "--reject-late",
            description = "Reject an event that is too late for --decision, instead of stopping.")
    private boolean rejectsLateEvents;

    EventFormat createFormat(SchemaDescriptor schema) {
        Map<String, Integer> decimalsByName = new LinkedHashMap<>();
        FieldArguments.splitArguments("--decimals", decimals).forEach((name, count) -> {
            if (!count.matches("[0-9]{1,2}")) {
                throw new IllegalArgumentException(
                        "--decimals %s=%s: expected a number of decimal places".formatted(name, count));
            }
            decimalsByName.put(name, Integer.valueOf(count));
        });
        return new EventFormat(
                schema,
                stream,
                values.createFormat(new IntegerFormat(decimalsByName, decimalSeparator)),
                decision,
                rejectsLateEvents);
    }
}
