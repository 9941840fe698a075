package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.PauseDetector;
import java.util.function.LongSupplier;

/** Gives all input between two polls one arrival instant, to save clock reads. Staleness is never computed from it. */
final class InputClock {
    private final LongSupplier monotonicClock;
    private final PauseDetector pauseDetector = new PauseDetector();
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

    /** Returns for how long the current input may have waited because the shard was paused. */
    long getMaxDelayNanos() {
        return getMaxDelayNanos(readNanos());
    }

    long getMaxDelayNanos(long nowNanos) {
        return pauseDetector.getMaxDelayNanos(nowNanos);
    }

    /** Records a poll at {@code nowNanos}, and when the next one is due. */
    void recordPoll(long nowNanos, long deadlineNanos) {
        pauseDetector.recordActivity(nowNanos, deadlineNanos);
    }

    void invalidate() {
        isValid = false;
    }
}
