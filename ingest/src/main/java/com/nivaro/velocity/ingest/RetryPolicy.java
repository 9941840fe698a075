package com.nivaro.velocity.ingest;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Paces, counts and logs the repetition of calls that the cluster cannot answer yet. Confined to one thread. */
public final class RetryPolicy {
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Consumer<String> log;
    private long failureCount;
    private long nextRetryNanos = System.nanoTime();
    private long nextLogNanos = nextRetryNanos;

    public RetryPolicy(Consumer<String> log) {
        this.log = log;
    }

    public boolean isRetryDue() {
        return System.nanoTime() - nextRetryNanos >= 0;
    }

    /** Starts the interval before the next retry, or throws if {@code failure} is not retryable. */
    public void recordFailure(Throwable failure) {
        if (!(Futures.unwrapFailure(failure) instanceof VelocityException refusal && refusal.isRetryable())) {
            throw new CompletionException(failure);
        }
        scheduleRetry("retrying after %s: %s".formatted(refusal.getCode().getExternalName(), refusal.getMessage()));
    }

    /** Starts the interval before the next retry, and logs {@code cause} unless a line is recent. */
    public void scheduleRetry(String cause) {
        failureCount++;
        long nowNanos = System.nanoTime();
        nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        if (nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            log.accept(cause);
        }
    }

    public long getFailureCount() {
        return failureCount;
    }
}
