package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the format of a file, and refuses one whose first rows show that it would be misread. */
final class RowReaders {
    static final int PREFIX_LENGTH = 64 * 1024;
    static final char REPLACEMENT_CHARACTER = 0xfffd;
    private static final int SAMPLE_ROW_COUNT = 1000;

    /** How far to search for a JSON member that {@code --column} names. */
    private static final int MAX_SEARCH_LENGTH = 8 << 20;

    private final EventFormat format;
    private final ImportOptions options;
    private final Consumer<String> log;

    /** The first characters of the input that has been opened. */
    private String sampleText = "";

    private @Nullable CsvHeader sampleHeader;
    private boolean isExport;

    RowReaders(EventFormat format, ImportOptions options, Consumer<String> log) {
        this.format = format;
        this.options = options;
        this.log = log;
    }

    RowReader openReader(InputStream input) throws IOException {
        BufferedReader text = decodeText(input, options, REPLACEMENT_CHARACTER);
        String prefix = peekText(text, PREFIX_LENGTH);
        CsvHeader header = findHeader(prefix);
        sampleText = prefix;
        sampleHeader = header;
        isExport = ExportLayout.findLayout(prefix, options) != null;
        requireMinorUnits(format);
        if (header == null && !prefix.isBlank() && findMissingMember(prefix) != null) {
            String column = findMissingMember(peekText(text, MAX_SEARCH_LENGTH));
            if (column != null) {
                String path = options.getSource(column).path();
                throw new IllegalArgumentException(
                        "none of the first lines has the member '%s' that --column names; correct it, or if it is rare, write --column '%s=%s?'"
                                .formatted(path, column, path));
            }
        }
        if (header != null && header.lineNumber() > 1) {
            header.requireOnlyTitlesAbove(prefix, format, options);
            log.accept("the header is on line %s; the lines above it are skipped".formatted(header.lineNumber()));
        }
        return createReader(text, header);
    }

    TableRowReader openReader(TypedTable table) throws IOException {
        try (var sample = new TableRowReader(table, format, options)) {
            format.requireMinorUnits(readSampleRows(sample, SAMPLE_ROW_COUNT));
        }
        return new TableRowReader(table, format, options);
    }

    /** Checks the first rows of the opened input under {@code currentFormat}, which may have further columns. */
    void requireMinorUnits(EventFormat currentFormat) throws IOException {
        RowReader reader = createReader(wrapText(sampleText), sampleHeader);
        reader.bindColumns(currentFormat);
        currentFormat.requireMinorUnits(readSampleRows(reader, Long.MAX_VALUE));
    }

    private RowReader createReader(BufferedReader text, @Nullable CsvHeader header) throws IOException {
        return header == null
                ? new JsonLinesReader(text, format, options, isExport)
                : new CsvRowReader(text, header, format, options);
    }

    /** {@code replacement} stands for invalid bytes. */
    static BufferedReader decodeText(InputStream input, ImportOptions options, char replacement) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        Charset encoding = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : options.encoding();
        CharsetDecoder decoder = encoding.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(replacement));
        return new BufferedReader(new InputStreamReader(bytes, decoder), PREFIX_LENGTH);
    }

    /** Returns null for JSON Lines. */
    private @Nullable CsvHeader findHeader(String prefix) {
        if (prefix.indexOf(0) >= 0 && prefix.indexOf(0) < 16) {
            throw new IllegalArgumentException(
                    "the input is not %s text; save a workbook as CSV, decompress an archive, or set --encoding (such as UTF-16LE)"
                            .formatted(options.encoding()));
        }
        if (prefix.isEmpty()) {
            log.accept("the input is empty");
        }
        if (prefix.stripLeading().startsWith("{") || prefix.isBlank()) {
            return null;
        }
        CsvHeader header = CsvHeader.findHeader(prefix, format, options);
        if (header == null && prefix.lines().limit(CsvHeader.MAX_LINE_NUMBER).noneMatch(line -> line.startsWith("{"))) {
            throw new IllegalArgumentException(
                    prefix.stripLeading().startsWith("[")
                            ? "the input is a JSON array; convert it to JSON Lines, such as with jq -c '.[]'"
                            : "the first %s lines have no JSON object, and no CSV header with the columns %s; for other column names, set --column FIELD=NAME"
                                    .formatted(CsvHeader.MAX_LINE_NUMBER, format.getColumnNames()));
        }
        return header == null ? null : header.matchTrailingSeparators(prefix, options);
    }

    /** Returns the name of a column whose expected source is in no line of {@code jsonLines}. */
    private @Nullable String findMissingMember(String jsonLines) {
        JsonLinesReader reader = new JsonLinesReader(wrapText(jsonLines), format, options, true);
        boolean hasValidRow = !readSampleRows(reader, Long.MAX_VALUE).isEmpty();
        return options.sourceNames().keySet().stream()
                .filter(name -> hasValidRow && options.getSource(name).isExpected())
                .filter(name -> !reader.hasSeenMember(format.getColumn("--column", name)))
                .findFirst()
                .orElse(null);
    }

    /** Skips what is invalid or cut off. The import itself reports that, with its line. */
    private List<@Nullable String[]> readSampleRows(RowReader reader, long maxLineNumber) {
        List<@Nullable String[]> rows = new ArrayList<>();
        while (true) {
            try {
                if (reader.getLineNumber() >= maxLineNumber || !reader.advanceRow()) {
                    return rows;
                }
                rows.add(reader.readRow());
            } catch (VelocityException _) {
                // The row is not part of the sample.
            } catch (IOException _) {
                return rows;
            }
        }
    }

    static String peekText(BufferedReader text, int maxLength) throws IOException {
        char[] characters = new char[maxLength];
        text.mark(maxLength + 1);
        String prefix = new String(characters, 0, IOUtils.read(text, characters));
        text.reset();
        return prefix;
    }

    private static BufferedReader wrapText(String text) {
        return new BufferedReader(new StringReader(text));
    }
}
