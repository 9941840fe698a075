package com.nivaro.velocity.server.network.peer;

import java.util.concurrent.TimeUnit;

/**
 * Judges the silence of one peer node on all of its connections. The timeout follows the longest recent silence, so it
 * is short for a peer with low jitter, and on a busy machine it exceeds the election timeout and has no effect.
 * Measurements: {@code journal/design/failover.md}.
 */
public final class FailureDetector {
    private static final long BASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int SILENCE_MULTIPLIER = 3;

    /** Longer than the interval of clock samples, which is the least traffic between two replicas' nodes. */
    private static final long UNREACHABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A silence that an operator should know of, because load does not cause it. */
    private static final long DISCONNECTED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A peer that has just started loads classes and runs interpreted code, so its first delays are not typical. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Gives a timeout above the election timeout, so remembering more would only delay the decay. */
    private static final long MAX_REMEMBERED_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** The remembered silence shrinks by 1/e in this time. */
    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Covers the gaps in which a saturated link's connections time out and are opened again. */
    private static final long RECENT_BYTES_NANOS = TimeUnit.SECONDS.toNanos(5);

    private volatile boolean hasInput;
    private volatile boolean hasBytes;
    private volatile long byteSilenceNanos = RECENT_BYTES_NANOS;
    private volatile boolean isReachable;
    private volatile boolean isConnected;
    private long silenceNanos;
    private long reachableNanos;
    private double rememberedNanos;
    private boolean isSuspected;

    /** Thread-safe. */
    public void recordInput() {
        if (!hasInput) {
            hasInput = true;
        }
    }

    /** Thread-safe. */
    boolean isReachable() {
        return isReachable;
    }

    /** Thread-safe. */
    boolean isConnected() {
        return isConnected;
    }

    /** Records a handshake, an open outgoing link or any part of a frame. Thread-safe. */
    public void recordBytes() {
        if (!hasBytes) {
            hasBytes = true;
        }
    }

    /** Thread-safe. */
    public boolean hasRecentBytes() {
        return hasBytes || byteSilenceNanos < RECENT_BYTES_NANOS;
    }

    long getSilenceNanos() {
        return silenceNanos;
    }

    /** Advances the time, and returns true once per silence, when it reaches the timeout. */
    boolean advanceTime(long elapsedNanos) {
        long nextByteSilenceNanos = byteSilenceNanos + elapsedNanos;
        if (hasBytes) {
            byteSilenceNanos = 0;
            hasBytes = false;
        } else {
            byteSilenceNanos = nextByteSilenceNanos;
        }
        rememberedNanos -= rememberedNanos * (double) elapsedNanos / DECAY_NANOS;
        reachableNanos = isReachable ? reachableNanos + elapsedNanos : 0;
        boolean isSettled = reachableNanos >= SETTLING_NANOS;
        if (hasInput) {
            hasInput = false;
            // A silence that made the peer unreachable was a failure, and says nothing about its usual delays.
            if (isSettled) {
                rememberedNanos = Math.max(rememberedNanos, (double) Math.min(silenceNanos, MAX_REMEMBERED_NANOS));
            }
            silenceNanos = 0;
            isSuspected = false;
            isReachable = true;
            isConnected = true;
            return false;
        }
        silenceNanos += elapsedNanos;
        isConnected &= silenceNanos < DISCONNECTED_NANOS;
        isReachable &= silenceNanos < UNREACHABLE_NANOS;
        if (isSuspected
                || !isSettled
                || silenceNanos < BASE_TIMEOUT_NANOS + (long) (SILENCE_MULTIPLIER * rememberedNanos)) {
            return false;
        }
        isSuspected = true;
        return true;
    }
}
