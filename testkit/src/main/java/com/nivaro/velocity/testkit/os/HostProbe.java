package com.nivaro.velocity.testkit.os;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures what the host does to every process: the CPU time that the hypervisor steals, and the latency of a synced
 * 4 KiB overwrite, which a thread repeats every 10 ms. Thread-safe.
 */
public final class HostProbe implements AutoCloseable {
    private static final long SYNC_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int BLOCK_BYTES = 4096;
    /** In {@code /proc/stat}, counting the label as 0. The later columns repeat parts of the earlier ones. */
    private static final int STEAL_COLUMN = 8;

    /** An instant, as the counters that had accumulated by then. */
    public record Mark(int syncCount, long stealTicks, long totalTicks) {}

    /** The syncs that ended between two marks, and the steal time between them. */
    public record Interval(double stealPercent, double syncP50Ms, double syncP999Ms, double syncMaxMs) {}

    private final List<Long> syncNanos = new ArrayList<>();
    private final CompletableFuture<Void> syncs;
    private volatile boolean isClosed;

    /** Creates {@code file}, which is on the disk to measure, and deletes it on close. */
    public HostProbe(Path file) {
        syncs = CompletableFuture.runAsync(
                () -> repeatSyncs(file), Thread.ofPlatform().name("fsync-probe").daemon()::start);
    }

    public synchronized Mark createMark() {
        try (var lines = Files.lines(Path.of("/proc/stat"))) {
            long[] ticks = Arrays.stream(lines.findFirst().orElseThrow().split(" +"), 1, STEAL_COLUMN + 1)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new Mark(
                    syncNanos.size(),
                    ticks[STEAL_COLUMN - 1],
                    Arrays.stream(ticks).sum());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public synchronized Interval summarizeInterval(Mark start, Mark end) {
        List<Long> sorted = syncNanos.subList(start.syncCount(), end.syncCount()).stream()
                .sorted()
                .toList();
        return new Interval(
                100.0
                        * (double) (end.stealTicks() - start.stealTicks())
                        / (double) Math.max(1, end.totalTicks() - start.totalTicks()),
                getQuantileMillis(sorted, 0.5),
                getQuantileMillis(sorted, 0.999),
                getQuantileMillis(sorted, 1));
    }

    /** Returns NaN if no sync has ended. */
    private static double getQuantileMillis(List<Long> sortedNanos, double quantile) {
        return sortedNanos.isEmpty()
                ? Double.NaN
                : sortedNanos.get((int) Math.ceil(quantile * sortedNanos.size()) - 1) / 1e6;
    }

    private void repeatSyncs(Path file) {
        ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
            while (!isClosed) {
                long startNanos = System.nanoTime();
                channel.write(block.clear(), 0);
                channel.force(false);
                recordSync(System.nanoTime() - startNanos);
                LockSupport.parkNanos(SYNC_INTERVAL_NANOS);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("the fsync probe cannot write " + file, exception);
        }
    }

    private synchronized void recordSync(long latencyNanos) {
        syncNanos.add(latencyNanos);
    }

    /** Throws if the probe has failed. */
    @Override
    public void close() {
        isClosed = true;
        syncs.join();
    }
}
