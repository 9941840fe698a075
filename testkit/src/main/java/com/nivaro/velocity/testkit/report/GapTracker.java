package com.nivaro.velocity.testkit.report;

import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Finds the longest measured time in which some partition acknowledged no authorization. Thread-safe.
 *
 * <p>A gap is packed into one number, length first, so that keeping the longest needs no branch. The JIT would treat
 * such a branch as never taken, and deoptimize the I/O threads at each new maximum.
 */
public final class GapTracker {
    /** A partition's latest acknowledgement is stored at most this often, to keep its cache line shared. */
    private static final long RESOLUTION_NANOS = 250_000;

    private static final long LENGTH_UNIT_NANOS = 100_000;
    private static final long START_UNIT_NANOS = 10_000_000;
    private static final int START_BITS = 28;

    private final long startNanos;
    private volatile long endNanos;
    private final AtomicLongArray latestNanosByPartition;
    private final AtomicLongArray packedGapByPartition;
    private final AtomicLongArray intervalGapNanosByPartition;

    public record Gap(int partition, long startNanos, long lengthNanos) {}

    public GapTracker(int partitionCount, long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        latestNanosByPartition = new AtomicLongArray(partitionCount);
        intervalGapNanosByPartition = new AtomicLongArray(partitionCount);
        packedGapByPartition = new AtomicLongArray(partitionCount);
    }

    /** Ends the measurement at {@code nowNanos}, unless it has ended. Its duration stays positive. */
    public void endMeasurement(long nowNanos) {
        if (nowNanos < endNanos) {
            endNanos = Math.max(nowNanos, startNanos + 1);
        }
    }

    public long getDurationNanos() {
        return endNanos - startNanos;
    }

    public void recordAcknowledgement(int partition, long nowNanos) {
        if (nowNanos - latestNanosByPartition.get(partition) >= RESOLUTION_NANOS) {
            long previousNanos = latestNanosByPartition.getAndAccumulate(partition, nowNanos, Math::max);
            long gapStartNanos = Math.max(previousNanos, startNanos);
            // Negative outside the measurement.
            long lengthNanos = Math.min(nowNanos, endNanos) - gapStartNanos;
            long packedGap = (lengthNanos / LENGTH_UNIT_NANOS) << START_BITS | (gapStartNanos / START_UNIT_NANOS);
            packedGapByPartition.getAndAccumulate(partition, packedGap, Math::max);
            intervalGapNanosByPartition.getAndAccumulate(partition, lengthNanos, Math::max);
        }
    }

    /** Returns the longest gap that ended since the previous call, or is still open at {@code nowNanos}. */
    public long finishInterval(long nowNanos) {
        return IntStream.range(0, latestNanosByPartition.length())
                .mapToLong(partition -> Math.max(
                        intervalGapNanosByPartition.getAndSet(partition, 0),
                        Math.min(nowNanos, endNanos) - latestNanosByPartition.get(partition)))
                .max()
                .orElseThrow();
    }

    /** Returns the longest gap once the run has ended, including those of partitions that never recovered. */
    public Gap findLongestGap() {
        return IntStream.range(0, packedGapByPartition.length())
                .mapToObj(this::findLongestGap)
                .max(Comparator.comparingLong(Gap::lengthNanos))
                .orElseThrow();
    }

    private Gap findLongestGap(int partition) {
        recordAcknowledgement(partition, endNanos);
        long packedGap = packedGapByPartition.get(partition);
        return new Gap(
                partition,
                (packedGap & ((1L << START_BITS) - 1)) * START_UNIT_NANOS,
                (packedGap >>> START_BITS) * LENGTH_UNIT_NANOS);
    }
}
