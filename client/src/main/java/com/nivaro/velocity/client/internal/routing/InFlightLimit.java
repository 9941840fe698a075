package com.nivaro.velocity.client.internal.routing;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the requests in flight. Callers and the I/O thread write different cache lines, and a caller reads the I/O
 * thread's only when the limit seems reached. Thread-safe.
 */
public final class InFlightLimit {
    private static final int LONGS_PER_CACHE_LINE = 8;
    private static final int ACQUIRED = LONGS_PER_CACHE_LINE;

    /** An earlier value of {@link #RELEASED}. */
    private static final int KNOWN_RELEASED = ACQUIRED + 1;

    private static final int RELEASED = 3 * LONGS_PER_CACHE_LINE;

    private final AtomicLongArray counts = new AtomicLongArray(4 * LONGS_PER_CACHE_LINE);

    /** Counts a request, unless {@code limit} are in flight. */
    public boolean tryAcquire(int limit) {
        long acquiredCount = counts.incrementAndGet(ACQUIRED);
        if (acquiredCount - counts.get(KNOWN_RELEASED) <= limit) {
            return true;
        }
        long releasedCount = counts.get(RELEASED);
        counts.set(KNOWN_RELEASED, releasedCount);
        if (acquiredCount - releasedCount <= limit) {
            return true;
        }
        cancelAcquisition();
        return false;
    }

    /** Uncounts a request that has not reached the I/O thread. */
    public void cancelAcquisition() {
        counts.decrementAndGet(ACQUIRED);
    }

    /** Only the I/O thread calls it. */
    void release() {
        counts.setRelease(RELEASED, counts.getPlain(RELEASED) + 1);
    }
}
