package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    private static final long ERASURE_COUNT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final String ERASURE_MESSAGE = "a key has been erased since the export began, so it starts anew";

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

    /** Unless it {@code isComplete}, the file must start anew at {@code position}. */
    private record Attempt(ExportPosition position, boolean isComplete) {}

    private final HistorySource source;
    private final Options options;
    private final ExportColumns columns;
    private final TableFormat format;
    private final TableFile file;
    private final Listener listener;
    private final Consumer<String> log;
    private final int threadCount =
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private long startNanos;
    private long readRowCount;
    private boolean hasRestartedForErasure;

    public Exporter(
            HistorySource source,
            Options options,
            ExportColumns columns,
            TableFormat format,
            TableFile file,
            Listener listener,
            Consumer<String> log) {
        this.log = log;
        this.source = source;
        this.options = options;
        this.columns = columns;
        this.format = format;
        this.file = file;
        this.listener = listener;
    }

    /**
     * Writes the rows that the file lacks, and returns the final position. It does not complete the file. It starts anew if
     * the file may have rows of a key that has been erased since, or if it meets a repair of the clocks.
     */
    public ExportPosition exportRows() throws IOException {
        ExportPosition start = findStart();
        startNanos = System.nanoTime();
        // Pages also wait for the disk or the network.
        try (ExecutorService readers = Executors.newFixedThreadPool(threadCount + 4);
                ExecutorService encoders = Executors.newFixedThreadPool(threadCount)) {
            try {
                while (true) {
                    file.appendChunk(format.beginChunk().finishChunk(), start.encode());
                    Attempt attempt = mergePartitions(openCursors(start, readers), start, encoders);
                    if (attempt.isComplete) {
                        return attempt.position;
                    }
                    pendingChunks.clear();
                    file.startFile();
                    start = attempt.position;
                }
            } finally {
                readers.shutdownNow();
                encoders.shutdownNow();
            }
        }
    }

    /** Returns where the file continues, or else the end of every partition now. */
    private ExportPosition findStart() throws IOException {
        long erasureCount = source.countErasures(options.streamId);
        byte[] saved = file.findPosition();
        if (saved == null) {
            long[] lastOffsets = IntStream.range(0, source.getPartitionCount())
                    .mapToLong(source::getLastOffset)
                    .toArray();
            return ExportPosition.createStart(lastOffsets, erasureCount, List.of());
        }
        ExportPosition position = ExportPosition.decode(saved);
        if (erasureCount == position.erasureCount()) {
            return position;
        }
        log.accept(ERASURE_MESSAGE);
        file.startFile();
        return ExportPosition.createStart(position.lastOffsets(), erasureCount, position.repairs());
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
                        start.repairs().isEmpty()
                                ? new ClockRepairs()
                                : start.repairs().get(partition),
                        readers))
                .toList();
        var queue = new PriorityQueue<>(
                Comparator.comparingLong(PartitionCursor::getMergeTime).thenComparingInt(cursor -> cursor.partition));
        cursors.stream().filter(PartitionCursor::moveToNext).forEach(queue::add);
        return queue;
    }

    private Attempt mergePartitions(PriorityQueue<PartitionCursor> cursors, ExportPosition start, Executor encoders)
            throws IOException {
        int maxRowCount = options.maxRowsPerSecond == 0
                ? MAX_CHUNK_ROW_COUNT
                : (int) Math.min(MAX_CHUNK_ROW_COUNT, options.maxRowsPerSecond);
        long nextCountNanos = System.nanoTime() + ERASURE_COUNT_INTERVAL_NANOS;
        ExportPosition position = start;
        while (!cursors.isEmpty()) {
            var records = new ByteWriter(1 << 20);
            long[] offsets = position.writtenOffsets().clone();
            int rowCount = 0;
            int eventCount = 0;
            long mergeTime = position.mergeTime();
            for (; !cursors.isEmpty() && rowCount < maxRowCount && records.getSize() < MAX_CHUNK_BYTES; rowCount++) {
                if (cursors.element().getMergeTime() < mergeTime
                        && start.repairs().isEmpty()) {
                    return findRepairs(cursors, mergeTime, start);
                }
                PartitionCursor cursor = cursors.remove();
                cursor.copyRecord(records);
                offsets[cursor.partition] = cursor.getOffset();
                mergeTime = cursor.getMergeTime();
                eventCount += cursor.isEvent() ? 1 : 0;
                if (advanceCursor(cursor)) {
                    cursors.add(cursor);
                }
            }
            position = new ExportPosition(
                    position.eventCount() + eventCount,
                    position.decisionCount() + rowCount - eventCount,
                    offsets,
                    start.lastOffsets(),
                    mergeTime,
                    start.erasureCount(),
                    start.repairs());
            pendingChunks.add(new PendingChunk(
                    CompletableFuture.supplyAsync(() -> encodeChunk(records), encoders), position, mergeTime));
            writeChunks(cursors.isEmpty() ? 0 : threadCount);
            if (cursors.isEmpty() || (!hasRestartedForErasure && System.nanoTime() - nextCountNanos >= 0)) {
                long countStartNanos = System.nanoTime();
                Attempt restart = findErasureRestart(start, cursors);
                if (restart != null) {
                    return restart;
                }
                // A count takes a request per partition, and gets at most a twentieth of the time.
                nextCountNanos = countStartNanos
                        + Math.max(ERASURE_COUNT_INTERVAL_NANOS, 20 * (System.nanoTime() - countStartNanos));
            }
        }
        return new Attempt(position, true);
    }

    /** Reads the remaining records, all of which followed {@code mergeTime} in the log. */
    private Attempt findRepairs(Collection<PartitionCursor> cursors, long mergeTime, ExportPosition start) {
        log.accept(
                "log time goes back, as after a repair of the clocks; the export finds each such row, and starts anew");
        List<ClockRepairs> repairs = Stream.generate(ClockRepairs::new)
                .limit(source.getPartitionCount())
                .toList();
        for (PartitionCursor cursor : cursors) {
            long previousTime = mergeTime;
            do {
                repairs.get(cursor.partition).addRecord(cursor.getOffset(), cursor.getLogTime(), previousTime);
                previousTime = cursor.getLogTime();
            } while (advanceCursor(cursor));
        }
        return new Attempt(ExportPosition.createStart(start.lastOffsets(), start.erasureCount(), repairs), false);
    }

    /** It starts anew only once, because an export must end although keys are erased all the time. */
    private @Nullable Attempt findErasureRestart(ExportPosition start, Collection<PartitionCursor> cursors)
            throws IOException {
        long erasureCount = source.countErasures(options.streamId);
        if (erasureCount == start.erasureCount()) {
            return null;
        }
        if (hasRestartedForErasure) {
            log.accept(
                    "further keys were erased during the export, and the file may have rows of them; repeat it with --overwrite to leave them out");
            return null;
        }
        hasRestartedForErasure = true;
        log.accept(ERASURE_MESSAGE);
        cursors.forEach(PartitionCursor::waitForPage);
        return new Attempt(ExportPosition.createStart(start.lastOffsets(), erasureCount, start.repairs()), false);
    }

    /** Moves to the next record within the rate, or returns false after the last. */
    private boolean advanceCursor(PartitionCursor cursor) {
        if (options.maxRowsPerSecond > 0 && ++readRowCount % 100 == 0) {
            LockSupport.parkNanos(
                    startNanos + (long) (1e9 * readRowCount / options.maxRowsPerSecond) - System.nanoTime());
        }
        return cursor.moveToNext();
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
