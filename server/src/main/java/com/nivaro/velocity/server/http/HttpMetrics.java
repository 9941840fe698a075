package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.metrics.DurationHistogram;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Records the gateway's requests, and serves {@code /metrics}. Thread-safe. */
final class HttpMetrics {
    private final MetricsRegistry registry;
    private final Function<Route, DurationHistogram> latencies;
    private final Function<String, CounterDataPoint> errors;
    private final CounterDataPoint connectionLimitCount;

    HttpMetrics(MetricsRegistry registry) {
        this.registry = registry;
        latencies = registry.addHistograms(
                "velocity_http_request_duration_seconds",
                "Time from a complete HTTP request to its result, with routing and retries.",
                "route",
                List.of(Route.values()));
        errors = registry.addCounters(
                "velocity_http_errors_total", "HTTP responses that are a problem document.", "code", Problem.CODES);
        connectionLimitCount = registry.addCounter(
                "velocity_http_connection_limit_reached_total",
                "Times that new HTTP connections had to wait until idle ones were closed.");
    }

    void countConnectionLimit() {
        connectionLimitCount.inc();
    }

    void timeCall(Route route, long startNanos, CompletableFuture<?> call) {
        call.whenComplete((_, _) -> latencies.apply(route).addSample(MonotonicClock.nanoTime() - startNanos));
    }

    void countResponse(Object result) {
        if ((result instanceof ApiHandler.MethodNotAllowed refusal ? refusal.problem() : result)
                instanceof Problem problem) {
            errors.apply(problem.code()).inc();
        }
    }

    CompletableFuture<Document> scrapeAsync() {
        return registry.scrapeAsync().thenApply(text -> Document.of(MetricsRegistry.CONTENT_TYPE, text));
    }
}
