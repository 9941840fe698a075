package com.nivaro.velocity.storage.file;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Paces the background I/O that a node cannot postpone by the latency of its log writes. Each kind of work has a range of rates. A slow log
 * write halves the share of that range which is granted, and the share then recovers steadily, so background work takes
 * what the disk can spare. Measurements: {@code journal/design/background-io.md}.
 */
public final class IoScheduler {
    /** A shorter log write is never slow, because it takes little of the latency limit. */
    private static final double MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final int SLOW_FACTOR = 4;

    /** Each log write moves the estimated median by this fraction, so that seconds of congestion hardly move it. */
    private static final double MEDIAN_STEP = 1e-4;

    /** Slow writes that follow a reduction this closely were queued before it. */
    private static final long REDUCTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The share that was granted at an instant. */
    private record Reduction(double share, long instantNanos) {}

    private final LongSupplier clock;
    private volatile Reduction lastReduction;
    private double medianNanos = MIN_SLOW_NANOS / SLOW_FACTOR;

    public IoScheduler(LongSupplier clock) {
        this.clock = clock;
        lastReduction = new Reduction(1, clock.getAsLong() - REDUCTION_INTERVAL_NANOS);
    }

    /** Returns a pacer that keeps {@code minBytesPerSecond} even on a congested disk, so that its work always ends. */
    public Pacer createPacer(long minBytesPerSecond, long maxBytesPerSecond) {
        return new Pacer(_ -> minBytesPerSecond + getShare() * (maxBytesPerSecond - minBytesPerSecond));
    }

    /** Called by the log's writer thread alone. */
    public void recordLogWrite(long durationNanos) {
        medianNanos *= durationNanos > medianNanos ? 1 + MEDIAN_STEP : 1 - MEDIAN_STEP;
        if (durationNanos > Math.max(MIN_SLOW_NANOS, SLOW_FACTOR * medianNanos)) {
            long nowNanos = clock.getAsLong();
            if (nowNanos - lastReduction.instantNanos() >= REDUCTION_INTERVAL_NANOS) {
                lastReduction = new Reduction(getShare() / 2, nowNanos);
            }
        }
    }

    /** Returns the granted share of every range, from 0 to 1. */
    public double getShare() {
        Reduction reduction = lastReduction;
        return Math.clamp(
                reduction.share() + (double) (clock.getAsLong() - reduction.instantNanos()) / RECOVERY_NANOS, 0, 1);
    }
}
