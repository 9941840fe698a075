package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveredLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The durable log of all partitions of a node. Thread-safe. */
public final class WriteAheadLog implements AutoCloseable {
    private static final long MAINTENANCE_INTERVAL_NANOS = 20_000_000;

    private final Map<Integer, PartitionIndex> indexes;
    private final Map<Integer, RecoveredLog> recoveredLogs;
    private final CopyEvidence copyEvidence;
    private final MarkerFile marker;
    private final SegmentManager segments;
    private final GroupWriter writer;
    private final CommitLoop commitLoop;
    private final EntryReader reader;
    private final ExecutorService writerThread;
    private final ExecutorService maintenanceThread;
    private final boolean wasDamaged;
    private final long maxOffsetBytes;
    private volatile boolean closed;

    private interface IoTask {
        void runTask() throws IOException;
    }

    private WriteAheadLog(WalScan scan, Thread.UncaughtExceptionHandler failureHandler) throws IOException {
        WalRecovery recovery = scan.recovery;
        for (Segment segment : scan.emptySegments) {
            scan.pool.recycleSegment(segment);
        }
        copyEvidence = CopyEvidence.inspectFiles(scan.options.directory(), scan.usedSegments);
        marker = MarkerFile.open(scan.options.markerPath());
        recoveredLogs = new ConcurrentHashMap<>(recovery.completeRecovery(marker));
        indexes = recovery.getIndexes();
        maxOffsetBytes = scan.options.maxOffsetBytes();
        wasDamaged = recovery.hasFoundDamage();
        segments = new SegmentManager(scan.options, scan.pool, scan.usedSegments, indexes.values());
        writer = new GroupWriter(segments, indexes, marker, recovery.getLastSequence());
        commitLoop = new CommitLoop(writer);
        reader = new EntryReader(segments, createThreadFactory("wal-reader", failureHandler));
        writerThread = Executors.newSingleThreadExecutor(createThreadFactory("wal-writer", failureHandler));
        maintenanceThread = Executors.newSingleThreadExecutor(createThreadFactory("wal-segments", failureHandler));
    }

    /**
     * Recovers the log in {@code options.directory()}, or creates it.
     *
     * @param checkpoints the durable checkpoint of each partition of this node
     * @param failureHandler told of a failed write or fsync, after which no write becomes durable; it must stop the node
     */
    public static WriteAheadLog open(
            WalOptions options, Map<Integer, LogPosition> checkpoints, Thread.UncaughtExceptionHandler failureHandler)
            throws IOException {
        return open(WalScan.scanDirectory(options, checkpoints), failureHandler);
    }

    /** Recovers the log from {@code scan}, whose checkpoints must still be the durable ones. */
    public static WriteAheadLog open(WalScan scan, Thread.UncaughtExceptionHandler failureHandler) throws IOException {
        WriteAheadLog log = new WriteAheadLog(scan, failureHandler);
        startTask(log.writerThread, log.commitLoop::runLoop);
        startTask(log.maintenanceThread, log::maintainSegments);
        return log;
    }

    /** Adds the empty log of a replica that comes to this node, before {@link ShardLog#openPartition}. */
    public RecoveredLog createPartition(int partition) {
        if (indexes.putIfAbsent(partition, new PartitionIndex(partition, 0, maxOffsetBytes)) != null) {
            throw new IllegalStateException("partition=%s is already in the log".formatted(partition));
        }
        return copyEvidence.annotateLog(new RecoveredLog(new byte[0], List.of(), RecoveredLog.Condition.LOST));
    }

    /** Returns whether recovery found a damaged or unreadable range. */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    /** Returns what recovery found for {@code partition}, once. */
    public RecoveredLog takeRecoveredLog(int partition) {
        return copyEvidence.annotateLog(requirePartition(recoveredLogs.remove(partition), partition));
    }

    /**
     * Returns a handle for one shard's thread.
     *
     * @param shardExecutor runs read callbacks on that thread
     * @param durabilityListener run on the writer thread once for each group commit with writes of the shard
     */
    public ShardLog openShard(Executor shardExecutor, Runnable durabilityListener) {
        return new ShardLog(this, shardExecutor, durabilityListener);
    }

    /**
     * Deletes every present file of the log instead of reusing it, each once no checkpoint or peer needs its entries. Returns
     * whether that has ended. Does not block.
     */
    public BooleanSupplier beginPurge() {
        return segments.requestPurge();
    }

    /** Returns the configured size limit, or less if the disk is short. */
    public long getSizeLimitBytes() {
        return segments.getSizeLimitBytes();
    }

    public long getWrittenBytes() {
        return writer.getWrittenBytes();
    }

    public long getDiskBytes() {
        return segments.getDiskBytes();
    }

    /** {@code listener} gets the nanoseconds of each group commit, on the writer thread, and must not block. */
    public void setSyncListener(LongConsumer listener) {
        writer.setSyncListener(listener);
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("wal_disk_bytes", segments.getDiskBytes());
        counters.put("wal_written_bytes", writer.getWrittenBytes());
        counters.put("wal_fsync_count", writer.getSyncCount());
        counters.put("wal_fsync_nanos", writer.getSyncNanos());
    }

    /** Makes the submitted writes durable, and stops the threads. */
    @Override
    public void close() throws IOException {
        closed = true;
        segments.beginClosing();
        commitLoop.requestStop();
        writerThread.close();
        maintenanceThread.close();
        reader.close();
        writer.close();
        segments.closeReadySegments();
    }

    PartitionIndex getIndex(int partition) {
        return requirePartition(indexes.get(partition), partition);
    }

    MarkerFile getMarker() {
        return marker;
    }

    GroupWriter getWriter() {
        return writer;
    }

    EntryReader getReader() {
        return reader;
    }

    CommitLoop getCommitLoop() {
        return commitLoop;
    }

    SegmentManager getSegments() {
        return segments;
    }

    private void maintainSegments() throws IOException {
        while (!closed) {
            segments.maintainSegments();
            if (segments.isSwitchDue()) {
                commitLoop.wakeLoop();
            }
            LockSupport.parkNanos(MAINTENANCE_INTERVAL_NANOS);
        }
    }

    private static <T> T requirePartition(@Nullable T value, int partition) {
        if (value == null) {
            throw new IllegalStateException(
                    "partition=%s is not in the log, or was already taken".formatted(partition));
        }
        return value;
    }

    private static void startTask(Executor executor, IoTask task) {
        executor.execute(() -> {
            try {
                task.runTask();
            } catch (IOException exception) {
                throw new UncheckedIOException("write-ahead log I/O failed", exception);
            }
        });
    }

    private static ThreadFactory createThreadFactory(String name, Thread.UncaughtExceptionHandler failureHandler) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler(failureHandler)
                .factory();
    }
}
