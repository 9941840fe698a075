package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Appends the rows of one CSV or JSON Lines input, in constant memory. */
public final class FileImporter {
    private static final int PREFIX_LENGTH = 64 * 1024;
    private static final int ROWS_PER_POLL = 256;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final char REPLACEMENT_CHARACTER = 0xfffd;

    /** How much of the time lost in a stall a rate-limited import makes up. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventFormat format;
    private final ImportOptions options;
    private final Listener listener;
    private final AppendPipeline<Long> pipeline;
    private long nextRowNanos = System.nanoTime();
    private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;

    /** Receives the rejections in line order, on the importing thread. */
    public interface Listener {
        void reportRejection(long lineNumber, VelocityException cause);

        void reportProgress(IngestCounts counts);

        void reportMessage(String message);
    }

    public FileImporter(
            Function<Event, CompletableFuture<AppendResult>> appender,
            EventFormat format,
            ImportOptions options,
            Listener listener) {
        this.format = format;
        this.options = options;
        this.listener = listener;
        pipeline = new AppendPipeline<>(appender, listener::reportRejection, listener::reportMessage);
        options.sourceNames().keySet().forEach(name -> format.getColumn("--column", name));
    }

    /** Returns once every row has a definite outcome. If reading fails, the rows before the failure have one too. */
    public IngestCounts importRows(InputStream input) throws IOException {
        RowReader reader = openReader(decodeText(input));
        try {
            for (long rowCount = 1; reader.advanceRow(); rowCount++) {
                pipeline.addInput(reader.getLineNumber(), reader.getRowLength(), () -> readEvent(reader));
                if (rowCount % ROWS_PER_POLL == 0) {
                    pipeline.processOutcomes();
                    reportProgressIfDue();
                }
                waitForCapacity();
            }
        } catch (IOException exception) {
            throw new IOException(
                    "%s; the import stopped there, after %s"
                            .formatted(exception.getMessage(), drainPipeline().formatCounts()),
                    exception);
        }
        return drainPipeline();
    }

    private BufferedReader decodeText(InputStream input) throws IOException {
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
        return new BufferedReader(new InputStreamReader(bytes, encoding), PREFIX_LENGTH);
    }

    private RowReader openReader(BufferedReader text) throws IOException {
        char[] characters = new char[PREFIX_LENGTH];
        text.mark(PREFIX_LENGTH + 1);
        String prefix = new String(characters, 0, IOUtils.read(text, characters));
        text.reset();
        if (prefix.indexOf(0) >= 0 && prefix.indexOf(0) < 16) {
            throw new IllegalArgumentException(
                    "the input is not %s text; save a workbook as CSV, decompress an archive, or set --encoding (such as UTF-16LE)"
                            .formatted(options.encoding()));
        }
        if (prefix.isEmpty()) {
            listener.reportMessage("the input is empty");
        }
        if (prefix.stripLeading().startsWith("{") || prefix.isBlank()) {
            return new JsonLinesReader(text, format, options);
        }
        CsvHeader header = CsvHeader.findHeader(prefix, format, options);
        if (header == null && prefix.lines().limit(CsvHeader.MAX_LINE_NUMBER).anyMatch(line -> line.startsWith("{"))) {
            return new JsonLinesReader(text, format, options);
        }
        if (header == null) {
            throw new IllegalArgumentException(
                    prefix.stripLeading().startsWith("[")
                            ? "the input is a JSON array; convert it to JSON Lines, such as with jq -c '.[]'"
                            : "the first %d lines have no JSON object, and no CSV header with the columns %s; for other column names, set --column FIELD=NAME"
                                    .formatted(CsvHeader.MAX_LINE_NUMBER, format.getColumnNames()));
        }
        header.validateColumns(format, options);
        if (header.lineNumber() > 1) {
            listener.reportMessage(
                    "the header is on line %d; the lines above it are skipped".formatted(header.lineNumber()));
        }
        return new CsvRowReader(text, header, options);
    }

    private Event readEvent(RowReader reader) {
        @Nullable String[] row = format.createRow();
        reader.readRow(row);
        for (int column = 0; column < row.length; column++) {
            String value = row[column];
            if (value != null && value.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw EventFormat.createInputError("%s is not valid %s; set --encoding (such as windows-1252)"
                        .formatted(format.getColumnNames().get(column), options.encoding()));
            }
        }
        return format.createEvent(row, EventFormat.NO_TIME);
    }

    private void waitForCapacity() {
        while (pipeline.isFull()) {
            waitForOutcomes();
        }
        if (options.maxRowsPerSecond() > 0) {
            nextRowNanos += Math.ceilDiv(TimeUnit.SECONDS.toNanos(1), options.maxRowsPerSecond());
            nextRowNanos += Math.max(0, System.nanoTime() - MAX_BURST_NANOS - nextRowNanos);
            while (System.nanoTime() - nextRowNanos < 0) {
                waitForOutcomes();
            }
        }
    }

    private IngestCounts drainPipeline() {
        while (pipeline.getPendingCount() > 0) {
            waitForOutcomes();
        }
        return pipeline.getCounts();
    }

    private void waitForOutcomes() {
        pipeline.waitForOutcomes();
        reportProgressIfDue();
    }

    private void reportProgressIfDue() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextProgressNanos >= 0) {
            nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
            listener.reportProgress(pipeline.getCounts());
        }
    }
}
