package com.nivaro.velocity.testkit.load;

import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BinaryOperator;

/** Finds the longest measured time in which some partition acknowledged no authorization. Thread-safe. */
final class GapTracker {
    /** A partition's latest acknowledgement is stored at most this often, to keep its cache line shared. */
    private static final long RESOLUTION_NANOS = 250_000;

    private static final BinaryOperator<Gap> LONGER_GAP =
            BinaryOperator.maxBy(Comparator.comparingLong(Gap::lengthNanos));

    private final long startNanos;
    private final long endNanos;
    private final long[] startNanosByPhase;
    private final AtomicLongArray latestNanosByPartition;
    private final AtomicReferenceArray<Gap> longestGapByPhase =
            new AtomicReferenceArray<>(new Gap[] {new Gap(0, 0, 0), new Gap(0, 0, 0)});

    record Gap(int partition, long startNanos, long lengthNanos) {}

    GapTracker(int partitionCount, long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        startNanosByPhase = new long[] {startNanos, 0};
        latestNanosByPartition = new AtomicLongArray(partitionCount);
    }

    void recordAcknowledgement(int partition, long nowNanos) {
        if (nowNanos - latestNanosByPartition.get(partition) >= RESOLUTION_NANOS) {
            int phase = SeriesRecorder.findPhase(nowNanos, startNanos);
            long previousNanos = latestNanosByPartition.getAndAccumulate(partition, nowNanos, Math::max);
            long gapStartNanos = Math.max(previousNanos, startNanosByPhase[phase]);
            Gap gap = new Gap(partition, gapStartNanos, Math.min(nowNanos, endNanos) - gapStartNanos);
            if (gap.lengthNanos() > longestGapByPhase.get(phase).lengthNanos()) {
                longestGapByPhase.accumulateAndGet(phase, gap, LONGER_GAP);
            }
        }
    }

    /** Returns the longest gap once the run has ended, including those of partitions that never recovered. */
    Gap findLongestGap() {
        for (int partition = 0; partition < latestNanosByPartition.length(); partition++) {
            recordAcknowledgement(partition, endNanos);
        }
        return longestGapByPhase.get(SeriesRecorder.MEASURED_PHASE);
    }
}
