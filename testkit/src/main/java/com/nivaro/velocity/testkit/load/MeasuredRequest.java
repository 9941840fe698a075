package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The attempts of one request of the traffic, which follow each other, and the callback of each. */
final class MeasuredRequest<R> implements BiFunction<@Nullable R, @Nullable Throwable, @Nullable Void> {
    private final Dispatcher dispatcher;
    private final Request<R> request;
    private final Series series;
    private final VelocityClient client;
    private final ZoneMetrics metrics;
    /** One is held until the last attempt has ended. Null without {@code attempt_timeout}. */
    private final @Nullable Semaphore permits;

    private final long intendedNanos;
    private long sentNanos;
    private int attemptCount;

    MeasuredRequest(
            Dispatcher dispatcher,
            Request<R> request,
            Series series,
            VelocityClient client,
            ZoneMetrics metrics,
            @Nullable Semaphore permits,
            long intendedNanos) {
        this.dispatcher = dispatcher;
        this.request = request;
        this.series = series;
        this.client = client;
        this.metrics = metrics;
        this.permits = permits;
        this.intendedNanos = intendedNanos;
    }

    void sendAttempt(long nowNanos) {
        sentNanos = nowNanos;
        attemptCount++;
        // Unlike whenComplete, handle does not wrap each failure in an exception with a stack trace.
        request.sendMeasuredAttempt(client).handle(this);
    }

    @Override
    public @Nullable Void apply(@Nullable R answer, @Nullable Throwable failure) {
        long receivedNanos = dispatcher.clock().getNanos();
        ErrorCode code = request.recordResult(answer, failure, sentNanos, receivedNanos);
        if (code != null && canRetry(code)) {
            retryAttempt(code, receivedNanos);
        } else {
            finishRequest(answer, code, receivedNanos);
        }
        return null;
    }

    private void finishRequest(@Nullable R answer, @Nullable ErrorCode code, long receivedNanos) {
        if (permits != null) {
            permits.release();
        }
        if (code == null) {
            dispatcher.recordDetails(answer, series, metrics, intendedNanos, receivedNanos);
            metrics.recordAnswer(series, intendedNanos, receivedNanos);
        } else {
            metrics.recordError(series, code, intendedNanos, receivedNanos);
        }
    }

    private boolean canRetry(ErrorCode code) {
        Workload workload = dispatcher.workload();
        return code.isRetryable()
                && series.isAuthorization()
                && workload.attemptTimeout().isPositive()
                && attemptCount < workload.maxAttemptCount();
    }

    /** After a prompt refusal, the retry waits for the rest of the timeout. */
    private void retryAttempt(ErrorCode code, long nowNanos) {
        long timeoutNanos = dispatcher.workload().attemptTimeout().toNanos();
        long remainingNanos = sentNanos + timeoutNanos - nowNanos;
        if (remainingNanos < timeoutNanos / 2) {
            sendAttempt(nowNanos);
        } else {
            CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> sendDelayedAttempt(code, sentNanos + timeoutNanos));
        }
    }

    /**
     * One thread sends all delayed attempts, and a surge can outrun it. A caller would have given up on one that is later
     * than all attempts together take, and their backlog would prolong the overload by seconds.
     */
    private void sendDelayedAttempt(ErrorCode code, long dueNanos) {
        Workload workload = dispatcher.workload();
        long nowNanos = dispatcher.clock().getNanos();
        if (nowNanos - dueNanos
                > workload.maxAttemptCount() * workload.attemptTimeout().toNanos()) {
            finishRequest(null, code, nowNanos);
        } else {
            sendAttempt(nowNanos);
        }
    }
}
