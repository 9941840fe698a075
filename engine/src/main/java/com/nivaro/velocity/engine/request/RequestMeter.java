package com.nivaro.velocity.engine.request;

import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.function.LongSupplier;

/**
 * Counts the requests of one operation on one shard, and times every n-th, with n adapted to the rate. An untimed
 * request costs an increment and two comparisons.
 */
public final class RequestMeter {
    /** The target for each interval between calls of {@link #flushCount}. */
    private static final int SAMPLES_PER_INTERVAL = 100;

    /** Travels with a request until its response. All untimed requests share one, whose {@code weight} is 0. */
    public record Sample(RequestMeter meter, long arrivalNanos, long weight) {
        void recordResponse() {
            if (weight != 0) {
                meter.observer.addLatencySample(
                        meter.operation, meter.monotonicClock.getAsLong() - arrivalNanos, weight);
            }
        }

        void recordRefusal(ErrorCode code) {
            meter.observer.addRefusal(code);
        }
    }

    private final Operation operation;
    private final LongSupplier monotonicClock;
    private final ShardObserver observer;
    private final Sample untimed = new Sample(this, 0, 0);
    private long requestCount;
    private long countAtLastSample;
    private long countAtLastFlush;
    private long sampleStride = 1;

    public RequestMeter(Operation operation, LongSupplier monotonicClock, ShardObserver observer) {
        this.operation = operation;
        this.monotonicClock = monotonicClock;
        this.observer = observer;
    }

    public long getRequestCount() {
        return requestCount;
    }

    public Sample countRequest(long arrivalNanos) {
        long weight = ++requestCount - countAtLastSample;
        if (weight < sampleStride) {
            return untimed;
        }
        countAtLastSample = requestCount;
        return new Sample(this, arrivalNanos, weight);
    }

    /** Reports the requests since the previous call, and adapts the sampling to their number. */
    public void flushCount() {
        long newCount = requestCount - countAtLastFlush;
        countAtLastFlush = requestCount;
        sampleStride = Math.max(1, newCount / SAMPLES_PER_INTERVAL);
        if (newCount > 0) {
            observer.addRequests(operation, newCount);
        }
    }
}
