package com.nivaro.velocity.processor.window;

import java.util.Locale;

/** Accumulates the durations of timed benchmark sections. */
final class CallTimes {
    private static final long SLOW_NANOS = 500_000;

    private long callCount;
    private long slowCount;
    private long totalNanos;
    private long maxNanos;

    /** Records a section that began at {@code startNanos} and returns the current time. */
    long recordCall(long startNanos) {
        long nowNanos = System.nanoTime();
        long nanos = nowNanos - startNanos;
        callCount++;
        slowCount += nanos > SLOW_NANOS ? 1 : 0;
        totalNanos += nanos;
        maxNanos = Math.max(maxNanos, nanos);
        return nowNanos;
    }

    long getTotalNanos() {
        return totalNanos;
    }

    String formatSummary(long eventCount) {
        return String.format(
                Locale.ROOT,
                "%5.1f ns/event, longest %5s us, %s of %s over 0.5 ms",
                (double) totalNanos / eventCount,
                maxNanos / 1000,
                slowCount,
                callCount);
    }
}
