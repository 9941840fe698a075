package com.nivaro.velocity.ingest.file;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the rows below a {@link CsvHeader}. Spaces around a value are dropped, and an empty cell is an absent value. */
final class CsvRowReader implements RowReader {
    /** What a spreadsheet or a data frame writes for a long number: 4.11E+15, 4,11E+15 or 4111111111111111.0. */
    private static final Pattern FLOATING_POINT =
            Pattern.compile("[0-9]([.,][0-9]+)?[Ee]\\+[0-9]{1,3}|[0-9]{12,}\\.0+");

    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile("#(N/A|NAME\\?|(REF|VALUE|NUM|NULL|DIV/0)!|#{2,})");

    private final CsvHeader header;
    private final Iterator<CsvRecord> records;
    private final boolean ignoresUnknownColumns;
    private final Matcher floatingPoint = FLOATING_POINT.matcher("");
    private final List<String> cells = new ArrayList<>();
    private long lineNumber;
    private int rowLength;

    CsvRowReader(BufferedReader input, CsvHeader header, ImportOptions options) throws IOException {
        this.header = header;
        ignoresUnknownColumns = options.ignoresUnknownColumns();
        // Title rows need not be valid CSV.
        while (lineNumber < header.lineNumber() && input.readLine() != null) {
            lineNumber++;
        }
        records = parseRecords(input, header.separator());
    }

    static Iterator<CsvRecord> parseRecords(Reader input, char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(true)
                .maxBufferSize(MAX_ROW_LENGTH)
                .build(
                        CsvRecordHandler.of(
                                limits -> limits.maxFieldSize(MAX_ROW_LENGTH).maxRecordSize(MAX_ROW_LENGTH)),
                        input)
                .iterator();
    }

    /** Unlike {@link String#strip}, also removes no-break spaces. */
    static String stripSpaces(String text) {
        int startIndex = 0;
        int endIndex = text.length();
        while (startIndex < endIndex && isSpace(text.charAt(startIndex))) {
            startIndex++;
        }
        while (startIndex < endIndex && isSpace(text.charAt(endIndex - 1))) {
            endIndex--;
        }
        return text.substring(startIndex, endIndex);
    }

    @Override
    public boolean advanceRow() throws IOException {
        try {
            while (records.hasNext()) {
                readCells(records.next());
                // Concatenated files repeat their header.
                if (rowLength > 0 && !cells.equals(header.names())) {
                    return true;
                }
            }
            return false;
        } catch (CsvParseException exception) {
            throw new IOException("the row after line %d has a misplaced or unclosed quote, or exceeds %d characters"
                    .formatted(lineNumber, MAX_ROW_LENGTH));
        }
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    @Override
    public int getRowLength() {
        return rowLength;
    }

    @Override
    public void readRow(@Nullable String[] row) {
        int[] columns = header.columns();
        // A separator inside an unquoted value, or a missing one, shifts the later values to other columns.
        if (cells.size() != columns.length) {
            throw createInputError(
                    "the row has %d cells, but the header has %d; a value that contains the separator needs quotes"
                            .formatted(cells.size(), columns.length));
        }
        for (int index = 0; index < columns.length; index++) {
            String cell = cells.get(index);
            if (cell.isEmpty()) {
                continue;
            }
            if (columns[index] != CsvHeader.NO_COLUMN) {
                row[columns[index]] = convertCell(header.names().get(index), cell);
            } else if (!ignoresUnknownColumns) {
                throw createInputError(
                        "cell %d has a value, but no name in the header; name it, or set --ignore-unknown-columns"
                                .formatted(index + 1));
            }
        }
    }

    private void readCells(CsvRecord record) {
        lineNumber = header.lineNumber() + record.getStartingLineNumber();
        rowLength = 0;
        cells.clear();
        for (int index = 0; index < record.getFieldCount(); index++) {
            String cell = stripSpaces(record.getField(index));
            cells.add(cell);
            rowLength += cell.length();
        }
    }

    private String convertCell(String name, String cell) {
        if ((cell.indexOf('+') > 0 || cell.indexOf('.') > 0)
                && floatingPoint.reset(cell).matches()) {
            throw createInputError(
                    name
                            + " was saved as a floating-point number, which loses digits; export the column as text from its original source");
        }
        if (cell.charAt(0) == '#' && SPREADSHEET_ERROR.matcher(cell).matches()) {
            throw createInputError(name + " is a spreadsheet error, such as #N/A");
        }
        // Exports for spreadsheets write ="007" to keep leading zeros.
        if (cell.length() > 3 && cell.startsWith("=\"") && cell.endsWith("\"")) {
            return cell.substring(2, cell.length() - 1);
        }
        // Converting a file's line endings must not change an event.
        return cell.indexOf('\r') < 0 ? cell : cell.replace("\r\n", "\n").replace('\r', '\n');
    }

    private static boolean isSpace(char character) {
        return Character.isWhitespace(character) || Character.isSpaceChar(character);
    }
}
