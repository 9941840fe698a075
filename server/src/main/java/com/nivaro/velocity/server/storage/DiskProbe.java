package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Overwrites and syncs one block periodically, so that a node without writes also notices a hung disk. Thread-safe. */
public final class DiskProbe implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int BLOCK_BYTES = 4096;

    private final Path file;

    /** Not shared, because a probe can block for ever. */
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(NodeThreads.createFactory("disk-probe"));

    /** The start of the first probe since the last successful one, if any. */
    private volatile @Nullable Long unsyncedSinceNanos;

    public DiskProbe(Path file) {
        this.file = file;
        PeriodicTask.scheduleTask(scheduler, this::syncBlock, Duration.ZERO, PROBE_INTERVAL);
    }

    public void addCounters(Map<String, Long> counters) {
        Long sinceNanos = unsyncedSinceNanos;
        boolean isStalled = sinceNanos != null && MonotonicClock.nanoTime() - sinceNanos > TIMEOUT_NANOS;
        counters.put(NodeConditions.IS_DISK_STALLED, isStalled ? 1L : 0L);
    }

    /** Waits for a running probe until its timeout, so that a hung disk does not keep the node from stopping. */
    @Override
    public void close() {
        scheduler.shutdown();
        try {
            scheduler.awaitTermination(TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        }
    }

    private void syncBlock() {
        if (unsyncedSinceNanos == null) {
            unsyncedSinceNanos = MonotonicClock.nanoTime();
        }
        try (FileChannel channel = FileChannel.open(PrivateFiles.createFileIfAbsent(file), StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
            channel.force(false);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot sync file=" + file, exception);
        }
        unsyncedSinceNanos = null;
    }
}
