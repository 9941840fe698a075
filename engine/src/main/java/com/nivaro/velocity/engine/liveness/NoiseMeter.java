package com.nivaro.velocity.engine.liveness;

import com.nivaro.velocity.engine.context.Instants;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether the replies of a peer are at present delayed more than once per second, as they are while it is short of
 * CPU. The noise ends at most 2 s after its last delay, and is forgotten after as long again. Measurements: {@code
 * journal/design/bounded-timeout.md}.
 */
final class NoiseMeter {
    /** Delayed replies that are closer together belong to one delay. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    // From the initial mean interval it takes at least five delays to reach that of noise, so a fault and its backlog
    // do not.
    private static final long INITIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_NOISY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(800);
    private static final int AVERAGING_COUNT = 3;

    // The noise has ended after this many of its mean intervals without a delay, or after this time.
    private static final int QUIET_INTERVAL_COUNT = 8;
    private static final long MAX_QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long lastDelayNanos = Instants.NEVER;
    private long meanIntervalNanos = INITIAL_INTERVAL_NANOS;

    /** Whether there has been noise that is not forgotten. One delay then resumes it. */
    private boolean hasRecentNoise;

    private boolean isNoisy;

    /** Returns the state at the last reply. */
    boolean isNoisy() {
        return isNoisy;
    }

    void recordReply(boolean isDelayed, long nowNanos) {
        if (!isDelayed) {
            long quietNanos = Math.min(QUIET_INTERVAL_COUNT * meanIntervalNanos, MAX_QUIET_NANOS);
            isNoisy &= nowNanos < lastDelayNanos + quietNanos;
            if (nowNanos >= lastDelayNanos + 2 * quietNanos) {
                hasRecentNoise = false;
                meanIntervalNanos = INITIAL_INTERVAL_NANOS;
            }
        } else if (nowNanos >= lastDelayNanos + MIN_INTERVAL_NANOS) {
            long intervalNanos = nowNanos - Math.max(lastDelayNanos, nowNanos - INITIAL_INTERVAL_NANOS);
            meanIntervalNanos += (intervalNanos - meanIntervalNanos) / AVERAGING_COUNT;
            lastDelayNanos = nowNanos;
            hasRecentNoise |= meanIntervalNanos <= MAX_NOISY_INTERVAL_NANOS;
            isNoisy = hasRecentNoise;
        }
    }
}
