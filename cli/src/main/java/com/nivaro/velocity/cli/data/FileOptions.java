package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.file.ImportOptions;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** How {@code import} and {@code replay} read a CSV or JSON Lines file. */
final class FileOptions {
    @Option(
            names = "--column",
            paramLabel = "FIELD=NAME",
            description = "The file's name for id, time or a field; A+B joins two columns. Repeatable.")
    private List<String> sourceNames = new ArrayList<>();

    @Option(names = "--ignore-unknown-columns", description = "Skip the columns that are not id, time or a field.")
    private boolean ignoresUnknownColumns;

    @Option(
            names = "--mutable-values",
            description = "Read the columns of mutable fields too. An import then needs the role admin.")
    private boolean hasMutableValues;

    @Option(names = "--encoding", paramLabel = "CHARSET", description = "Without a byte-order mark (default: UTF-8).")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--no-quotes", description = "Read a double quote in a cell as an ordinary character.")
    private boolean ignoresQuotes;

    @Option(names = "--trailing-separator", description = "Each CSV row ends with a separator that the header lacks.")
    private boolean hasTrailingSeparator;

    @Option(
            names = "--id-from",
            paramLabel = "FIELD",
            split = ",",
            description = "For a file without ids, derive them from these fields, such as time,merchant,amount.")
    private List<String> idColumnNames = new ArrayList<>();

    boolean hasMutableValues() {
        return hasMutableValues;
    }

    EventFormat addColumns(EventFormat format) {
        return hasMutableValues ? format.withMutableValues() : format;
    }

    ImportOptions createOptions(long maxRowsPerSecond) {
        return new ImportOptions(
                encoding,
                FieldArguments.splitArguments("--column", sourceNames),
                ignoresUnknownColumns,
                !ignoresQuotes,
                hasTrailingSeparator,
                idColumnNames,
                maxRowsPerSecond);
    }
}
