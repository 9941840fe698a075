package com.nivaro.velocity.engine.write;

import java.util.concurrent.TimeUnit;

/**
 * Estimates how long a queue takes to drain. Only a queue that stays backlogged shows its capacity, so there is no
 * estimate for the first {@link #INTERVAL_NANOS} of a backlog, and a shorter burst or stall causes no refusal.
 */
final class DrainRate {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private boolean isBacklogged;
    private long backlogStartNanos;
    private long previousStartNanos;
    private long currentStartNanos;
    private long updatedNanos;
    private long previousCount;
    private long currentCount;

    void update(boolean hasBacklog, long nowNanos) {
        updatedNanos = nowNanos;
        if (hasBacklog && !isBacklogged) {
            backlogStartNanos = nowNanos;
            previousStartNanos = nowNanos;
            currentStartNanos = nowNanos;
            previousCount = 0;
            currentCount = 0;
        } else if (hasBacklog && nowNanos - currentStartNanos >= INTERVAL_NANOS) {
            previousStartNanos = currentStartNanos;
            previousCount = currentCount;
            currentStartNanos = nowNanos;
            currentCount = 0;
        }
        isBacklogged = hasBacklog;
    }

    void recordDrained(int count) {
        currentCount += count;
    }

    /** Returns 0 if there is no estimate. A queue that has stopped is expected to stay so for as long as its backlog has lasted. */
    long estimateNanos(int queueLength) {
        long elapsedNanos = updatedNanos - previousStartNanos;
        if (!isBacklogged || elapsedNanos < INTERVAL_NANOS) {
            return 0;
        }
        long drainedCount = previousCount + currentCount;
        return drainedCount == 0 ? updatedNanos - backlogStartNanos : queueLength * elapsedNanos / drainedCount;
    }
}
