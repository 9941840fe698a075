package com.nivaro.velocity.ingest.file;

import java.nio.charset.Charset;
import java.util.Map;

/**
 * How to read a file.
 *
 * @param encoding of a file without a byte-order mark
 * @param sourceNames the file's name for a column, by {@code id}, {@code time} or field name, where the two differ
 */
public record ImportOptions(Charset encoding, Map<String, String> sourceNames, boolean ignoresUnknownColumns) {
    String getSourceName(String columnName) {
        return sourceNames.getOrDefault(columnName, columnName);
    }
}
