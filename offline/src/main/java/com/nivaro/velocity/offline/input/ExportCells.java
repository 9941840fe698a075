package com.nivaro.velocity.offline.input;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.file.ExportLayout;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.ingest.file.TypedTable;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** The cells of an export, by the names of their columns. They are those of a {@link TypedTable}. It can be read repeatedly. */
public abstract sealed class ExportCells {
    private static final int NO_COLUMN = -1;

    /**
     * A row that any thread can parse later.
     *
     * @param number the line of a text file, or the number of a row of Parquet
     * @param byteCount about the size of its strings
     * @param cells by the index of the requested name. It throws {@code VelocityException} for what is malformed
     */
    public record LazyCells(long number, int byteCount, Supplier<IntFunction<@Nullable Object>> cells) {}

    public static ExportCells fromTable(TypedTable table) {
        return new TableCells(table);
    }

    public static ExportCells fromText(Path file, ExportLayout layout, ImportOptions options) {
        return layout.isJsonLines() ? new JsonCells(file, options) : new CsvCells(file, layout, options);
    }

    /** Returns {@code line} or {@code row}. */
    public String getRowNoun() {
        return "line";
    }

    /** Passes the rows in their order. A file with a header must have {@code requiredNames}; other cells can be null. */
    public abstract void readRows(List<String> names, List<String> requiredNames, Consumer<LazyCells> consumer)
            throws IOException;

    /** Returns the index in {@code fileNames} of each of {@code names}. An exact name precedes one in another case. */
    private static int[] findColumns(List<String> fileNames, List<String> names, List<String> requiredNames) {
        List<String> otherNames = fileNames.stream()
                .map(name -> names.contains(name) ? "" : ExportLayout.normalizeName(name))
                .toList();
        int[] columns = new int[names.size()];
        for (int index = 0; index < columns.length; index++) {
            boolean isExact = fileNames.contains(names.get(index));
            List<String> candidates = isExact ? fileNames : otherNames;
            String name = isExact ? names.get(index) : ExportLayout.normalizeName(names.get(index));
            if (Collections.frequency(candidates, name) > 1) {
                throw new IllegalArgumentException("the input has the column '%s' twice".formatted(name));
            }
            columns[index] = candidates.indexOf(name);
        }
        List<String> missingNames = requiredNames.stream()
                .filter(name -> columns[names.indexOf(name)] == NO_COLUMN)
                .toList();
        if (!missingNames.isEmpty()) {
            throw new IllegalArgumentException("the input lacks the columns " + missingNames);
        }
        return columns;
    }

    private static String requireValidText(String name, String text) {
        if (ExportLayout.hasInvalidBytes(text)) {
            throw EventFormat.createInputError(name + " is not valid UTF-8, or not valid in the --encoding");
        }
        return text;
    }

    private static final class TableCells extends ExportCells {
        private final TypedTable table;

        TableCells(TypedTable table) {
            this.table = table;
        }

        @Override
        public String getRowNoun() {
            return "row";
        }

        @Override
        public void readRows(List<String> names, List<String> requiredNames, Consumer<LazyCells> consumer)
                throws IOException {
            int[] columns = findColumns(table.getColumnNames(), names, requiredNames);
            int[] selected = Arrays.stream(columns)
                    .filter(column -> column != NO_COLUMN)
                    .distinct()
                    .sorted()
                    .toArray();
            int[] indexes = Arrays.stream(columns)
                    .map(column -> Arrays.binarySearch(selected, column))
                    .toArray();
            try (TypedTable.Cursor cursor = table.openCursor(selected)) {
                long rowCount = 0;
                for (IntFunction<@Nullable Object> next = cursor.readRow(); next != null; next = cursor.readRow()) {
                    IntFunction<@Nullable Object> row = next;
                    consumer.accept(new LazyCells(
                            ++rowCount,
                            cursor.getRowLength(),
                            () -> index -> indexes[index] < 0 ? null : row.apply(indexes[index])));
                }
            }
        }
    }

    private static final class CsvCells extends ExportCells {
        private final Path file;
        private final ExportLayout layout;
        private final ImportOptions options;

        CsvCells(Path file, ExportLayout layout, ImportOptions options) {
            this.file = file;
            this.layout = layout;
            this.options = options;
        }

