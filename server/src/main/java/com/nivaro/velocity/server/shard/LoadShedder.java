package com.nivaro.velocity.server.shard;

import java.util.concurrent.TimeUnit;

/**
 * Refuses requests that have waited in their sockets because the shard is short of CPU. Otherwise each is read just before
 * its timeout, and none is answered in time. A pause or a slow link delays requests too, but refusing them would not help,
 * so the shard itself must have been saturated. Confined to its thread. Measurements: {@code journal/design/write-admission.md}.
 */
final class LoadShedder {
    private static final long SATURATED_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A saturation has ended when it has not shown for this long. */
    private static final long MAX_SATURATION_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Longer than the backlog of a failover or a stall takes. */
    private static final long MIN_SATURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SHEDDING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Shedding starts at this fraction of a request's timeout, so a bulk load that keeps a shorter queue gets no error. */
    private static final int START_DIVISOR = 2;

    /** It then keeps the queue at this fraction, so that latency recovers soon after the overload. */
    private static final int TARGET_DIVISOR = 32;

    private long saturationStartNanos;
    private long saturationEndNanos;
    private long sheddingEndNanos;

    LoadShedder(long nowNanos) {
        saturationEndNanos = nowNanos;
        sheddingEndNanos = nowNanos;
    }

    void recordIteration(long nowNanos, long cpuNanos, boolean hasUnreadInput) {
        if (hasUnreadInput || cpuNanos >= SATURATED_ITERATION_NANOS) {
            if (nowNanos >= saturationEndNanos) {
                saturationStartNanos = nowNanos;
            }
            saturationEndNanos = nowNanos + MAX_SATURATION_GAP_NANOS;
        }
    }

    /** Returns whether to refuse a request that has waited for {@code delayNanos}. */
    boolean shouldRefuse(long delayNanos, long timeoutNanos, long nowNanos) {
        boolean isShedding = nowNanos < sheddingEndNanos;
        if (delayNanos <= timeoutNanos / (isShedding ? TARGET_DIVISOR : START_DIVISOR)) {
            return false;
        }
        if (nowNanos < saturationEndNanos && (isShedding || nowNanos - saturationStartNanos >= MIN_SATURATION_NANOS)) {
            sheddingEndNanos = nowNanos + SHEDDING_NANOS;
            return true;
        }
        return isShedding;
    }
}
