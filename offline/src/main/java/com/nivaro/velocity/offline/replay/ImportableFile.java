package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.file.FileImporter;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.ingest.file.TypedTable;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The events of a file that {@code velocity import} reads, or of a table, by the same rules. */
public final class ImportableFile extends RowSource {
    /** Calls one of the methods {@link FileImporter#visitRows}. */
    private interface Content {
        void visitRows(FileImporter importer, ObjLongConsumer<@Nullable Object[]> consumer) throws IOException;
    }

    private final Content content;
    private final String rowNoun;
    private final Schema schema;
    private final StreamDefinition stream;
    private final EventFormat format;
    private final ImportOptions options;
    private final Consumer<String> log;

    public ImportableFile(
            InputStream input, ReplayOptions replay, EventFormat format, ImportOptions options, Consumer<String> log) {
        this(
                (FileImporter importer, ObjLongConsumer<@Nullable Object[]> consumer) ->
                        importer.visitRows(input, consumer),
                "line",
                replay,
                format,
                options,
                log);
    }

    public ImportableFile(
            TypedTable table, ReplayOptions replay, EventFormat format, ImportOptions options, Consumer<String> log) {
        this(
                (FileImporter importer, ObjLongConsumer<@Nullable Object[]> consumer) ->
                        importer.visitRows(table, consumer),
                "row",
                replay,
                format,
                options,
                log);
    }

    private ImportableFile(
            Content content,
            String rowNoun,
            ReplayOptions replay,
            EventFormat format,
            ImportOptions options,
            Consumer<String> log) {
        this.content = content;
        this.rowNoun = rowNoun;
        schema = replay.schema();
        stream = replay.stream();
        this.format = format;
        this.options = options;
        this.log = log;
    }

    @Override
    String getRowNoun() {
        return rowNoun;
    }

    @Override
    void readRows(Consumer<LazyRow> consumer) throws IOException {
        int[] columnsById = stream.fields().stream()
                .mapToInt(field -> format.getColumnNames().lastIndexOf(field.name()))
                .toArray();
        var listener = new FileImporter.Listener() {
            @Override
            public void reportRejection(long lineNumber, VelocityException cause) {
                consumer.accept(new LazyRow(lineNumber, 0, () -> {
                    throw cause;
                }));
            }

            @Override
            public void reportProgress(IngestCounts counts) {}

            @Override
            public void reportMessage(String message) {
                log.accept(message);
            }
        };
        Function<Event, CompletableFuture<AppendResult>> noCluster =
                _ -> CompletableFuture.failedFuture(new IllegalStateException("a replay sends no event"));
        content.visitRows(
                new FileImporter(noCluster, schema::getDescriptor, format, options, listener),
                (values, lineNumber) -> consumer.accept(new LazyRow(lineNumber, sumLengths(values), () -> {
                    var row = new InputRow(lineNumber, columnsById.length);
                    row.eventId = (String) values[EventFormat.ID_COLUMN];
                    row.time = values[EventFormat.TIME_COLUMN] instanceof Long time ? time : InputRow.NO_TIME;
                    Arrays.setAll(row.fields, id -> columnsById[id] < 0 ? null : values[columnsById[id]]);
                    return row;
                })));
    }

    private static int sumLengths(@Nullable Object[] values) {
        int length = 0;
        for (Object value : values) {
            length += value instanceof String text ? text.length() : 0;
        }
        return length;
    }
}
