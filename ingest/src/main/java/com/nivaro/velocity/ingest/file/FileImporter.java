package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.GuardedDuplicates;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.SourcePath;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends the rows of one CSV or JSON Lines input, and follows changes of the schema. */
public final class FileImporter {
    private static final int ROWS_PER_POLL = 256;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How much of the time lost in a stall a rate-limited import makes up. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Supplier<SchemaDescriptor> schema;
    private final ImportOptions options;
    private final Listener listener;
    private final AppendPipeline<ImportedRow> pipeline;
    private final SourcePath timeSource;
    private final @Nullable DerivedIds derivedIds;
    private EventFormat format;
    private long nextRowNanos = System.nanoTime();
    private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;

    /** Receives the rejections in line order, on the importing thread. The conflicts of derived ids come last. */
    public interface Listener {
        void reportRejection(long lineNumber, VelocityException cause);

        void reportProgress(IngestCounts counts);

        void reportMessage(String message);
    }

    public FileImporter(
            Function<Event, CompletableFuture<AppendResult>> appender,
            Supplier<SchemaDescriptor> schema,
            EventFormat format,
            ImportOptions options,
            Listener listener) {
        this.schema = schema;
        this.format = format;
        this.options = options;
        this.listener = listener;
        pipeline = new AppendPipeline<>(
                event -> GuardedDuplicates.appendEvent(appender, this.format, event),
                this::rejectRow,
                listener::reportMessage);
        if (!format.rejectsLateEvents()) {
            pipeline.stopAtLateEvents(_ -> true, row -> "line " + row.lineNumber);
        }
        options.sourceNames().keySet().forEach(name -> format.getColumn("--column", name));
        timeSource = options.getSource("time");
        derivedIds = options.idColumnNames().isEmpty()
                ? null
                : new DerivedIds(format, options.idColumnNames(), this::drainPipeline);
        if (derivedIds != null) {
            pipeline.setConflictDeferrer(derivedIds::deferRow);
        }
    }

    /** Returns once every row has a definite outcome. If reading fails, the rows before the failure have one too. */
    public IngestCounts importRows(InputStream input) throws IOException {
        RowReaders readers = new RowReaders(format, options, listener::reportMessage);
        RowReader reader = readers.openReader(input);
        if (!reader.canReadTime()) {
            pipeline.setMissingTimeRemedy("add the column time, or set --column time=NAME");
        }
        try {
            for (long rowCount = 1; reader.advanceRow(); rowCount++) {
                followSchema(readers, reader);
                ImportedRow row = new ImportedRow(reader);
                pipeline.addInput(row, row.length, () -> format.createEvent(readValues(reader, row)));
                if (rowCount % ROWS_PER_POLL == 0) {
                    pipeline.processOutcomes();
                    reportProgressIfDue();
                }
                waitForCapacity();
            }
        } catch (IOException | IllegalArgumentException exception) {
            throw new IOException(
                    "%s; the import stopped there, after %s"
                            .formatted(exception.getMessage(), finishRows().formatCounts()),
                    exception);
        }
        return finishRows();
    }

    /** Waits for all outcomes, and sends again or rejects the rows that {@link DerivedIds#deferRow} has kept. */
    private IngestCounts finishRows() {
        DerivedIds ids = derivedIds;
        if (ids != null) {
            List<ImportedRow> resolvedRows;
            do {
                drainPipeline();
                resolvedRows = ids.removeResolvedRows();
                for (ImportedRow row : resolvedRows) {
                    pipeline.addInput(row, row.length, () -> format.createEvent(ids.assignNextId(row)));
                    waitForCapacity();
                }
            } while (!resolvedRows.isEmpty());
            for (ImportedRow row : ids.listDeferredRows()) {
                pipeline.addInput(row, row.length, () -> {
                    throw ids.rejectDeferredRow(row);
                });
            }
        }
        return drainPipeline();
    }

    /** Returns the values of the first rows by column name, without those of sensitive fields, and sends nothing. */
    public List<Map<String, Object>> previewRows(InputStream input, int maxRowCount) throws IOException {
        RowReader reader = new RowReaders(format, options, listener::reportMessage).openReader(input);
        List<Map<String, Object>> rows = new ArrayList<>();
        for (int rowCount = 0; rowCount < maxRowCount && reader.advanceRow(); rowCount++) {
            try {
                rows.add(describeValues(readValues(reader, new ImportedRow(reader))));
            } catch (VelocityException rejection) {
                listener.reportRejection(reader.getLineNumber(), rejection);
            }
        }
        return rows;
    }

    /** Passes the values of each valid row to {@code consumer} with its line number, reports the others, and sends nothing. */
    public void visitRows(InputStream input, ObjLongConsumer<@Nullable Object[]> consumer) throws IOException {
        visitRows(new RowReaders(format, options, listener::reportMessage).openReader(input), consumer);
    }

