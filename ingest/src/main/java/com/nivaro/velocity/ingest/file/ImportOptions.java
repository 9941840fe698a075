package com.nivaro.velocity.ingest.file;

import java.nio.charset.Charset;
import java.util.Map;

/**
 * How to read a file.
 *
 * @param encoding of a file without a byte-order mark
 * @param sourceNames the file's name for a column, by {@code id}, {@code time} or field name, where the two differ
 * @param maxRowsPerSecond 0 for no limit
 */
public record ImportOptions(
        Charset encoding, Map<String, String> sourceNames, boolean ignoresUnknownColumns, long maxRowsPerSecond) {
    public ImportOptions {
        if (maxRowsPerSecond < 0) {
            throw new IllegalArgumentException("--max-rate=%d must not be negative".formatted(maxRowsPerSecond));
        }
    }

    String getSourceName(String columnName) {
        return sourceNames.getOrDefault(columnName, columnName);
    }
}
