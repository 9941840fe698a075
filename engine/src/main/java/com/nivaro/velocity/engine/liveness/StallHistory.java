package com.nivaro.velocity.engine.liveness;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Recognizes the stalls of a peer as regular once eight have occurred within a given time. */
final class StallHistory {
    private static final int STALL_COUNT = 8;

    /** Delays that are closer together belong to one stall. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The stalls have ended after this many of their mean intervals without one, or after the time below. */
    private static final int QUIET_INTERVAL_COUNT = 8;

    private static final long MAX_QUIET_NANOS = TimeUnit.MINUTES.toNanos(15);

    // Rings of the last stalls.
    private final long[] startNanos = new long[STALL_COUNT];
    private final long[] roundTripNanos = new long[STALL_COUNT];

    private final long maxSpanNanos;
    private long stallCount;
    private long expiryNanos;
    private long longestNanos;

    StallHistory(long maxSpanNanos) {
        this.maxSpanNanos = maxSpanNanos;
    }

    /** Returns the longest round trip of the last stalls, or 0 unless they are regular. */
    long getLongestNanos() {
        return longestNanos;
    }

    void addStall(long lateRoundTripNanos, long nowNanos) {
        expireStalls(nowNanos);
        if (stallCount == 0 || nowNanos - startNanos[getSlot(stallCount - 1)] >= MIN_INTERVAL_NANOS) {
            startNanos[getSlot(stallCount)] = nowNanos;
            roundTripNanos[getSlot(stallCount++)] = 0;
        }
        int lastSlot = getSlot(stallCount - 1);
        roundTripNanos[lastSlot] = Math.max(roundTripNanos[lastSlot], lateRoundTripNanos);
        long keptCount = Math.min(stallCount, STALL_COUNT);
        long spanNanos = nowNanos - startNanos[getSlot(stallCount - keptCount)];
        expiryNanos = nowNanos
                + (keptCount < STALL_COUNT / 2
                        ? MAX_QUIET_NANOS
                        : Math.min(MAX_QUIET_NANOS, QUIET_INTERVAL_COUNT * spanNanos / (keptCount - 1)));
        longestNanos = keptCount == STALL_COUNT && spanNanos <= maxSpanNanos
                ? Arrays.stream(roundTripNanos).max().orElseThrow()
                : 0;
    }

    void expireStalls(long nowNanos) {
        if (stallCount > 0 && nowNanos > expiryNanos) {
            stallCount = 0;
            longestNanos = 0;
        }
    }

    private static int getSlot(long stallIndex) {
        return (int) (stallIndex % STALL_COUNT);
    }
}
