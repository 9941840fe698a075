package com.nivaro.velocity.server.shard;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a shard's iterations are long soon after its start or a catch-up, as they are while it runs code that is
 * not compiled or applies a backlog. Long iterations at other times are overload, which moving work would only spread.
 * Confined to the shard's thread.
 */
final class SettlingMeter {
    private static final long LONG_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A shard has settled once long iterations have taken at most {@link #MAX_LONG_NANOS} of such an interval. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** A shard that is this slow for longer is overloaded, and its peers probably are too. */
    private static final long MAX_SETTLING_NANOS = TimeUnit.SECONDS.toNanos(20);

    private boolean isSettling = true;
    private boolean hasCaughtUpInInterval;
    private long lastCatchUpNanos;
    private long intervalStartNanos;
    private long longNanos;

    SettlingMeter(long nowNanos) {
        lastCatchUpNanos = nowNanos;
        intervalStartNanos = nowNanos;
    }

    /** To be called for as long as a replica of the shard catches up. One that keeps iterations short changes nothing. */
    void recordCatchUp(long nowNanos) {
        hasCaughtUpInInterval = true;
        lastCatchUpNanos = nowNanos;
    }

    void recordIteration(long nowNanos, long cpuNanos) {
        longNanos += cpuNanos >= LONG_ITERATION_NANOS ? cpuNanos : 0;
        isSettling |= hasCaughtUpInInterval && longNanos > MAX_LONG_NANOS;
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            isSettling &= longNanos > MAX_LONG_NANOS && nowNanos - lastCatchUpNanos < MAX_SETTLING_NANOS;
            hasCaughtUpInInterval = false;
            intervalStartNanos = nowNanos;
            longNanos = 0;
        }
    }

    boolean isSettling() {
        return isSettling;
    }
}
