package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** The rows of an export in any format, or of another Parquet file with such columns. Strings are taken as they are. */
public final class ExportFile extends RowSource {
    private static final int PARQUET_BATCH_SIZE = 8192;
    private static final JsonFactory JSON = new JsonFactory();

    /** The library reports its CPU features at the level INFO. A logger keeps its level only while it is referenced. */
    private static final Logger PARQUET_LOGGER = Logger.getLogger("dev.hardwood");

    private final Path file;
    private final InputStream input;
    private final TableFormat.Name format;
    private final StreamDefinition stream;
    private final boolean replacesGuards;

    /** {@code input} has the content of {@code file}. Parquet needs the file itself. */
    public ExportFile(
            Path file, InputStream input, TableFormat.Name format, StreamDefinition stream, boolean replacesGuards) {
        this.file = file;
        this.input = input;
        this.format = format;
        this.stream = stream;
        this.replacesGuards = replacesGuards;
    }

    /** Returns null unless {@code input} starts like an export or a Parquet file. It consumes nothing. */
    public static TableFormat.@Nullable Name detectFormat(BufferedInputStream input) throws IOException {
        input.mark(Long.SIZE);
        String start = new String(input.readNBytes(Long.SIZE), StandardCharsets.UTF_8).replace("\ufeff", "");
        input.reset();
        if (start.startsWith("PAR1")) {
            return TableFormat.Name.PARQUET;
        }
        if (start.replace("\"", "").startsWith(ExportColumns.KIND + ",")) {
            return TableFormat.Name.CSV;
        }
        return start.startsWith("{\"" + ExportColumns.KIND + "\"") ? TableFormat.Name.JSONL : null;
    }

    @Override
    String getRowNoun() {
        return format == TableFormat.Name.PARQUET ? "row" : "line";
    }

    @Override
    void readRows(Consumer<LazyRow> consumer) throws IOException {
        switch (format) {
            case PARQUET -> readParquet(consumer);
            case CSV -> readCsv(consumer);
            case JSONL -> readJsonLines(consumer);
        }
    }

