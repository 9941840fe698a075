package com.nivaro.velocity.ingest.file;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a {@link TypedTable}. Its columns are matched like those of CSV, and its values read like those of JSON. */
final class TableRowReader implements RowReader, Closeable {
    private final List<String> names;
    private final EventFormat format;

    /** By column of the format, the indexes in {@link #selectedColumns}. */
    private final int[][] cellsByColumn;

    private final int[] selectedColumns;
    private final TypedTable.Cursor cursor;
    private IntFunction<@Nullable Object> cells = _ -> null;
    private long rowNumber;

    TableRowReader(TypedTable table, EventFormat format, ImportOptions options) throws IOException {
        this.format = format;
        names = table.getColumnNames();
        var header = new CsvHeader(',', CsvHeader.NO_LINE, names);
        int[][] tableColumns = header.bindColumns(format, options, column -> mayBeMeantAsField(table, column, options))
                .cellsByColumn();
        selectedColumns = Stream.of(tableColumns)
                .flatMapToInt(Arrays::stream)
                .distinct()
                .sorted()
                .toArray();
        cellsByColumn = Stream.of(tableColumns)
                .map(columns -> Arrays.stream(columns)
                        .map(column -> Arrays.binarySearch(selectedColumns, column))
                        .toArray())
                .toArray(int[][]::new);
        cursor = table.openCursor(selectedColumns);
    }

    @Override
    public boolean advanceRow() throws IOException {
        IntFunction<@Nullable Object> next = cursor.readRow();
        if (next != null) {
            cells = next;
            rowNumber++;
        }
        return next != null;
    }

    @Override
    public long getLineNumber() {
        return rowNumber;
    }

    @Override
    public int getRowLength() {
        return cursor.getRowLength();
    }

    @Override
    public String getRowText() {
        return String.join(
                " ",
                IntStream.range(0, selectedColumns.length)
                        .mapToObj(cells)
                        .map(cell -> cell == null ? "" : TypedTable.formatCell(cell))
                        .toList());
    }

    @Override
    public boolean canReadTime() {
        return cellsByColumn[EventFormat.TIME_COLUMN].length > 0;
    }

    @Override
    public void bindColumns(EventFormat newFormat) {
        throw new IllegalStateException("a table is read under one version of the schema");
    }

    @Override
    public @Nullable String[] readRow() {
        @Nullable String[] row = format.createRow();
        for (int column = 0; column < row.length; column++) {
            for (int index : cellsByColumn[column]) {
                String name = names.get(selectedColumns[index]);
                Object cell = cells.apply(index);
                if (cell != null) {
                    String text = formatValue(name, cell, column);
                    row[column] = row[column] == null ? text : row[column] + " " + text;
                } else if (cellsByColumn[column].length > 1) {
                    throw createInputError(name + " is null, but --column joins it with another column");
                }
            }
        }
        return row;
    }

    @Override
    public void close() throws IOException {
        cursor.close();
    }

    private String formatValue(String name, Object cell, int column) {
        boolean isFloatingPoint = cell instanceof Double || cell instanceof Float;
        if (TypedTable.mayLackDigits(cell) || (isFloatingPoint && format.needsExactDigits(column))) {
            throw createInputError(
                    name
                            + " was saved as a floating-point number, which can lose digits; write it as a string, an integer or a decimal");
        }
        if (cell instanceof Temporal && format.getField(column).type() == FieldType.STRING) {
            throw createInputError(name + " is a date or a timestamp, but its field is a string; write it as text");
        }
        String text = TypedTable.formatCell(cell);
        return (isFloatingPoint || cell instanceof BigDecimal) && format.hasDecimalComma(column)
                ? text.replace('.', ',')
                : text;
    }

    /** A table often has many other columns. One is refused only if ignoring it can lose the values of a field. */
    private boolean mayBeMeantAsField(TypedTable table, int column, ImportOptions options) {
        List<String> normalizedNames =
                names.stream().map(CsvHeader::normalizeName).toList();
        List<String> lackingNames = format.getColumnNames().stream()
                .filter(field -> !options.sourceNames().containsKey(field) && !field.equals("id"))
                .map(CsvHeader::normalizeName)
                .filter(field -> !normalizedNames.contains(field))
                .toList();
        String name = normalizedNames.get(column);
        if (format.listMutableNames().stream().map(CsvHeader::normalizeName).anyMatch(name::equals)) {
            return true;
        }
        return table.isNested(column)
                ? lackingNames.contains(name.substring(name.lastIndexOf('.') + 1))
                : !lackingNames.isEmpty() && !name.startsWith("_");
    }
}