    /** The same for a table, with the numbers of its rows. */
    public void visitRows(TypedTable table, ObjLongConsumer<@Nullable Object[]> consumer) throws IOException {
        try (TableRowReader reader = new RowReaders(format, options, listener::reportMessage).openReader(table)) {
            visitRows(reader, consumer);
        }
    }

    private void visitRows(RowReader reader, ObjLongConsumer<@Nullable Object[]> consumer) throws IOException {
        while (reader.advanceRow()) {
            try {
                consumer.accept(readValues(reader, new ImportedRow(reader)), reader.getLineNumber());
            } catch (VelocityException rejection) {
                listener.reportRejection(reader.getLineNumber(), rejection);
            }
        }
    }

    /** Passes the values of each row to {@code consumer}, and throws at the first that is invalid or that it rejects. */
    public static void readRows(
            InputStream input, EventFormat format, ImportOptions options, Consumer<@Nullable Object[]> consumer)
            throws IOException {
        RowReader reader = new RowReaders(format, options, _ -> {}).openReader(input);
        while (reader.advanceRow()) {
            try {
                @Nullable Object[] values = format.parseRow(reader.readRow(), reader::isCell);
                for (int column = 0; column < values.length; column++) {
                    if (values[column] == null && format.getField(column).required()) {
                        throw EventFormat.createInputError(
                                format.getField(column).name() + " is required");
                    }
                }
                consumer.accept(values);
            } catch (VelocityException rejection) {
                throw new IllegalArgumentException(
                        "line %s: %s".formatted(reader.getLineNumber(), rejection.getMessage()), rejection);
            }
        }
    }

    private Map<String, Object> describeValues(@Nullable Object[] values) {
        Map<String, Object> row = new LinkedHashMap<>();
        for (int column = 0; column < values.length; column++) {
            SchemaDescriptor.Field field = format.getField(column);
            Object value = values[column];
            if (value instanceof Long millis && field.type() == SchemaDescriptor.FieldType.TIMESTAMP) {
                row.put(field.name(), Instant.ofEpochMilli(millis).toString());
            } else if (value != null) {
                row.put(field.name(), field.sensitive() ? "(sensitive)" : value);
            } else if (field.required()) {
                throw EventFormat.createInputError(field.name() + " is required");
            }
        }
        return row;
    }

    private void followSchema(RowReaders readers, RowReader reader) throws IOException {
        EventFormat newest = format.withSchema(schema.get());
        if (!newest.equals(format)) {
            format = newest;
            reader.bindColumns(format);
            String change = "from line %s on, %s".formatted(reader.getLineNumber(), format.describeSchema());
            try {
                readers.requireMinorUnits(format);
            } catch (IllegalArgumentException refusal) {
                throw new IOException(change + "; " + refusal.getMessage(), refusal);
            }
            listener.reportMessage(change);
        }
    }

    private void rejectRow(ImportedRow row, VelocityException cause) {
        if (derivedIds != null) {
            derivedIds.addRefusedRow(row);
        }
        listener.reportRejection(row.lineNumber, cause);
    }

    private @Nullable Object[] readValues(RowReader reader, ImportedRow importedRow) {
        if (derivedIds == null) {
            return parseRow(reader, reader.readRow());
        }
        @Nullable String[] row;
        try {
            row = reader.readRow();
        } catch (VelocityException rejection) {
            derivedIds.addUnreadableRow(reader.getLineNumber(), reader.getRowText());
            throw rejection;
        }
        @Nullable Object[] values;
        try {
            values = parseRow(reader, row);
            for (int column = EventFormat.TIME_COLUMN; column < row.length; column++) {
                requirePresence(column, row[column]);
            }
        } catch (VelocityException rejection) {
            derivedIds.addInvalidRow(reader.getLineNumber(), column -> parseColumn(reader, row, column));
            throw rejection;
        }
        derivedIds.assignId(importedRow, row, values);
        return values;
    }

    private @Nullable Object[] parseRow(RowReader reader, @Nullable String[] row) {
        for (int column = 0; column < row.length; column++) {
            requireValidEncoding(column, row[column]);
        }
        timeSource.requireTime(row[EventFormat.TIME_COLUMN]);
        return format.parseRow(row, reader::isCell);
    }

    private @Nullable Object parseColumn(RowReader reader, @Nullable String[] row, int column) {
        String text = row[column];
        requireValidEncoding(column, text);
        if (column == EventFormat.TIME_COLUMN) {
            timeSource.requireTime(text);
        }
        requirePresence(column, text);
        return text == null ? null : format.parseColumn(column, text, reader.isCell(column));
    }

    private void requirePresence(int column, @Nullable String text) {
        if (text == null && format.getField(column).required()) {
            throw EventFormat.createInputError(format.getField(column).name() + " is required");
        }
    }

    private void requireValidEncoding(int column, @Nullable String text) {
        if (text != null && text.indexOf(RowReaders.REPLACEMENT_CHARACTER) >= 0) {
            throw EventFormat.createInputError("%s is not valid %s; set --encoding (such as windows-1252)"
                    .formatted(format.getColumnNames().get(column), options.encoding()));
        }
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
