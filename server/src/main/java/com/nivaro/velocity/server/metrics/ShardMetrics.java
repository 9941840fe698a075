package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.engine.host.KeyQueryResult;
import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters and histograms that all shards of a node report to. Thread-safe. */
public final class ShardMetrics implements ShardObserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMetrics.class);

    private final Function<Operation, CounterDataPoint> requests;
    private final Function<Operation, DurationHistogram> latencies;
    private final Function<ErrorCode, CounterDataPoint> errors;
    private final Function<KeyQueryResult, CounterDataPoint> keyQueries;
    private final CounterDataPoint elections;
    private final DurationHistogram checkpoints;
    private final CounterDataPoint fetchedCheckpoints;
    private final Counter digestMismatches;
    private final LongConsumer appendListener;

    /** {@code appendListener} gets the sampled durations of appends. */
    public ShardMetrics(MetricsRegistry registry, LongConsumer appendListener) {
        this.appendListener = appendListener;
        requests = registry.addCounters(
                "velocity_requests_total", "Requests that reached a shard.", "operation", List.of(Operation.values()));
        latencies = registry.addHistograms(
                "velocity_request_duration_seconds",
                "Time from a request's arrival at a shard to its answer, without refusals, from weighted samples.",
                "operation",
                List.of(Operation.values()));
        errors = registry.addCounters(
                "velocity_request_errors_total", "Requests that a shard refused.", "code", List.of(ErrorCode.values()));
        keyQueries = registry.addCounters(
                "velocity_secondary_features_total",
                "Secondary keys of answered feature sets. Those that are not present were missing.",
                "result",
                List.of(KeyQueryResult.values()));
        elections = registry.addCounter("velocity_elections_won_total", "Times this node became a partition's owner.");
        checkpoints = registry.addHistogram(
                "velocity_checkpoint_duration_seconds", "Time from a checkpoint's cut until it is durable.");
        fetchedCheckpoints =
                registry.addCounter("velocity_checkpoints_fetched_total", "Checkpoints copied from another node.");
        digestMismatches = registry.addCounter(
                "velocity_digest_mismatches_total", "Times a replica's state differed from another's.");
    }

    @Override
    public void addRequests(Operation operation, long requestCount) {
        requests.apply(operation).inc(requestCount);
    }

    @Override
    public void addLatencySample(Operation operation, long latencyNanos, long weight) {
        getLatencies(operation).addSample(latencyNanos, weight);
        if (operation == Operation.APPEND) {
            appendListener.accept(latencyNanos);
        }
    }

    @Override
    public void addKeyQueries(KeyQueryResult result, long keyCount) {
        keyQueries.apply(result).inc(keyCount);
    }

    @Override
    public void addRefusal(ErrorCode code) {
        errors.apply(code).inc();
    }

    @Override
    public void addWonElection() {
        elections.inc();
    }

    @Override
    public void addWrittenCheckpoint(long durationNanos) {
        checkpoints.addSample(durationNanos);
    }

    @Override
    public void addFetchedCheckpoint() {
        fetchedCheckpoints.inc();
    }

    @Override
    public void addDigestMismatch(int partition) {
        LOGGER.error("the replicas of partition {} have diverged; the one in the minority will be rebuilt", partition);
        digestMismatches.inc();
    }

    public long getDigestMismatchCount() {
        return digestMismatches.getLongValue();
    }

    DurationHistogram getLatencies(Operation operation) {
        return latencies.apply(operation);
    }
}
