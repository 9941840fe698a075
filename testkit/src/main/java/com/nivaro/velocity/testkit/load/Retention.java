package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/** Tells which of a run's events the stream certainly retains, from each sender's progress by second. Thread-safe. */
final class Retention {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Workload workload;
    private final RunClock clock;
    private final PreloadedEvents preloaded;
    /** By sender and second: how many of the sender's transactions were due before that second. 0 until it is known. */
    private final AtomicLongArray[] earlierCounts;

    Retention(Workload workload, RunClock clock, int senderCount, PreloadedEvents preloaded) {
        this.preloaded = preloaded;
        this.workload = workload;
        this.clock = clock;
        earlierCounts = new AtomicLongArray[senderCount];
        Arrays.setAll(earlierCounts, _ -> new AtomicLongArray((int) (workload.getEndNanos() / SECOND_NANOS) + 1));
    }

    /** Is called for each second of the run, in order. */
    void recordSecond(int senderIndex, int second, long earlierTransactionCount) {
        earlierCounts[senderIndex].set(second, earlierTransactionCount);
    }

    /** Returns the sender's first transaction whose refund, if it is due at {@code dueNanos}, ends before it expires. */
    long findFirstRefundableSequence(int senderIndex, long dueNanos) {
        long horizonMillis =
                clock.toWallMillis(dueNanos) + workload.getRetentionMargin().toMillis();
        return findFirstRetainedSequence(senderIndex, horizonMillis);
    }

    /** Returns whether the event has certainly not expired when the cluster's time is {@code timeMillis}. */
    boolean isRetained(long eventIndex, long timeMillis) {
        int senderCount = earlierCounts.length;
        return eventIndex / senderCount >= findFirstRetainedSequence((int) (eventIndex % senderCount), timeMillis);
    }

    private long findFirstRetainedSequence(int senderIndex, long timeMillis) {
        long lastExpiredDueMillis = timeMillis - workload.retention().toMillis() + workload.getMaxEventAgeMillis();
        long second = Math.floorDiv(lastExpiredDueMillis - clock.originMillis(), 1000) + 1;
        if (workload.retention().isZero()) {
            return 0;
        }
        if (second <= 0) {
            return preloaded.findSequenceAfter(lastExpiredDueMillis);
        }
        AtomicLongArray counts = earlierCounts[senderIndex];
        long count = second < counts.length() ? counts.get((int) second) : 0;
        return count > 0 ? count : Long.MAX_VALUE;
    }
}
