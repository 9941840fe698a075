package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.SourcePath;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;

/**
 * How to read a file.
 *
 * @param encoding of a file without a byte-order mark
 * @param sourceNames the file's name for a column, by {@code id}, {@code time} or field name, where the two differ
 * @param hasQuotes whether a double quote can enclose a CSV cell
 * @param hasTrailingSeparator whether each CSV row ends with a separator after the header's last name
 * @param idColumnNames the columns from which each id is derived; empty if the file has ids
 * @param maxRowsPerSecond 0 for no limit
 */
public record ImportOptions(
        Charset encoding,
        Map<String, String> sourceNames,
        boolean ignoresUnknownColumns,
        boolean hasQuotes,
        boolean hasTrailingSeparator,
        List<String> idColumnNames,
        long maxRowsPerSecond) {
    public ImportOptions {
        if (maxRowsPerSecond < 0) {
            throw new IllegalArgumentException("--max-rate=%s must not be negative".formatted(maxRowsPerSecond));
        }
    }

    SourcePath getSource(String columnName) {
        String name = sourceNames.get(columnName);
        return name == null ? new SourcePath(columnName, false) : SourcePath.parse(name);
    }
}
