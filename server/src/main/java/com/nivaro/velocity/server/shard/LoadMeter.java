package com.nivaro.velocity.server.shard;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the tick of a shard from its traffic and its CPU time. Confined to the shard's thread. Measurements: {@code
 * journal/design/tick.md}.
 */
final class LoadMeter {
    /** The interval of a busy shard's iterations. A write waits for about 2.5 of them. */
    static final long TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    /** Halves the cost of iterations on a shard that is short of CPU. It is a multiple, so all shards still tick together. */
    static final long LONG_TICK_NANOS = 2 * TICK_NANOS;

    /** Requests and applied events per second. */
    private static final long BUSY_RATE = 20_000;
    /** Lower, so that a steady load does not switch the tick on and off. */
    private static final long IDLE_RATE = 15_000;

    private static final double LONG_TICK_UTILIZATION = 0.8;
    /** Lower by more than the long tick saves. */
    private static final double SHORT_TICK_UTILIZATION = 0.6;

    /** The backlog of a failover or a stall ends before it changes the tick. */
    private static final double TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int BYTES_PER_EVENT = 50;

    private long previousNanos;
    private long previousCount;
    private long previousCpuNanos;
    private double utilization;
    private boolean isBusy;
    private long tickNanos = TICK_NANOS;

    LoadMeter(long nowNanos) {
        previousNanos = nowNanos;
    }

    /** Takes the shard's totals since its start. */
    void recordTotals(long requestCount, long appliedBytes, long cpuNanos, long nowNanos) {
        long count = requestCount + appliedBytes / BYTES_PER_EVENT;
        long elapsedNanos = Math.max(1, nowNanos - previousNanos);
        double rate = (double) (count - previousCount) * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
        isBusy = rate >= (isBusy ? IDLE_RATE : BUSY_RATE);
        // Without a tick, a shard fills any idle time with more iterations.
        double latestUtilization = isBusy ? Math.min(1, (double) (cpuNanos - previousCpuNanos) / elapsedNanos) : 0;
        utilization =
                latestUtilization + (utilization - latestUtilization) * Math.exp(-elapsedNanos / TIME_CONSTANT_NANOS);
        double threshold = tickNanos == TICK_NANOS ? LONG_TICK_UTILIZATION : SHORT_TICK_UTILIZATION;
        tickNanos = utilization >= threshold ? LONG_TICK_NANOS : TICK_NANOS;
        previousNanos = nowNanos;
        previousCount = count;
        previousCpuNanos = cpuNanos;
    }

    /** Returns whether the shard has enough traffic for a tick to collect a batch. */
    boolean isBusy() {
        return isBusy;
    }

    long getTickNanos() {
        return tickNanos;
    }
}
