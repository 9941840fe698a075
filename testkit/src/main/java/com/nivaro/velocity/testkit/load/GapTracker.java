package com.nivaro.velocity.testkit.load;

import java.util.concurrent.atomic.AtomicLongArray;

/** Finds the longest measured time in which some partition acknowledged no authorization. Thread-safe. */
final class GapTracker {
    /** A partition's latest acknowledgement is stored at most this often, to keep its cache line shared. */
    private static final long RESOLUTION_NANOS = 250_000;

    private final long startNanos;
    private final long endNanos;
    private final AtomicLongArray latestNanosByPartition;
    private volatile Gap longestGap = new Gap(0, 0, 0);

    record Gap(int partition, long startNanos, long lengthNanos) {}

    GapTracker(int partitionCount, long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        latestNanosByPartition = new AtomicLongArray(partitionCount);
    }

    void recordAcknowledgement(int partition, long nowNanos) {
        if (nowNanos - latestNanosByPartition.get(partition) >= RESOLUTION_NANOS) {
            long previousNanos = latestNanosByPartition.getAndAccumulate(partition, nowNanos, Math::max);
            long gapStartNanos = Math.max(previousNanos, startNanos);
            long lengthNanos = Math.min(nowNanos, endNanos) - gapStartNanos;
            if (lengthNanos > longestGap.lengthNanos()) {
                offerGap(new Gap(partition, gapStartNanos, lengthNanos));
            }
        }
    }

    private synchronized void offerGap(Gap gap) {
        if (gap.lengthNanos() > longestGap.lengthNanos()) {
            longestGap = gap;
        }
    }

    /** Returns the longest gap once the run has ended, including those of partitions that never recovered. */
    Gap findLongestGap() {
        for (int partition = 0; partition < latestNanosByPartition.length(); partition++) {
            recordAcknowledgement(partition, endNanos);
        }
        return longestGap;
    }
}
