package com.nivaro.velocity.client.metrics;

import com.nivaro.velocity.protocol.VelocityException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Records the timer {@code velocity.client.calls} and the counter {@code velocity.client.retries}. */
public final class MicrometerObserver implements CallObserver {
    private record CallTags(String operation, String outcome) {}

    private final MeterRegistry registry;
    private final Map<CallTags, Timer> timers = new ConcurrentHashMap<>();

    MicrometerObserver() {
        this(Metrics.globalRegistry);
    }

    public MicrometerObserver(MeterRegistry registry) {
        this.registry = registry;
    }

    @Override
    public void recordCall(String operation, long durationNanos, @Nullable Throwable failure) {
        timers.computeIfAbsent(new CallTags(operation, getOutcome(failure)), this::registerTimer)
                .record(durationNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void recordRetry(String requestType) {
        registry.counter("velocity.client.retries", "request", requestType).increment();
    }

    private static String getOutcome(@Nullable Throwable failure) {
        if (failure instanceof VelocityException refusal) {
            return refusal.getCode().getExternalName();
        }
        return failure == null ? "ok" : "internal_error";
    }

    private Timer registerTimer(CallTags tags) {
        return Timer.builder("velocity.client.calls")
                .description("Calls of the Velocity client, retries included")
                .tags("operation", tags.operation, "outcome", tags.outcome)
                .register(registry);
    }
}
