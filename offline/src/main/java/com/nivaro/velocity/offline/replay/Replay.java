package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/**
 * Passes batches of rows through a pipeline: they are encoded, applied to their primary partitions, then to the secondary
 * ones, and written. Each partition takes the batches in order, and everything else runs in parallel. The result does not
 * depend on the number of partitions or threads.
 */
public final class Replay implements AutoCloseable {
    private static final int BATCH_SIZE = 16_384;
    private static final int MAX_BATCH_BYTES = 12 << 20;

    /** Bounds the heap. A batch of a scorer's rows takes about 15 MB. */
    private static final int MAX_PENDING_BATCH_COUNT = 16;

    /** A set of partitions must fit a long. */
    private static final int MAX_PARTITION_COUNT = 32;

    /** Beyond about 200 million events, the search for duplicates reads the disk more often. */
    private static final long FILTER_BYTES = 256L << 20;

    /** Is called on the thread of {@link #replayRows}, in the order of the rows. */
    public interface Listener {
        /** {@code location} is such as {@code line 7}. */
        void reportRejection(String location, VelocityException cause);

        void reportProgress(ReplayCounts counts);

        void reportMessage(String message);
    }

    private record Result(TableFormat.Chunk chunk, ReplayCounts counts, List<ReplayRow> rows) {}

    private final ReplayOptions options;
    private final RowSource source;
    private final TableFormat format;
    private final TableFile file;
    private final Listener listener;
    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final int partitionCount = Math.min(threadCount, MAX_PARTITION_COUNT);

    /** Some threads wait for the disk. */
    private final ExecutorService pool = Executors.newFixedThreadPool(threadCount + threadCount / 2);

    private final RequestEncoder encoder;
    private final CheckpointStorage storage;
    private final List<PrimaryPartition> primaries = new ArrayList<>();
    private final List<SecondaryPartition> secondaries = new ArrayList<>();

    // The last task of each partition.
    private final CompletableFuture<?>[] primaryTasks = createCompletedTasks();
    private final CompletableFuture<?>[] secondaryTasks = createCompletedTasks();

    private final ArrayDeque<CompletableFuture<Result>> results = new ArrayDeque<>();
    private CompletableFuture<?> lastTimedBatch = CompletableFuture.completedFuture(true);
    private List<RowSource.LazyRow> openBatch = new ArrayList<>();
    private long openBytes;

    /** Used by one task after the other. */
    private long logTime;

    private ReplayCounts counts = ReplayCounts.NONE;
    private Consumer<ReplayRow> observer = _ -> {};

    /** {@code format} has the {@link FeatureColumns} of {@code options}. */
    public Replay(ReplayOptions options, RowSource source, TableFormat format, TableFile file, Listener listener)
            throws IOException {
        this.options = options;
        this.source = source;
        this.format = format;
        this.file = file;
        this.listener = listener;
        encoder = new RequestEncoder(options, partitionCount);
        storage = new CheckpointStorage(options.workDirectory(), CheckpointOptions.createUnpaced(partitionCount));
        storage.getFilterCache().setBudgetBytes(FILTER_BYTES);
        for (int partition = 0; partition < partitionCount; partition++) {
            primaries.add(new PrimaryPartition(options, partition, partitionCount, storage));
            secondaries.add(new SecondaryPartition(options, partition, partitionCount));
        }
    }

    /** Writes the events of the source. It does not complete the file. */
    public ReplayCounts replayRows() throws IOException {
        source.readRows(row -> {
            openBatch.add(row);
            openBytes += row.byteCount();
            if (openBatch.size() == BATCH_SIZE || openBytes >= MAX_BATCH_BYTES) {
                submitBatch();
                Uncheck.run(() -> writeResults(Math.min(MAX_PENDING_BATCH_COUNT, threadCount + 3)));
            }
        });
        submitBatch();
        writeResults(0);
        return counts;
    }

    /** The same, after another pass. {@code rowObserver} gets each applied or rejected row, in order, and may throw. */
    ReplayCounts replayRows(ReplayCounts earlierCounts, Consumer<ReplayRow> rowObserver) throws IOException {
        counts = earlierCounts;
        observer = rowObserver;
        return replayRows();
    }

    @Override
    public void close() {
        // After a failure, running tasks still use the memory of the partitions.
        pool.shutdownNow();
        pool.close();
        primaries.forEach(PrimaryPartition::close);
        secondaries.forEach(SecondaryPartition::close);
        storage.close();
    }

