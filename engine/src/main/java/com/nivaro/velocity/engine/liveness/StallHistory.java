package com.nivaro.velocity.engine.liveness;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes a peer on a machine that stalls regularly. If that is every few seconds, an election at each stall would only
 * move ownership between such machines. Rarer stalls are worth one, unless they end before it does. Measurements:
 * {@code journal/design/faster-elections.md}.
 */
final class StallHistory {
    private static final int STALL_COUNT = 8;
    private static final int TIMEOUT_FACTOR = 4;

    // The time within which the stalls count as frequent, or as regular.
    private static final long FREQUENT_SPAN_NANOS = TimeUnit.SECONDS.toNanos(80);
    private static final long REGULAR_SPAN_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final long REGULAR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(45);

    /** Delays that are closer together belong to one stall. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The stalls have ended after this many of their mean intervals without one, or after the time below. */
    private static final int QUIET_INTERVAL_COUNT = 8;

    private static final long MAX_QUIET_NANOS = TimeUnit.MINUTES.toNanos(15);

    // Rings of the last stalls.
    private final long[] startNanos = new long[STALL_COUNT];
    private final long[] roundTripNanos = new long[STALL_COUNT];

    private long stallCount;
    private long expiryNanos;
    private long timeoutNanos;

    /** Returns 0 unless the stalls are regular. */
    long getTimeoutNanos() {
        return timeoutNanos;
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
        if (keptCount == STALL_COUNT) {
            if (spanNanos <= FREQUENT_SPAN_NANOS) {
                timeoutNanos =
                        TIMEOUT_FACTOR * Arrays.stream(roundTripNanos).max().orElseThrow();
            } else {
                timeoutNanos = spanNanos <= REGULAR_SPAN_NANOS ? REGULAR_TIMEOUT_NANOS : 0;
            }
        }
    }

    void expireStalls(long nowNanos) {
        if (stallCount > 0 && nowNanos > expiryNanos) {
            stallCount = 0;
            timeoutNanos = 0;
        }
    }

    private static int getSlot(long stallIndex) {
        return (int) (stallIndex % STALL_COUNT);
    }
}
