package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.ingest.TextFormat;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** CSV in UTF-8 with a byte order mark, which spreadsheets need to detect that encoding. Times are in ISO 8601. */
record CsvFormat(List<Column> columns) implements TableFormat {
    private static final int UUID_LENGTH = 36;

    /** Text that starts with a letter, and that a spreadsheet reads as a boolean or a date. */
    private static final Pattern CONVERTED_WORD =
            Pattern.compile("(?i)true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/., ]*[0-9].*");

    private static final Pattern UUID_TEXT = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    @Override
    public byte[] encodeHeader() {
        return columns.stream()
                .map(Column::name)
                .collect(Collectors.joining(",", "\ufeff", "\r\n"))
                .getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public Encoder beginChunk() {
        var content = new ByteArrayOutputStream();
        CsvWriter writer = CsvWriter.builder().build(new OutputStreamWriter(content, StandardCharsets.UTF_8));
        String[] cells = new String[columns.size()];
        return new Encoder() {
            @Override
            public void addRow(Row row) {
                for (int column = 0; column < cells.length; column++) {
                    cells[column] = row.isPresent(column) ? formatCell(row, column) : "";
                }
                writer.writeRecord(cells);
            }

            @Override
            public Chunk finishChunk() {
                try {
                    writer.close();
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
                return new Chunk(content.toByteArray(), new byte[0]);
            }
        };
    }

    private String formatCell(Row row, int column) {
        return switch (columns.get(column).type()) {
            case STRING -> protectText(row.getText(column));
            case INT -> {
                BigInteger wide = row.findWideNumber(column);
                yield wide == null ? Long.toString(row.getNumber(column)) : wide.toString();
            }
            case DOUBLE -> Double.toString(row.getDouble(column));
            case BOOL -> Boolean.toString(row.getNumber(column) != 0);
            case TIMESTAMP -> Instant.ofEpochMilli(row.getNumber(column)).toString();
        };
    }

    /** Writes {@code ="007"} for text that a spreadsheet would convert or run, or that an import would change. */
    private static String protectText(String text) {
        return isPlain(text) ? text : "=\"" + text.replace("\"", "\"\"") + "\"";
    }

    private static boolean isPlain(String text) {
        if (text.isEmpty() || !Character.isLetter(text.charAt(0))) {
            return text.length() == UUID_LENGTH && UUID_TEXT.matcher(text).matches();
        }
        return TextFormat.stripSpaces(text).length() == text.length()
                && text.indexOf('\r') < 0
                && !TextFormat.resemblesNull(text)
                && !("tfjmasond".indexOf(Character.toLowerCase(text.charAt(0))) >= 0
                        && CONVERTED_WORD.matcher(text).matches());
    }
}
