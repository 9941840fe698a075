package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.SourcePath;
import com.nivaro.velocity.ingest.TextFormat;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.StringReader;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file: of its first rows, under any separator, the first that names every required column, or else
 * the one that names the most columns.
 */
record CsvHeader(char separator, long lineNumber, List<String> names) {
    static final int MAX_LINE_NUMBER = 100;

    /** The line of the names of a file that is not text. */
    static final long NO_LINE = 0;

    static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    /**
     * Where the columns of an {@link EventFormat} are.
     *
     * @param cellsByColumn the indexes of the cells whose text, joined by a space, is each column's value
     * @param unnamedCells the indexes of the cells that must be empty
     */
    record Binding(int[][] cellsByColumn, int[] unnamedCells) {}

    /** Returns null if no row of {@code prefix} names two columns. */
    static @Nullable CsvHeader findHeader(String prefix, EventFormat format, ImportOptions options) {
        CsvHeader best = null;
        long bestCount = 1;
        List<String> lines = prefix.lines().limit(MAX_LINE_NUMBER).toList();
        for (int index = 0; index < lines.size() && (best == null || !best.isComplete(format, options)); index++) {
            for (char separator : SEPARATORS) {
                CsvHeader header = new CsvHeader(separator, index + 1, splitLine(lines.get(index), separator, options));
                long count = format.getColumnNames().stream()
                        .filter(name -> header.findCells(options.getSource(name)).length > 0)
                        .count();
                if (count > bestCount
                        || (count > 1
                                && header.isComplete(format, options)
                                && (best == null || !best.isComplete(format, options)))) {
                    best = header;
                    bestCount = count;
                }
            }
        }
        return best;
    }

    /** Returns this header without its trailing separators, if more rows of {@code prefix} lack them than have them. */
    CsvHeader matchTrailingSeparators(String prefix, ImportOptions options) {
        List<String> trimmedNames = removeTrailingEmptyCells(names);
        if (trimmedNames.size() == names.size()) {
            return this;
        }
        List<Integer> cellCounts = prefix.lines()
                .skip(lineNumber)
                .map(line -> splitLine(line, separator, options))
                .filter(cells -> countValues(cells) > 0 && !cells.equals(names))
                .map(List::size)
                .toList();
        return Collections.frequency(cellCounts, trimmedNames.size()) > Collections.frequency(cellCounts, names.size())
                ? new CsvHeader(separator, lineNumber, trimmedNames)
                : this;
    }

    static List<String> removeTrailingEmptyCells(List<String> cells) {
        int cellCount = cells.size();
        while (cellCount > 0 && cells.get(cellCount - 1).isEmpty()) {
            cellCount--;
        }
        return cells.subList(0, cellCount);
    }

    /**
     * Throws {@link IllegalArgumentException} if the lines of {@code prefix} above this header include rows, which would be
     * skipped as titles: one with the header's cells, or two consecutive ones with equally many.
     */
    void requireOnlyTitlesAbove(String prefix, EventFormat format, ImportOptions options) {
        List<String> lines = prefix.lines().limit(lineNumber - 1).toList();
        long requiredCount = IntStream.range(0, format.getColumnNames().size())
                .filter(column -> isRequired(column, format, options))
                .count();
        for (char candidate : SEPARATORS) {
            int previousCellCount = 0;
            for (int index = 0; index < lines.size(); index++) {
                List<String> cells = splitLine(lines.get(index), candidate, options);
                long valueCount = countValues(cells);
                boolean hasRowValues = valueCount >= Math.max(requiredCount, 2);
                if (hasRowValues
                        && ((candidate == separator
                                        && cells.size() == names.size()
                                        && 2 * valueCount > countValues(names))
                                || (cells.size() == previousCellCount && valueCount > 2))) {
                    throw createError(
                            "follows line %s, which has the values of a row; give those rows a header and a file of their own, or remove the lines above the header"
                                    .formatted(index + 1));
                }
                previousCellCount = hasRowValues ? cells.size() : 0;
            }
        }
    }

    /** Throws {@link IllegalArgumentException} if a column is missing, repeated or unknown. */
    Binding bindColumns(EventFormat format, ImportOptions options) {
        return bindColumns(format, options, _ -> true);
    }

