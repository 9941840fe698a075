package com.nivaro.velocity.server.shard;

import java.util.concurrent.TimeUnit;

/**
 * Measures the share of recent time in which a shard neither ran nor chose to sleep, as when its CPU is taken by the
 * hypervisor, a quota or another process. Overload is no stall, because the thread runs. Confined to that thread.
 */
final class StallMeter {
    /** A stall is visible only beyond the deadline of a sleep, so the loop sleeps for at most this long. */
    private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Covers the loop's pacing and the latency of a wake-up. */
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** One long pause is handled by an election, and says little about the future. */
    private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final double TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long previousNanos;
    private long previousCpuNanos;
    private long allowedSleepNanos = Long.MAX_VALUE / 2;
    private double stallShare;

    /** Ends an iteration, given the thread's total CPU time. Returns {@code deadlineNanos} or an earlier deadline. */
    long recordIteration(long nowNanos, long cpuNanos, long deadlineNanos) {
        long elapsedNanos = Math.max(0, nowNanos - previousNanos);
        long stallNanos = elapsedNanos - (cpuNanos - previousCpuNanos) - allowedSleepNanos;
        stallShare *= Math.exp(-elapsedNanos / TIME_CONSTANT_NANOS);
        if (stallNanos >= MIN_STALL_NANOS) {
            stallShare += Math.min(stallNanos, MAX_STALL_NANOS) / TIME_CONSTANT_NANOS;
        }
        long limitedDeadlineNanos = Math.min(deadlineNanos, nowNanos + MAX_SLEEP_NANOS);
        previousNanos = nowNanos;
        previousCpuNanos = cpuNanos;
        allowedSleepNanos = Math.max(nowNanos, limitedDeadlineNanos) - nowNanos;
        return limitedDeadlineNanos;
    }

    int getStallPercent() {
        return (int) (100 * stallShare);
    }
}