        @Override
        public void readRows(List<String> names, List<String> requiredNames, Consumer<LazyCells> consumer)
                throws IOException {
            long titleCount = layout.headerLineNumber() - 1;
            long lineNumber = layout.headerLineNumber();
            try (BufferedReader text = ExportLayout.openText(Files.newInputStream(file), options)) {
                for (long index = 0; index < titleCount; index++) {
                    // Titles need not be valid CSV, but a row above the header would be lost.
                    if (Objects.requireNonNullElse(text.readLine(), "")
                                    .replaceAll("[^%1$s]|%1$s+$".formatted("\\" + layout.separator()), "")
                                    .length()
                            > 2) {
                        throw new IOException("line %s has the values of a row, but precedes the header of the export"
                                .formatted(index + 1));
                    }
                }
                var quotes = new QuoteMarker();
                Iterator<CsvRecord> records = CsvReader.builder()
                        .fieldSeparator(layout.separator())
                        .allowUnclosedQuote(false)
                        .build(CsvRecordHandler.of(handler -> handler.fieldModifier(quotes)), text)
                        .iterator();
                List<String> header = stripCells(records.next());
                int[] columns = findColumns(header, names, requiredNames);
                while (records.hasNext()) {
                    CsvRecord record = records.next();
                    lineNumber = titleCount + record.getStartingLineNumber();
                    int length =
                            record.getFields().stream().mapToInt(String::length).sum();
                    // Concatenated files repeat their header.
                    boolean isHeader = record.getField(header.size() - 1).equals(header.getLast())
                            && stripCells(record).equals(header);
                    // A tool that quotes every cell writes null as "" too.
                    boolean hasEmptyStrings =
                            !quotes.hasQuotedName || record.getFields().contains("");
                    if (length > 0 && !isHeader) {
                        consumer.accept(new LazyCells(
                                lineNumber,
                                length,
                                () -> index -> columns[index] == NO_COLUMN
                                        ? null
                                        : convertCell(
                                                names.get(index), record.getField(columns[index]), hasEmptyStrings)));
                    }
                }
            } catch (CsvParseException _) {
                throw new IOException(
                        "the row after line %s has a misplaced quote or another number of cells".formatted(lineNumber));
            }
        }

        private static List<String> stripCells(CsvRecord record) {
            return record.getFields().stream().map(TextFormat::stripSpaces).toList();
        }

        private static @Nullable String convertCell(String name, String cell, boolean hasEmptyStrings) {
            if (cell.equals(QuoteMarker.QUOTED_EMPTY)) {
                return hasEmptyStrings ? "" : null;
            }
            return cell.isEmpty()
                    ? null
                    : requireValidText(name, Objects.requireNonNullElse(TextFormat.findFormulaText(cell), cell));
        }
    }

    /** Keeps a quoted empty cell apart from an unquoted one. */
    private static final class QuoteMarker implements FieldModifier {
        /** A noncharacter, which no text contains. */
        static final String QUOTED_EMPTY = Character.toString(0xffff);

        boolean hasQuotedName;

        @Override
        public String modify(long lineNumber, int index, boolean isQuoted, String cell) {
            hasQuotedName |= lineNumber == 1 && isQuoted && !cell.isEmpty();
            return isQuoted && cell.isEmpty() ? QUOTED_EMPTY : cell;
        }
    }

    private static final class JsonCells extends ExportCells {
        private static final JsonFactory JSON = JsonFactory.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();

        private final Path file;
        private final ImportOptions options;

        JsonCells(Path file, ImportOptions options) {
            this.file = file;
            this.options = options;
        }

        @Override
        public void readRows(List<String> names, List<String> requiredNames, Consumer<LazyCells> consumer)
                throws IOException {
            Map<String, Integer> indexesByName = new HashMap<>();
            names.forEach(name -> indexesByName.put(ExportLayout.normalizeName(name), names.indexOf(name)));
            names.forEach(name -> indexesByName.put(name, names.indexOf(name)));
            try (BufferedReader lines = ExportLayout.openText(Files.newInputStream(file), options)) {
                long lineCount = 0;
                for (String next = lines.readLine(); next != null; next = lines.readLine()) {
                    String line = TextFormat.stripSpaces(next);
                    lineCount++;
                    if (!line.isEmpty()) {
                        consumer.accept(new LazyCells(lineCount, line.length(), () -> {
                            @Nullable Object[] cells = parseObject(line, indexesByName, names.size());
                            return index -> cells[index];
                        }));
                    }
                }
            }
        }

        private static @Nullable Object[] parseObject(String line, Map<String, Integer> indexesByName, int cellCount) {
            @Nullable Object[] cells = new Object[cellCount];
            try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), line)) {
                boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
                for (String name = json.nextName(); name != null; name = json.nextName()) {
                    json.nextToken();
                    Integer exactIndex = indexesByName.get(name);
                    Integer index =
                            exactIndex == null ? indexesByName.get(ExportLayout.normalizeName(name)) : exactIndex;
                    if (index != null && (exactIndex != null || cells[index] == null)) {
                        cells[index] = readValue(name, json);
                    }
                    json.skipChildren();
                }
                if (isObject && json.nextToken() == null) {
                    return cells;
                }
            } catch (JacksonException _) {
                // Jackson's message quotes the input.
            }
            throw EventFormat.createInputError("the line is not one JSON object with distinct members");
        }

        private static @Nullable Object readValue(String name, JsonParser json) {
            return switch (json.currentToken()) {
                case VALUE_STRING -> requireValidText(name, json.getString());
                case VALUE_NUMBER_INT ->
                    json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                            ? json.getDecimalValue()
                            : (Object) json.getLongValue();
                case VALUE_NUMBER_FLOAT -> Double.valueOf(json.getDoubleValue());
                case VALUE_TRUE, VALUE_FALSE -> Boolean.valueOf(json.getBooleanValue());
                case VALUE_NULL -> null;
                default -> throw EventFormat.createInputError(name + " must be a string, a number or a boolean");
            };
        }
    }
}