    /** {@code mustBeKnown} selects the cells that may be refused as unknown. */
    Binding bindColumns(EventFormat format, ImportOptions options, IntPredicate mustBeKnown) {
        List<String> normalizedNames = listNormalizedNames();
        int[][] cellsByColumn = new int[format.getColumnNames().size()][];
        for (int column = 0; column < cellsByColumn.length; column++) {
            String name = format.getColumnNames().get(column);
            SourcePath source = options.getSource(name);
            cellsByColumn[column] = findCells(source);
            for (int cell : cellsByColumn[column]) {
                if (Collections.frequency(normalizedNames, normalizedNames.get(cell)) > 1) {
                    throw createError("has the column '%s' twice".formatted(names.get(cell)));
                }
            }
            boolean isId = column == EventFormat.ID_COLUMN;
            if (cellsByColumn[column].length == 0
                    && (isRequired(column, format, options)
                            || options.sourceNames().containsKey(name))) {
                throw createError("has no column '%s'; if it has another name, set --column %s=NAME%s"
                        .formatted(source.path(), name, isId ? ", and if the rows have no id, set --id-from" : ""));
            }
        }
        int[] unusedCells = IntStream.range(0, names.size())
                .filter(cell -> !options.ignoresUnknownColumns() && mustBeKnown.test(cell))
                .filter(cell ->
                        Stream.of(cellsByColumn).flatMapToInt(Arrays::stream).noneMatch(used -> used == cell))
                .toArray();
        List<String> unknownNames = Arrays.stream(unusedCells)
                .mapToObj(names::get)
                .filter(name -> !name.isEmpty())
                .toList();
        for (String name : unknownNames) {
            if (format.listMutableNames().stream().map(CsvHeader::normalizeName).anyMatch(normalizeName(name)::equals)
                    && lineNumber == NO_LINE) {
                throw createError(
                        "has the column '%s' of a mutable field; set --mutable-values to read it, or --ignore-unknown-columns"
                                .formatted(name));
            }
        }
        if (!unknownNames.isEmpty()) {
            throw createError(
                    "has the columns %s, which are not among %s; set --column FIELD=NAME, --column time=NAME+NAME for a separate date and time, or --ignore-unknown-columns"
                            .formatted(unknownNames, format.getColumnNames()));
        }
        return new Binding(cellsByColumn, unusedCells);
    }

    private boolean isComplete(EventFormat format, ImportOptions options) {
        List<String> columnNames = format.getColumnNames();
        return IntStream.range(0, columnNames.size())
                .filter(column -> isRequired(column, format, options))
                .allMatch(column -> findCells(options.getSource(columnNames.get(column))).length > 0);
    }

    private static boolean isRequired(int column, EventFormat format, ImportOptions options) {
        return column == EventFormat.ID_COLUMN
                ? options.idColumnNames().isEmpty()
                : format.getField(column).required();
    }

    private static long countValues(List<String> cells) {
        return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }

    /** Returns no index unless the header has {@code source}, or each of its parts between plus signs. */
    private int[] findCells(SourcePath source) {
        List<String> normalizedNames = listNormalizedNames();
        // A name such as "Online?" ends with the marker of an optional source.
        return Stream.of(
                        List.of(source.path()),
                        List.of(source.path() + "?"),
                        List.of(source.path().split("\\+", -1)))
                .map(parts -> parts.stream()
                        .map(CsvHeader::normalizeName)
                        .mapToInt(normalizedNames::indexOf)
                        .toArray())
                .filter(cells -> Arrays.stream(cells).allMatch(cell -> cell >= 0))
                .findFirst()
                .orElse(new int[0]);
    }

    private List<String> listNormalizedNames() {
        return names.stream().map(CsvHeader::normalizeName).toList();
    }

    static List<String> splitLine(String line, char separator, ImportOptions options) {
        try {
            Iterator<CsvRecord> records = CsvRowReader.parseRecords(new StringReader(line), separator, options);
            return records.hasNext()
                    ? records.next().getFields().stream()
                            .map(TextFormat::stripSpaces)
                            .toList()
                    : List.of();
        } catch (CsvParseException _) {
            return List.of();
        }
    }

    static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
    }

    private IllegalArgumentException createError(String cause) {
        return new IllegalArgumentException(
                lineNumber == NO_LINE ? "the input " + cause : "the header on line %s %s".formatted(lineNumber, cause));
    }
}
