package com.nivaro.velocity.ingest.file;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The layout of an export in text, which another tool may have saved again. An export is recognized by its columns, in any order.
 *
 * @param separator of a CSV file
 * @param headerLineNumber of a CSV file, or 0 for JSON Lines
 */
public record ExportLayout(char separator, long headerLineNumber) {
    /** Replaces invalid bytes in {@link #openText}. Unlike U+FFFD, no valid text has it by itself. */
    private static final char LONE_SURROGATE = 0xdc00;

    /** Other producers also write {@code _partition} and {@code _offset}. */
    private static final Set<String> EXPORT_COLUMN_NAMES =
            Set.of("_kind", "_log_time", "_decision", "_outcome", "_rejected", "_idempotency_key");

    private static final JsonFactory JSON = new JsonFactory();

    /** Covers the prefix in any encoding, and what the decoder reads ahead. */
    private static final int MAX_PEEK_BYTES = 16 * RowReaders.PREFIX_LENGTH;

    /** Returns whether only an export has a column with this name. */
    public static boolean isExportColumn(String name) {
        return EXPORT_COLUMN_NAMES.contains(normalizeName(name));
    }

    /** Returns the form in which the names of columns are compared. */
    public static String normalizeName(String name) {
        return CsvHeader.normalizeName(name);
    }

    /** Returns null unless {@code input} starts like an export. It consumes nothing. */
    public static @Nullable ExportLayout findLayout(BufferedInputStream input, ImportOptions options)
            throws IOException {
        input.mark(MAX_PEEK_BYTES);
        String prefix =
                RowReaders.peekText(openText(CloseShieldInputStream.wrap(input), options), RowReaders.PREFIX_LENGTH);
        input.reset();
        return findLayout(prefix, options);
    }

    /** Decodes {@code input}, so that {@link #hasInvalidBytes} tells what was not valid. */
    public static BufferedReader openText(InputStream input, ImportOptions options) throws IOException {
        return RowReaders.decodeText(input, options, LONE_SURROGATE);
    }

    public static boolean hasInvalidBytes(String text) {
        return text.indexOf(LONE_SURROGATE) >= 0 && text.codePoints().anyMatch(point -> point == LONE_SURROGATE);
    }

    public boolean isJsonLines() {
        return headerLineNumber == 0;
    }

    static @Nullable ExportLayout findLayout(String prefix, ImportOptions options) {
        List<String> lines = prefix.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.stripLeading().startsWith("{")) {
                if (listMemberNames(line).stream().anyMatch(ExportLayout::isExportColumn)) {
                    return new ExportLayout(',', 0);
                }
            } else if (index < CsvHeader.MAX_LINE_NUMBER && line.contains("_")) {
                for (char separator : CsvHeader.SEPARATORS) {
                    if (isExportHeader(CsvHeader.splitLine(line, separator, options))) {
                        return new ExportLayout(separator, index + 1);
                    }
                }
            }
        }
        return null;
    }

    /** A single name can be a value of another file. */
    private static boolean isExportHeader(List<String> cells) {
        return cells.stream().anyMatch(ExportLayout::isExportColumn)
                && cells.stream()
                                .filter(cell -> isExportColumn(cell)
                                        || cell.equalsIgnoreCase("id")
                                        || cell.equalsIgnoreCase("time"))
                                .count()
                        > 1;
    }

    private static List<String> listMemberNames(String line) {
        List<String> names = new ArrayList<>();
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), line)) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                names.add(name);
                json.nextToken();
                json.skipChildren();
            }
        } catch (JacksonException _) {
            // The line is malformed, or the prefix ends within it.
        }
        return names;
    }
}
