package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.EventFormat;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.StringReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file: of its first rows, under any separator, the one that names the most columns.
 *
 * @param columns for each cell, the column of {@link EventFormat} that it names, or {@link #NO_COLUMN}
 */
record CsvHeader(char separator, long lineNumber, List<String> names, int[] columns) {
    static final int NO_COLUMN = -1;
    static final int MAX_LINE_NUMBER = 100;

    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    /** Returns null if no row of {@code prefix} names two columns. */
    static @Nullable CsvHeader findHeader(String prefix, EventFormat format, ImportOptions options) {
        List<String> expectedNames = format.getColumnNames().stream()
                .map(name -> normalizeName(options.getSourceName(name)))
                .toList();
        CsvHeader best = null;
        List<String> lines = prefix.lines().limit(MAX_LINE_NUMBER).toList();
        for (int index = 0; index < lines.size(); index++) {
            for (char separator : SEPARATORS) {
                List<String> names = splitLine(lines.get(index), separator);
                int[] columns = names.stream()
                        .map(CsvHeader::normalizeName)
                        .mapToInt(expectedNames::indexOf)
                        .toArray();
                CsvHeader header = new CsvHeader(separator, index + 1, names, columns);
                if (header.countKnownColumns() > (best == null ? 1 : best.countKnownColumns())) {
                    best = header;
                }
            }
        }
        return best;
    }

    /** Throws {@link IllegalArgumentException} if a column is missing, repeated or unknown. */
    void validateColumns(EventFormat format, ImportOptions options) {
        for (int column = 0; column < format.getColumnNames().size(); column++) {
            String name = format.getColumnNames().get(column);
            long cellCount = countCells(column);
            if (cellCount > 1) {
                throw createError("has the column '%s' twice".formatted(options.getSourceName(name)));
            }
            if (cellCount == 0
                    && (format.isRequired(column) || options.sourceNames().containsKey(name))) {
                throw createError("has no column '%s'; if it has another name, set --column %s=NAME"
                        .formatted(options.getSourceName(name), name));
            }
        }
        if (!options.ignoresUnknownColumns() && !listUnknownNames().isEmpty()) {
            throw createError(
                    "has the columns %s, which are not among %s; set --column FIELD=NAME or --ignore-unknown-columns"
                            .formatted(listUnknownNames(), format.getColumnNames()));
        }
    }

    private static List<String> splitLine(String line, char separator) {
        try {
            Iterator<CsvRecord> records = CsvRowReader.parseRecords(new StringReader(line), separator);
            return records.hasNext()
                    ? records.next().getFields().stream()
                            .map(CsvRowReader::stripSpaces)
                            .toList()
                    : List.of();
        } catch (CsvParseException _) {
            return List.of();
        }
    }

    private static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
    }

    private long countKnownColumns() {
        return columns.length - countCells(NO_COLUMN);
    }

    private long countCells(int column) {
        return Arrays.stream(columns).filter(candidate -> candidate == column).count();
    }

    private List<String> listUnknownNames() {
        return IntStream.range(0, columns.length)
                .filter(index ->
                        columns[index] == NO_COLUMN && !names.get(index).isEmpty())
                .mapToObj(names::get)
                .toList();
    }

    private IllegalArgumentException createError(String cause) {
        return new IllegalArgumentException("the header on line %d %s".formatted(lineNumber, cause));
    }
}
