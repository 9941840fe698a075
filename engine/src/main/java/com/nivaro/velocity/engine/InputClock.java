package com.nivaro.velocity.engine;

import java.util.function.LongSupplier;

/** Gives all input between two polls one arrival instant, to save clock reads. Staleness is never computed from it. */
final class InputClock {
    private final LongSupplier monotonicClock;
    private long inputNanos;
    private boolean isValid;

    InputClock(LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    /** Reads the monotonic clock at the first call after {@link #invalidate}. */
    long readNanos() {
        if (!isValid) {
            inputNanos = monotonicClock.getAsLong();
            isValid = true;
        }
        return inputNanos;
    }

    void invalidate() {
        isValid = false;
    }
}
