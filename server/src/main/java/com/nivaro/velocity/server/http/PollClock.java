package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.threads.ProcessPauses;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Bounds how long input has waited for an event loop that was paused or busy. Confined to that loop. */
final class PollClock {
    private static final long INTERVAL_MILLIS = 50;

    /** A shorter delay is ordinary load. */
    static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long finishedStallNanos;
    private long previousTickNanos = MonotonicClock.nanoTime();
    private long lastTickNanos = previousTickNanos;

    PollClock(EventExecutor loop) {
        var _ = loop.scheduleWithFixedDelay(this::recordTick, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The loop polls its sockets between two ticks, so it has read whatever arrived before the earlier one. */
    long getEarliestArrivalNanos() {
        long nowNanos = MonotonicClock.nanoTime();
        // A connection that waited in the listener's queue during a pause was not polled by this loop.
        return Math.min(previousTickNanos, nowNanos - ProcessPauses.getMaxDelayNanos(nowNanos));
    }

    /** Returns the total length of the loop's stalls, including one that no tick has ended yet. */
    long getTotalStallNanos(long nowNanos) {
        long intervalNanos = nowNanos - lastTickNanos;
        return finishedStallNanos + (intervalNanos < MIN_STALL_NANOS ? 0 : intervalNanos);
    }

    private void recordTick() {
        long nowNanos = MonotonicClock.nanoTime();
        finishedStallNanos = getTotalStallNanos(nowNanos);
        previousTickNanos = lastTickNanos;
        lastTickNanos = nowNanos;
    }
}
