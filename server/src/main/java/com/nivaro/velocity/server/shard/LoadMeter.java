package com.nivaro.velocity.server.shard;

import java.util.concurrent.TimeUnit;

/** Tells whether a shard has enough traffic for a tick to collect a batch. Confined to the shard's thread. */
final class LoadMeter {
    /** Requests and applied events per second. */
    private static final long BUSY_RATE = 20_000;
    /** Lower, so that a steady load does not switch the tick on and off. */
    private static final long IDLE_RATE = 15_000;

    private static final int BYTES_PER_EVENT = 50;

    private long previousNanos;
    private long previousCount;
    private boolean isBusy;

    LoadMeter(long nowNanos) {
        previousNanos = nowNanos;
    }

    /** Takes the shard's totals since its start. */
    void recordTotals(long requestCount, long appliedBytes, long nowNanos) {
        long count = requestCount + appliedBytes / BYTES_PER_EVENT;
        long rate = (count - previousCount)
                * TimeUnit.SECONDS.toMicros(1)
                / Math.max(1, TimeUnit.NANOSECONDS.toMicros(nowNanos - previousNanos));
        isBusy = rate >= (isBusy ? IDLE_RATE : BUSY_RATE);
        previousNanos = nowNanos;
        previousCount = count;
    }

    boolean isBusy() {
        return isBusy;
    }
}
