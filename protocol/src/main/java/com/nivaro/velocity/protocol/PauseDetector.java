package com.nivaro.velocity.protocol;

import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in a socket because its reader was paused. A timeout counts from the reading, so a
 * write could otherwise be logged long after its caller has given up. Internal to Velocity. One thread may record while others read.
 */
public final class PauseDetector {
    /** Scheduling delays are shorter. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Reading the input of a pause takes at most a quarter of its length, and at most this long. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * A shorter pause interrupts the reading, and so restarts its time. Without this limit on the restarts, a reader that is
     * short of CPU would refuse writes for ever after one long pause. Each restart uses at most {@link #MAX_DRAIN_NANOS} of it.
     */
    private static final int MAX_DRAIN_FACTOR = 4;

    private record Pause(long lengthNanos, long drainedNanos, long restartLimitNanos) {
        /** Returns what this pause adds to one that begins at {@code startNanos}. */
        long getUnreadNanos(long startNanos) {
            return startNanos < Math.min(drainedNanos, restartLimitNanos) ? lengthNanos : 0;
        }
    }

    private volatile long dueNanos = Long.MAX_VALUE;
    private volatile Pause lastPause = new Pause(0, Long.MIN_VALUE, Long.MIN_VALUE);

    /** Records that the reader runs at {@code nowNanos}, and will run again by {@code nextNanos} unless it is paused. */
    public void recordActivity(long nowNanos, long nextNanos) {
        if (isOverdue(dueNanos, nowNanos)) {
            Pause previous = lastPause;
            long overdueNanos = nowNanos - dueNanos;
            long earlierNanos = previous.getUnreadNanos(dueNanos);
            long lengthNanos = earlierNanos + overdueNanos;
            long drainNanos = Math.min(lengthNanos / 4, MAX_DRAIN_NANOS);
            lastPause = new Pause(
                    lengthNanos,
                    nowNanos + drainNanos,
                    earlierNanos > overdueNanos
                            ? previous.restartLimitNanos + Math.max(0, overdueNanos - MAX_DRAIN_NANOS)
                            : nowNanos + MAX_DRAIN_FACTOR * drainNanos);
        }
        dueNanos = Math.max(nowNanos, nextNanos);
    }

    /** Returns for how long input that is read at {@code nowNanos} may have waited, which is 0 without a pause. */
    public long getMaxDelayNanos(long nowNanos) {
        long currentDueNanos = dueNanos;
        Pause pause = lastPause;
        return Math.max(
                isOverdue(currentDueNanos, nowNanos)
                        ? pause.getUnreadNanos(currentDueNanos) + nowNanos - currentDueNanos
                        : 0,
                nowNanos < pause.drainedNanos ? pause.lengthNanos : 0);
    }

    /** Returns the time from {@code startNanos} to {@code nowNanos}, or 0 if that is within a scheduling delay. */
    public static long computeDelayNanos(long startNanos, long nowNanos) {
        return isOverdue(startNanos, nowNanos) ? nowNanos - startNanos : 0;
    }

    /** Returns the refusal of a write whose whole timeout may have passed in a pause. */
    public static VelocityException createRefusal() {
        return new VelocityException(
                ErrorCode.OVERLOADED,
                "the node was paused or busy for longer than the timeout of the request, which was not logged");
    }

    private static boolean isOverdue(long dueNanos, long nowNanos) {
        return nowNanos > dueNanos && nowNanos - dueNanos >= MIN_PAUSE_NANOS;
    }
}
