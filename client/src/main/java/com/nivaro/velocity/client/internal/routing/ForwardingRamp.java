package com.nivaro.velocity.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * The share of a partition's writes that go through this zone's replica. After a failure it rises from none to all, the
 * more slowly the longer the failures have lasted. Measurements: {@code journal/design/warm-up.md}.
 */
final class ForwardingRamp {
    private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long startNanos;
    private long durationNanos = MIN_DURATION_NANOS;

    ForwardingRamp(long nowNanos) {
        startNanos = nowNanos - MAX_DURATION_NANOS;
    }

    void recordFailure(long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        durationNanos = elapsedNanos > 2 * durationNanos
                ? MIN_DURATION_NANOS
                : Math.min(durationNanos + 2 * Math.max(0, elapsedNanos), MAX_DURATION_NANOS);
        startNanos = nowNanos;
    }

    /** A replica that has moved may be on a node that has never answered a client. */
    void recordMove(long nowNanos) {
        durationNanos = MAX_DURATION_NANOS;
        startNanos = nowNanos;
    }

    /** With the fourth power, a replica that is still catching up gets single writes, whose refusals restart the ramp. */
    double getShare(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - startNanos);
        return elapsedNanos >= durationNanos ? 1 : Math.pow((double) elapsedNanos / durationNanos, 4);
    }
}
