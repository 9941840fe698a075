package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.JsonMapping;
import com.nivaro.velocity.ingest.TextFormat;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per line. Unlike {@code BufferedReader.readLine}, it bounds the length of a line. */
final class JsonLinesReader implements RowReader {
    private final Reader input;
    private final ImportOptions options;
    private final boolean allowsExportMembers;
    private final char[] buffer = new char[MAX_ROW_LENGTH];
    private EventFormat format;
    private JsonMapping mapping;
    private int checkedPathCount;
    private int startIndex;
    private int endIndex;
    private long lineNumber;
    private String line = "";

    /** {@code allowsExportMembers} is for an input that starts like an export, which is checked as a whole. */
    JsonLinesReader(Reader input, EventFormat format, ImportOptions options, boolean allowsExportMembers) {
        this.allowsExportMembers = allowsExportMembers;
        this.input = input;
        this.options = options;
        bindColumns(format);
    }

    @Override
    public void bindColumns(EventFormat newFormat) {
        format = newFormat;
        mapping = new JsonMapping(format, options.ignoresUnknownColumns());
        checkedPathCount = 0;
        List<String> columnNames = format.getColumnNames();
        for (int column = 0; column < columnNames.size(); column++) {
            mapping.addMember(options.getSource(columnNames.get(column)).path(), column);
        }
    }

    boolean hasSeenMember(int column) {
        return mapping.hasSeenMember(column);
    }

    @Override
    public boolean advanceRow() throws IOException {
        while (readLine()) {
            if (!line.isBlank()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    @Override
    public int getRowLength() {
        return line.length();
    }

    @Override
    public String getRowText() {
        return line;
    }

    @Override
    public boolean canReadTime() {
        return true;
    }

    @Override
    public @Nullable String[] readRow() {
        @Nullable String[] row = format.createRow();
        mapping.readRow(line, row);
        for (List<String> paths = mapping.getIgnoredPaths(); checkedPathCount < paths.size(); checkedPathCount++) {
            requireUnrelatedMember(paths.get(checkedPathCount));
        }
        return row;
    }

    /** Throws {@link IllegalArgumentException} if ignoring the member at {@code path} would change the events. */
    private void requireUnrelatedMember(String path) {
        if (!allowsExportMembers && ExportLayout.isExportColumn(path)) {
            throw new IllegalArgumentException(
                    "line %s has the member '%s' of an export; give each export as a file of its own"
                            .formatted(lineNumber, path));
        }
        List<String> columnNames = format.getColumnNames();
        for (int column = 0; column < columnNames.size(); column++) {
            String name = columnNames.get(column);
            boolean isDerivedId =
                    column == EventFormat.ID_COLUMN && !options.idColumnNames().isEmpty();
            if (!hasSeenMember(column)
                    && !isDerivedId
                    && !options.sourceNames().containsKey(name)
                    && CsvHeader.normalizeName(name).equals(CsvHeader.normalizeName(path))) {
                throw new IllegalArgumentException(
                        "line %1$s has the member '%2$s', but none named '%3$s'; set --column '%3$s=%2$s' to read it, or --column '%3$s=%3$s?' to skip it"
                                .formatted(lineNumber, path, name));
            }
        }
    }

    private boolean readLine() throws IOException {
        lineNumber++;
        int length = 0;
        while (startIndex + length < endIndex || fillBuffer()) {
            if (buffer[startIndex + length++] == '\n') {
                break;
            }
        }
        // Concatenated files repeat their byte order mark.
        line = TextFormat.stripSpaces(new String(buffer, startIndex, length));
        startIndex += length;
        return length > 0;
    }

    /** Moves the unfinished line to the start of the buffer, and returns whether more input follows it. */
    private boolean fillBuffer() throws IOException {
        endIndex -= startIndex;
        System.arraycopy(buffer, startIndex, buffer, 0, endIndex);
        startIndex = 0;
        if (endIndex == buffer.length) {
            throw new IOException("line %s exceeds the limit of %s characters".formatted(lineNumber, MAX_ROW_LENGTH));
        }
        int count = input.read(buffer, endIndex, buffer.length - endIndex);
        endIndex += Math.max(count, 0);
        return count > 0;
    }
}