    private void readParquet(Consumer<LazyRow> consumer) throws IOException {
        PARQUET_LOGGER.setLevel(Level.WARNING);
        try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file))) {
            List<String> names = reader.getFileSchema().getColumns().stream()
                    .filter(column -> column.maxRepetitionLevel() == 0)
                    .map(ColumnSchema::name)
                    .filter(ExportRowParser.listColumnNames(stream)::contains)
                    .toList();
            var parser = new ExportRowParser(stream, names, replacesGuards);
            try (ColumnReaders columns = reader.buildColumnReaders(
                            ColumnProjection.columns(names.toArray(String[]::new)))
                    .batchSize(PARQUET_BATCH_SIZE)
                    .build()) {
                for (long rowCount = 0; columns.nextBatch(); rowCount += columns.getRecordCount()) {
                    List<IntFunction<@Nullable Object>> batch = names.stream()
                            .map(name -> openBatch(columns.getColumnReader(name)))
                            .toList();
                    int rowBytes = (int) (names.stream()
                                    .map(columns::getColumnReader)
                                    .filter(column -> column.getColumnSchema().type() == PhysicalType.BYTE_ARRAY)
                                    .mapToLong(column -> column.getBinaryOffsets()[columns.getRecordCount()])
                                    .sum()
                            / Math.max(1, columns.getRecordCount()));
                    for (int index = 0; index < columns.getRecordCount(); index++) {
                        int rowIndex = index;
                        long number = rowCount + index + 1;
                        consumer.accept(new LazyRow(
                                number,
                                rowBytes,
                                () -> parser.parseRow(
                                        number, column -> batch.get(column).apply(rowIndex))));
                    }
                }
            }
        }
    }

    /** Returns the values of the reader's current batch by index. The library allocates new arrays for each batch. */
    private static IntFunction<@Nullable Object> openBatch(ColumnReader reader) {
        ColumnSchema column = reader.getColumnSchema();
        LogicalType logicalType = column.logicalType();
        boolean isScaled =
                logicalType instanceof LogicalType.DecimalType || logicalType instanceof LogicalType.DateType;
        IntFunction<Object> values = switch (isScaled ? null : column.type()) {
            case INT64 -> {
                long[] numbers = reader.getLongs();
                long divisor = logicalType instanceof LogicalType.TimestampType type ? getUnitsPerMillisecond(type) : 1;
                yield index -> Math.floorDiv(numbers[index], divisor);
            }
            case INT32 -> {
                int[] numbers = reader.getInts();
                yield index -> (long) numbers[index];
            }
            case BOOLEAN -> {
                boolean[] flags = reader.getBooleans();
                yield index -> flags[index];
            }
            case BYTE_ARRAY -> {
                byte[] bytes = reader.getBinaryValues();
                int[] offsets = reader.getBinaryOffsets();
                yield index ->
                        new String(bytes, offsets[index], offsets[index + 1] - offsets[index], StandardCharsets.UTF_8);
            }
            case null, default ->
                throw new IllegalArgumentException(
                        "column %s must be a string, an integer, a boolean or a timestamp".formatted(column.name()));
        };
        Validity validity = reader.getLeafValidity();
        return index -> validity.isNull(index) ? null : values.apply(index);
    }

    private static long getUnitsPerMillisecond(LogicalType.TimestampType type) {
        return switch (type.unit()) {
            case MILLIS -> 1;
            case MICROS -> 1_000;
            case NANOS -> 1_000_000;
        };
    }

    private void readCsv(Consumer<LazyRow> consumer) throws IOException {
        long lineNumber = 1;
        try {
            Iterator<CsvRecord> records =
                    CsvReader.builder().detectBomHeader(true).ofCsvRecord(input).iterator();
            var parser = new ExportRowParser(stream, records.next().getFields(), replacesGuards);
            while (records.hasNext()) {
                CsvRecord record = records.next();
                lineNumber = record.getStartingLineNumber();
                consumer.accept(new LazyRow(
                        lineNumber,
                        record.getFields().stream().mapToInt(String::length).sum(),
                        () -> parser.parseRow(
                                record.getStartingLineNumber(), column -> convertCell(record.getField(column)))));
            }
        } catch (CsvParseException _) {
            throw new IOException(
                    "the row after line %s has a misplaced quote or another number of cells".formatted(lineNumber));
        }
    }

    private static @Nullable String convertCell(String cell) {
        return cell.isEmpty() ? null : Objects.requireNonNullElse(TextFormat.findFormulaText(cell), cell);
    }

    private void readJsonLines(Consumer<LazyRow> consumer) throws IOException {
        List<String> names = ExportRowParser.listColumnNames(stream);
        Map<String, Integer> columnsByName = new HashMap<>();
        names.forEach(name -> columnsByName.put(name, names.indexOf(name)));
        var parser = new ExportRowParser(stream, names, replacesGuards);
        var lines = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8), 1 << 16);
        long lineCount = 0;
        for (String next = lines.readLine(); next != null; next = lines.readLine()) {
            String line = next;
            long number = ++lineCount;
            if (!line.isBlank()) {
                consumer.accept(new LazyRow(number, line.length(), () -> {
                    @Nullable Object[] cells = parseObject(line, columnsByName, names.size());
                    return parser.parseRow(number, column -> cells[column]);
                }));
            }
        }
    }

    private static @Nullable Object[] parseObject(String line, Map<String, Integer> columnsByName, int columnCount) {
        @Nullable Object[] cells = new Object[columnCount];
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), TextFormat.stripSpaces(line))) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                JsonToken token = json.nextToken();
                Integer column = columnsByName.get(name);
                if (column != null) {
                    cells[column] = switch (token) {
                        case VALUE_STRING -> json.getString();
                        case VALUE_NUMBER_INT -> Long.valueOf(json.getLongValue());
                        case VALUE_TRUE, VALUE_FALSE -> Boolean.valueOf(json.getBooleanValue());
                        case VALUE_NULL -> null;
                        // It has none of the types of a field.
                        default -> token;
                    };
                }
                json.skipChildren();
            }
        } catch (JacksonException _) {
            // Jackson's message quotes the input.
            throw EventFormat.createInputError("the line is not a JSON object with integers of 64 bits");
        }
        return cells;
    }
}
