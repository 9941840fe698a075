package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Merges the partitions of a stream by log time, each in its log order, and writes the rows. Threads read the pages and
 * encode the chunks, and the calling thread merges and writes. Its memory depends on the partitions and threads alone.
 */
public final class Exporter {
    private static final int MAX_CHUNK_ROW_COUNT = 100_000;
    private static final int MAX_CHUNK_BYTES = 16 << 20;

    /** The partitions share this size for their current pages. */
    private static final int TOTAL_PAGE_BYTES = 48 << 20;

    private static final int MIN_PAGE_BYTES = 64 << 10;

    /** The thread that merges cannot feed more. */
    private static final int MAX_THREAD_COUNT = 16;

    /**
     * What to export.
     *
     * @param fromTime see {@link HistoryRequestBody}
     * @param maxRowsPerSecond 0 for no limit
     */
    public record Options(int streamId, long fromTime, long toTime, long maxRowsPerSecond) {}

    /** Gets each position that has been written, with the log time of its last row. */
    public interface Listener {
        void reportProgress(ExportPosition position, long logTime);
    }

    private record PendingChunk(CompletableFuture<TableFormat.Chunk> chunk, ExportPosition position, long logTime) {}

    private final HistorySource source;
    private final Options options;
    private final ExportColumns columns;
    private final TableFormat format;
    private final TableFile file;
    private final Listener listener;
    private final int threadCount =
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();

    public Exporter(
            HistorySource source,
            Options options,
            ExportColumns columns,
            TableFormat format,
            TableFile file,
            Listener listener) {
        this.source = source;
        this.options = options;
        this.columns = columns;
        this.format = format;
        this.file = file;
        this.listener = listener;
    }

    /** Returns where the file continues, or else the end of every partition now. */
    private ExportPosition findStart() {
        byte[] saved = file.findPosition();
        if (saved != null) {
            return ExportPosition.decode(saved);
        }
        long[] lastOffsets = IntStream.range(0, source.getPartitionCount())
                .mapToLong(source::getLastOffset)
                .toArray();
        return new ExportPosition(0, 0, new long[lastOffsets.length], lastOffsets);
    }

    /** Writes the rows that the file lacks, and returns the final position. It does not complete the file. */
    public ExportPosition exportRows() throws IOException {
        ExportPosition start = findStart();
        file.appendChunk(format.beginChunk().finishChunk(), start.encode());
        // Pages also wait for the disk or the network.
        try (ExecutorService readers = Executors.newFixedThreadPool(threadCount + 4);
                ExecutorService encoders = Executors.newFixedThreadPool(threadCount)) {
            try {
                return mergePartitions(openCursors(start, readers), start, encoders);
            } finally {
                readers.shutdownNow();
                encoders.shutdownNow();
            }
        }
    }

    private PriorityQueue<PartitionCursor> openCursors(ExportPosition start, Executor readers) {
        int pageBytes = Math.max(MIN_PAGE_BYTES, TOTAL_PAGE_BYTES / source.getPartitionCount());
        List<PartitionCursor> cursors = IntStream.range(0, source.getPartitionCount())
                .mapToObj(partition -> new PartitionCursor(
                        source,
                        partition,
                        new HistoryRequestBody(
                                options.streamId,
                                start.writtenOffsets()[partition],
                                start.lastOffsets()[partition],
                                options.fromTime,
                                options.toTime,
                                pageBytes,
                                new byte[0]),
                        readers))
                .toList();
        var queue = new PriorityQueue<>(
                Comparator.comparingLong(PartitionCursor::getLogTime).thenComparingInt(cursor -> cursor.partition));
        cursors.stream().filter(PartitionCursor::moveToNext).forEach(queue::add);
        return queue;
    }

    private ExportPosition mergePartitions(
            PriorityQueue<PartitionCursor> cursors, ExportPosition start, Executor encoders) throws IOException {
        int maxRowCount = options.maxRowsPerSecond == 0
                ? MAX_CHUNK_ROW_COUNT
                : (int) Math.min(MAX_CHUNK_ROW_COUNT, options.maxRowsPerSecond);
        long startNanos = System.nanoTime();
        long totalRowCount = 0;
        ExportPosition position = start;
        while (!cursors.isEmpty()) {
            var records = new ByteWriter(1 << 20);
            long[] offsets = position.writtenOffsets().clone();
            int rowCount = 0;
            int eventCount = 0;
            long logTime = 0;
            for (; !cursors.isEmpty() && rowCount < maxRowCount && records.getSize() < MAX_CHUNK_BYTES; rowCount++) {
                PartitionCursor cursor = cursors.remove();
                cursor.copyRecord(records);
                offsets[cursor.partition] = cursor.getOffset();
                logTime = cursor.getLogTime();
                eventCount += cursor.isEvent() ? 1 : 0;
                if (cursor.moveToNext()) {
                    cursors.add(cursor);
                }
                if (options.maxRowsPerSecond > 0 && ++totalRowCount % 100 == 0) {
                    LockSupport.parkNanos(
                            startNanos + (long) (1e9 * totalRowCount / options.maxRowsPerSecond) - System.nanoTime());
                }
            }
            position = new ExportPosition(
                    position.eventCount() + eventCount,
                    position.decisionCount() + rowCount - eventCount,
                    offsets,
                    start.lastOffsets());
            pendingChunks.add(new PendingChunk(
                    CompletableFuture.supplyAsync(() -> encodeChunk(records), encoders), position, logTime));
            writeChunks(threadCount);
        }
        writeChunks(0);
        return position;
    }

    private TableFormat.Chunk encodeChunk(ByteWriter content) {
        TableFormat.Encoder encoder = format.beginChunk();
        var row = new Row(columns.getColumns().size());
        var records = new ByteReader(content.getArray(), 0, content.getSize());
        var record = new ByteReader();
        while (records.hasRemaining()) {
            columns.fillRow(records.readVarInt(), records.readFrame(record), row);
            encoder.addRow(row);
        }
        return encoder.finishChunk();
    }

    /** Writes the chunks that are ready, and waits for more until at most {@code maxPendingCount} are left. */
    private void writeChunks(int maxPendingCount) throws IOException {
        while (!pendingChunks.isEmpty()
                && (pendingChunks.size() > maxPendingCount
                        || pendingChunks.getFirst().chunk.isDone())) {
            PendingChunk pending = pendingChunks.remove();
            file.appendChunk(pending.chunk.join(), pending.position.encode());
            listener.reportProgress(pending.position, pending.logTime);
        }
    }
}