    private void submitBatch() {
        List<RowSource.LazyRow> input = openBatch;
        openBatch = new ArrayList<>(BATCH_SIZE);
        openBytes = 0;
        CompletableFuture<List<ReplayRow>> rows = CompletableFuture.supplyAsync(
                        () -> input.stream().map(encoder::encodeRow).toList(), pool)
                .thenCombine(lastTimedBatch, (encoded, _) -> assignLogTimes(encoded));
        lastTimedBatch = rows;
        CompletableFuture<?> applied = runOnPartitions(
                rows.thenApply(timed -> groupRows(timed, row -> row.rejection == null ? 1L << row.partition : 0)),
                primaryTasks,
                (share, partition) -> Uncheck.run(() -> primaries.get(partition).applyRows(share)));
        CompletableFuture<?> delivered = runOnPartitions(
                applied.thenApply(_ -> groupRows(rows.join(), Replay::findSecondaryPartitions)),
                secondaryTasks,
                (share, partition) -> secondaries.get(partition).applyRows(share));
        results.add(delivered.thenApplyAsync(_ -> encodeResult(rows.join()), pool));
    }

    private CompletableFuture<?> runOnPartitions(
            CompletableFuture<List<List<ReplayRow>>> shares,
            CompletableFuture<?>[] lastTasks,
            ObjIntConsumer<List<ReplayRow>> action) {
        for (int index = 0; index < partitionCount; index++) {
            int partition = index;
            lastTasks[index] = shares.thenAcceptBothAsync(
                    lastTasks[index], (rows, _) -> action.accept(rows.get(partition), partition), pool);
        }
        return CompletableFuture.allOf(lastTasks.clone());
    }

    /** Log time never goes back, so a row that is behind is a late event. */
    private List<ReplayRow> assignLogTimes(List<ReplayRow> rows) {
        for (ReplayRow row : rows) {
            if (row.rejection != null) {
                continue;
            }
            if (logTime - row.logTime > options.maxLatenessMillis()) {
                throw new IllegalArgumentException(
                        ("%s is %s s behind an earlier row, whose values its features would include;"
                                        + " sort the input by time, or raise --max-lateness if the rows are in their order of arrival")
                                .formatted(formatLocation(row), Math.ceilDiv(logTime - row.logTime, 1000)));
            }
            logTime = Math.max(logTime, row.logTime);
            row.logTime = logTime;
        }
        return rows;
    }

    /** {@code findPartitions} returns a bit for each partition that gets the row. */
    private List<List<ReplayRow>> groupRows(List<ReplayRow> rows, ToLongFunction<ReplayRow> findPartitions) {
        List<List<ReplayRow>> shares = Stream.<List<ReplayRow>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        for (ReplayRow row : rows) {
            for (long mask = findPartitions.applyAsLong(row); mask != 0; mask &= mask - 1) {
                shares.get(Long.numberOfTrailingZeros(mask)).add(row);
            }
        }
        return shares;
    }

    private static long findSecondaryPartitions(ReplayRow row) {
        return row.isApplied() ? row.readPartitions | row.deltaPartitions : 0;
    }

    private Result encodeResult(List<ReplayRow> rows) {
        var columns = new FeatureColumns(options.stream(), options.keys(), encoder.getHashPrefix());
        var output = new Row(columns.getColumns().size());
        TableFormat.Encoder chunk = format.beginChunk();
        for (ReplayRow row : rows) {
            if (row.isWritten && row.isEvent() && row.isApplied()) {
                columns.fillRow(row, output);
                chunk.addRow(output);
            }
        }
        return new Result(chunk.finishChunk(), ReplayCounts.countRows(rows), rows);
    }

    /** Writes the batches that are ready, and waits for more until at most {@code maxPendingCount} are left. */
    private void writeResults(int maxPendingCount) throws IOException {
        while (!results.isEmpty()
                && (results.size() > maxPendingCount || results.getFirst().isDone())) {
            Result result = results.remove().join();
            file.appendChunk(result.chunk, new byte[0]);
            for (ReplayRow row : result.rows) {
                observer.accept(row);
                if (row.isWritten && row.rejection != null) {
                    listener.reportRejection(formatLocation(row), row.rejection);
                }
            }
            counts = counts.addCounts(result.counts);
            listener.reportProgress(counts);
        }
    }

    private String formatLocation(ReplayRow row) {
        return source.getRowNoun() + " " + row.number;
    }

    private CompletableFuture<?>[] createCompletedTasks() {
        return Collections.nCopies(partitionCount, CompletableFuture.completedFuture(true))
                .toArray(CompletableFuture<?>[]::new);
    }
}
