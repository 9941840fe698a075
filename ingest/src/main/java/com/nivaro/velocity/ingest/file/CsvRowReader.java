package com.nivaro.velocity.ingest.file;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.protocol.VelocityException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows below a {@link CsvHeader}. Spaces around a value are dropped, and an empty cell is an absent value. */
final class CsvRowReader implements RowReader {
    /** A noncharacter, which no text contains. */
    private static final char NO_QUOTE = 0xffff;

    private final CsvHeader header;
    private final Iterator<CsvRecord> records;
    private final ImportOptions options;
    private final List<String> cells = new ArrayList<>();
    private final BitSet strippedCells = new BitSet();

    /** The columns of the current row that have a word for null as text, such as {@code ="NULL"}. */
    private final BitSet protectedColumns = new BitSet();

    private final UnknownHeaderDetector unknownHeaders;
    private EventFormat format;
    private CsvHeader.Binding binding;
    private HeaderMatcher headers;
    private long lineNumber;
    private int rowLength;

    CsvRowReader(BufferedReader input, CsvHeader header, EventFormat format, ImportOptions options) throws IOException {
        this.header = header;
        this.options = options;
        unknownHeaders = new UnknownHeaderDetector(header.names().size());
        bindColumns(format);
        // Title rows need not be valid CSV.
        while (lineNumber < header.lineNumber() && input.readLine() != null) {
            lineNumber++;
        }
        records = parseRecords(input, header.separator(), options);
    }

    static Iterator<CsvRecord> parseRecords(Reader input, char separator, ImportOptions options) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .quoteCharacter(options.hasQuotes() ? '"' : NO_QUOTE)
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

    @Override
    public void bindColumns(EventFormat format) {
        this.format = format;
        binding = header.bindColumns(format, options);
        headers = new HeaderMatcher(
                header,
                format.getColumnNames().stream()
                        .map(name -> options.getSource(name).path())
                        .toList());
    }

    @Override
    public boolean advanceRow() throws IOException {
        try {
            while (records.hasNext()) {
                readCells(records.next());
                // Concatenated files repeat their header.
                List<String> names = getHeaderCandidate();
                if (rowLength > 0 && !headers.isSameHeader(names)) {
                    // No row can be misread below a last line, which may be a footer.
                    if (headers.hasOtherHeader(names)
                            || (unknownHeaders.isHeader(names, this::isValidRow) && records.hasNext())) {
                        throw new IOException(
                                "line %s has a header that differs from that on line %s; import each file by itself"
                                        .formatted(lineNumber, header.lineNumber()));
                    }
                    unknownHeaders.addRow(names);
                    return true;
                }
            }
            return false;
        } catch (CsvParseException exception) {
            throw new IOException(
                    "the row after line %s has a misplaced or unclosed quote, or exceeds %s characters; if quotes are ordinary characters, set --no-quotes"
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
    public String getRowText() {
        return String.join(" ", cells);
    }

    @Override
    public boolean canReadTime() {
        return binding.cellsByColumn()[EventFormat.TIME_COLUMN].length > 0;
    }

    @Override
    public @Nullable String[] readRow() {
        requireCellCount();
        for (int index : binding.unnamedCells()) {
            if (!cells.get(index).isEmpty()) {
                throw createInputError(
                        "cell %s has a value, but no name in the header; name it, or set --ignore-unknown-columns"
                                .formatted(index + 1));
            }
        }
        @Nullable String[] row = new String[binding.cellsByColumn().length];
        protectedColumns.clear();
        for (int column = 0; column < row.length; column++) {
            for (int index : binding.cellsByColumn()[column]) {
                if (strippedCells.get(index) && format.keepsSpaces(column)) {
                    // Earlier releases stored this value without the spaces, so with them a repeated import would add
                    // an event.
                    throw createInputError(header.names().get(index)
                            + " starts or ends with a space, which may be padding; set --trim to drop it,"
                            + " or write the cell as =\" text \" to keep it");
                }
                String text = convertCell(cells.get(index));
                boolean isFormula = TextFormat.findFormulaText(cells.get(index)) != null;
                if (isFormula && TextFormat.resemblesNull(text)) {
                    protectedColumns.set(column);
                }
                if (!text.isEmpty() || (isFormula && format.isVerbatim(column))) {
                    row[column] = row[column] == null ? text : row[column] + " " + text;
                } else if (binding.cellsByColumn()[column].length > 1) {
                    throw createInputError(
                            header.names().get(index) + " is empty, but --column joins it with another cell");
                }
            }
        }
        return row;
    }

    @Override
    public boolean isCell(int column) {
        return !protectedColumns.get(column);
    }

    /** A separator inside an unquoted value, or a missing one, shifts the later values to other columns. */
    private void requireCellCount() {
        int nameCount = header.names().size();
        boolean hasTrailingSeparator =
                cells.size() == nameCount + 1 && cells.getLast().isEmpty();
        if (options.hasTrailingSeparator() ? hasTrailingSeparator : cells.size() == nameCount) {
            return;
        }
        String advice;
        if (options.hasTrailingSeparator()) {
            advice = "--trailing-separator expects one more, which is empty";
        } else if (hasTrailingSeparator) {
            advice = "if every row ends with a separator that the header lacks, set --trailing-separator;"
                    + " a value that contains the separator needs quotes";
        } else {
            advice = cells.size() < nameCount
                    ? "an absent value needs its separator, also at the end of the row"
                    : "a value that contains the separator needs quotes";
        }
        throw createInputError(
                "the row has %s cells, but the header has %s; %s".formatted(cells.size(), nameCount, advice));
    }

    /** Returns the cells without any empty ones beyond those of the header. */
    private List<String> getHeaderCandidate() {
        int nameCount = header.names().size();
        return cells.size() > nameCount
                        && CsvHeader.removeTrailingEmptyCells(cells).size() <= nameCount
                ? cells.subList(0, nameCount)
                : cells;
    }

    private boolean isValidRow() {
        try {
            format.parseRow(readRow(), this::isCell);
            return true;
        } catch (VelocityException _) {
            return false;
        }
    }

    private void readCells(CsvRecord record) {
        lineNumber = header.lineNumber() + record.getStartingLineNumber();
        rowLength = 0;
        cells.clear();
        for (int index = 0; index < record.getFieldCount(); index++) {
            String cell = TextFormat.stripSpaces(record.getField(index));
            cells.add(cell);
            strippedCells.set(index, cell.length() < record.getField(index).length());
            rowLength += cell.length();
        }
    }

    static String convertCell(String cell) {
        String text = TextFormat.findFormulaText(cell);
        if (text != null) {
            return text;
        }
        // Converting a file's line endings must not change an event.
        return cell.indexOf('\r') < 0 ? cell : cell.replace("\r\n", "\n").replace('\r', '\n');
    }
}
