package com.nivaro.velocity.processor.window;

import java.util.concurrent.TimeUnit;

/** How long a table of a guarded stream keeps the entries that have left its sliding window. */
public final class Lateness {
    private static final long MIN_MILLIS = TimeUnit.MINUTES.toMillis(1);
    private static final long MAX_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final int WINDOW_DIVISOR = 16;

    private Lateness() {}

    /** Replicas must agree on this value, since it decides which events are refused. */
    public static long computeMaxMillis(long windowMillis) {
        return Math.min(windowMillis, Math.clamp(windowMillis / WINDOW_DIVISOR, MIN_MILLIS, MAX_MILLIS));
    }
}
