package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.IntegerFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** How the rows of a file or a topic give amounts. */
final class DecimalOptions {
    @Option(
            names = "--decimals",
            paramLabel = "FIELD=N",
            description = "Read an int field in major units: with N=2, $1,200.50 is 120050 and 7 is 700. Repeatable.")
    private List<String> decimals = new ArrayList<>();

    @Option(names = "--decimal-separator", paramLabel = ".|,", description = "Of those fields (default: .).")
    private char decimalSeparator = '.';

    IntegerFormat createFormat() {
        Map<String, Integer> decimalsByName = new LinkedHashMap<>();
        FieldArguments.splitArguments("--decimals", decimals).forEach((name, count) -> {
            if (!count.matches("[0-9]{1,2}")) {
                throw new IllegalArgumentException(
                        "--decimals %s=%s: expected a number of decimal places".formatted(name, count));
            }
            decimalsByName.put(name, Integer.valueOf(count));
        });
        return new IntegerFormat(decimalsByName, decimalSeparator);
    }
}
