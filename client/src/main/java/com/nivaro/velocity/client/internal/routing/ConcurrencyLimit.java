package com.nivaro.velocity.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * Limits how many requests with a short timeout are in flight to one partition, from when one of them has timed out.
 * Without it, the callers' retries keep the partition's queue longer than the timeout after a stall has ended, and no
 * request succeeds. Like a congestion window, the limit halves at a timeout and rises with each answer. Confined to the
 * I/O thread. Measurements: {@code journal/design/client.md}.
 */
final class ConcurrencyLimit {
    /** A node refuses requests with {@code OVERLOADED} before its queue outlasts a longer timeout. */
    static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** With a higher one, hundreds of clients together would still fill the queue. */
    private static final int MIN_LIMIT = 1;
    /** The limit ends when it has neither fallen nor held a request back for this long. */
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double INCREASE_PER_PROMPT_ANSWER = 0.5;
    /** An answer that takes over half of its timeout shows that the queue is nearly too long. */
    private static final double INCREASE_PER_SLOW_ANSWER = 1.0 / 64;

    private double limit;
    private int inFlightCount;
    private long decreaseNanos;
    private long endNanos;

    ConcurrencyLimit(long nowNanos) {
        decreaseNanos = nowNanos;
        endNanos = nowNanos;
    }

    /** The state of one request. It may wait for a permit during the first quarter of its timeout. */
    final class Permit {
        private final long halfTimeoutNanos;
        private final long waitEndNanos;
        private boolean isAcquired;
        private long acquiredNanos;

        Permit(long nowNanos, long timeoutNanos) {
            halfTimeoutNanos = timeoutNanos / 2;
            waitEndNanos = nowNanos + timeoutNanos / 4;
        }

        long getWaitEndNanos() {
            return waitEndNanos;
        }

        /** Returns whether the request may be sent, which stays true. */
        boolean tryAcquire(long nowNanos) {
            if (isAcquired) {
                return true;
            }
            if (nowNanos < endNanos && inFlightCount >= limit) {
                endNanos = nowNanos + LIFETIME_NANOS;
                return false;
            }
            isAcquired = true;
            acquiredNanos = nowNanos;
            inFlightCount++;
            return true;
        }

        void releaseAfterAnswer(long nowNanos) {
            limit +=
                    nowNanos - acquiredNanos < halfTimeoutNanos ? INCREASE_PER_PROMPT_ANSWER : INCREASE_PER_SLOW_ANSWER;
            inFlightCount--;
        }

        /** A request that was sent before the last decrease says nothing about the current limit. */
        void releaseAfterFailure(boolean isTimeout, long nowNanos) {
            if (!isAcquired) {
                return;
            }
            if (isTimeout && acquiredNanos >= decreaseNanos) {
                limit = Math.max(
                        MIN_LIMIT, (nowNanos < endNanos ? Math.min(limit, inFlightCount) : inFlightCount) / 2.0);
                decreaseNanos = nowNanos + 1;
                endNanos = nowNanos + LIFETIME_NANOS;
            }
            inFlightCount--;
        }
    }
}
