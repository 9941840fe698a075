package com.nivaro.velocity.raft.context;

/**
 * Lengthens the election timeout while elections fail. With a fixed timeout, each election would depose the winner of the
 * previous one for as long as a round trip and an fsync together exceed it.
 */
public final class ElectionBackoff {
    private static final int MAX_FACTOR = 128;

    /** An epoch that fails much sooner than the timeout, as by a restart or a fence, does not show it to be too short. */
    private static final int MAX_TIMEOUT_PER_EPOCH_DURATION = 4;

    /** The timeout halves once an owner has lasted this many timeouts. */
    private static final int STABLE_TIMEOUT_COUNT = 5;

    private final long baseTimeoutNanos;
    private long timeoutNanos;
    private long stableSinceNanos;
    private long nowNanos;
    private long epochStartNanos;
    private boolean hasEnteredEpoch;

    ElectionBackoff(long baseTimeoutNanos) {
        this.baseTimeoutNanos = baseTimeoutNanos;
        timeoutNanos = baseTimeoutNanos;
    }

    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    /** Ignores the first epoch, of which the replica may have seen only the end. */
    void recordEpochEnd(boolean hasCommittedEntry) {
        if (hasEnteredEpoch && !hasCommittedEntry) {
            timeoutNanos = Math.clamp(
                    MAX_TIMEOUT_PER_EPOCH_DURATION * (nowNanos - epochStartNanos),
                    timeoutNanos,
                    Math.min(2 * timeoutNanos, MAX_FACTOR * baseTimeoutNanos));
        }
        epochStartNanos = nowNanos;
        hasEnteredEpoch = true;
    }

    void advanceTime(long activeNanos, boolean hasOwner) {
        nowNanos = activeNanos;
        if (!hasOwner) {
            stableSinceNanos = activeNanos;
        } else if (activeNanos - stableSinceNanos > STABLE_TIMEOUT_COUNT * timeoutNanos) {
            stableSinceNanos = activeNanos;
            timeoutNanos = Math.max(baseTimeoutNanos, timeoutNanos / 2);
        }
    }
}
