package com.nivaro.velocity.client.internal.connection;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Exponential back-off with jitter. */
public record Backoff(long initialMillis, long maxMillis) {
    /** Returns between half and all of the delay that follows {@code failureCount} earlier failures. */
    public long computeDelayNanos(int failureCount) {
        long limitNanos =
                TimeUnit.MILLISECONDS.toNanos(Math.min(initialMillis << Math.min(failureCount, 20), maxMillis));
        return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
    }
}
