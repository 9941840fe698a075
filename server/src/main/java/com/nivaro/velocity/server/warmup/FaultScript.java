package com.nivaro.velocity.server.warmup;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * Takes a {@link TemporaryCluster} through what a real one meets rarely. The JIT compiles a branch that has never run as
 * a trap, which sends the whole method back to the interpreter, so the faults come first, while it still profiles.
 */
final class FaultScript {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultScript.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Longer than the election timeout. */
    private static final Duration LONG_PAUSE = Duration.ofMillis(300);

    private static final Duration SHORT_PAUSE = Duration.ofMillis(80);
    private static final Duration DOWNTIME = Duration.ofMillis(100);
    private static final Duration THROTTLE_DELAY = Duration.ofSeconds(1);
    private static final Duration SUSPENSION_DELAY = Duration.ofSeconds(5);
    private static final int REQUESTS_BETWEEN_FAULTS = 2000;
    private static final Duration COMPILATION_SAMPLE_TIME = Duration.ofMillis(500);

    /** The JIT counts as done when it is busy for less than this share of one CPU. */
    private static final double MAX_COMPILATION_SHARE = 0.5;

    private final TemporaryCluster cluster;
    private final SyntheticTraffic traffic;
    private final long deadlineNanos;

    /** Counts as the deadline once it is true. */
    private final BooleanSupplier isAborted;

    FaultScript(TemporaryCluster cluster, SyntheticTraffic traffic, long deadlineNanos, BooleanSupplier isAborted) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.deadlineNanos = deadlineNanos;
        this.isAborted = isAborted;
    }

    /** Throws {@link TimeoutException} at the deadline. */
    void runFaults() throws IOException, InterruptedException, TimeoutException {
        waitUntilRecovered("the start");
        changeSchema();
        cluster.getNode(1).pauseShards(LONG_PAUSE);
        Thread.sleep(LONG_PAUSE);
        waitUntilRecovered("a pause");
        cluster.pauseAndSuspectNode(2, SHORT_PAUSE);
        Thread.sleep(SHORT_PAUSE);
        waitUntilRecovered("a suspicion");
        replaceFirstNode();
        waitUntilRecovered("a replacement");
        waitForCall(cluster.getOperatorClient().checkpointAsync());
        cluster.abortNode(2);
        Thread.sleep(DOWNTIME);
        cluster.startNode(2);
        waitUntilRecovered("a crash");
        waitForCall(cluster.getOperatorClient().checkpointAsync());
        cluster.stopNode(3);
        cluster.deleteReplicas(3);
        cluster.startNode(3);
        waitUntilRecovered("a rebuild");
    }

    /** Repeats pauses until the JIT has little left to compile, because it profiles some methods only now.
     * Throws {@link TimeoutException} at the deadline. */
    void waitForCompilation() throws InterruptedException, TimeoutException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int round = 0; ; round++) {
            long startMillis = compiler.getTotalCompilationTime();
            int nodeId = 2 + round % 3;
            if (round % 2 == 0) {
                cluster.pauseAndSuspectNode(nodeId, SHORT_PAUSE);
            } else {
                cluster.getNode(nodeId).pauseShards(LONG_PAUSE);
            }
            cluster.getOperatorClient().getStatusAsync();
            Thread.sleep(COMPILATION_SAMPLE_TIME);
            long busyMillis = compiler.getTotalCompilationTime() - startMillis;
            LOGGER.info("the JIT has compiled for {} ms", busyMillis);
            if (busyMillis < MAX_COMPILATION_SHARE * COMPILATION_SAMPLE_TIME.toMillis()) {
                return;
            }
            requireRemainingTime();
        }
    }

    /** A first change would otherwise link its lambdas on the shards, and discard the compiled code of apply. */
    private void changeSchema() throws InterruptedException, TimeoutException {
        String text = waitForCall(cluster.getOperatorClient().getMetadataAsync())
                .schemas()
                .getLast()
                .text();
        try {
            applySchema(1, ExtendedSchema.addAggregates(text));
        } catch (CompletionException | YamlEngineException refusal) {
            LOGGER.info("the schema cannot take more aggregates", refusal);
            return;
        }
        waitUntilRecovered("a backfill");
        applySchema(2, text);
    }

    private void applySchema(int baseVersion, String text) throws InterruptedException, TimeoutException {
        VelocityClient client = cluster.getOperatorClient();
        var command = new MetadataCommand.ApplySchema(
                baseVersion, "warm-up", new SchemaSource(text, true), EnumSet.allOf(SchemaRisk.class));
        waitForCall(client.submitMetadataCommandAsync(command, false));
        while (!waitForCall(client.getSchemaProgressAsync()).stream()
                .allMatch(progress -> progress.version() > baseVersion
                        && progress.streams().stream().noneMatch(SchemaProgress.Stream::isBackfilling))) {
            requireRemainingTime();
        }
    }

    private void replaceFirstNode() throws IOException, InterruptedException, TimeoutException {
        VelocityClient client = cluster.getOperatorClient();
        MetadataState planned = waitForCall(client.submitMetadataCommandAsync(
                new MetadataCommand.Rebalance(List.of(cluster.getAddress(TemporaryCluster.SPARE_NODE_ID)), List.of(1)),
                false));
        cluster.startNode(TemporaryCluster.SPARE_NODE_ID);
        AtomicReference<MetadataState> latest = new AtomicReference<>(planned);
        waitUntil(() -> {
            client.getMetadataAsync().thenAccept(latest::set);
            MetadataState state = Objects.requireNonNull(latest.get());
            return state.version() >= planned.version() && state.countRemainingMoves() == 0;
        });
        cluster.stopNode(1);
    }

    private void waitUntilRecovered(String fault) throws InterruptedException, TimeoutException {
        waitUntil(cluster::isServing);
        long answerCount = traffic.getAnswerCount() + REQUESTS_BETWEEN_FAULTS;
        waitUntil(() -> traffic.getAnswerCount() >= answerCount, /* needsTraffic= */ true);
        LOGGER.info("the temporary cluster has recovered from {}", fault);
    }

    private <T extends @Nullable Object> T waitForCall(CompletableFuture<T> call)
            throws InterruptedException, TimeoutException {
        waitUntil(call::isDone);
        return call.join();
    }

    private void waitUntil(BooleanSupplier condition) throws InterruptedException, TimeoutException {
        waitUntil(condition, /* needsTraffic= */ false);
    }

    /** A slow machine copies a checkpoint for longer than the short log lasts, unless the traffic slows down or stops. */
    private void waitUntil(BooleanSupplier condition, boolean needsTraffic)
            throws InterruptedException, TimeoutException {
        long startNanos = MonotonicClock.nanoTime();
        do {
            requireRemainingTime();
            Thread.sleep(POLL_INTERVAL);
            long waitNanos = MonotonicClock.nanoTime() - startNanos;
            if (waitNanos > SUSPENSION_DELAY.toNanos() && !needsTraffic) {
                traffic.setRate(SyntheticTraffic.Rate.NONE);
            } else if (waitNanos > THROTTLE_DELAY.toNanos()) {
                traffic.setRate(SyntheticTraffic.Rate.THROTTLED);
            }
        } while (!condition.getAsBoolean());
        traffic.setRate(SyntheticTraffic.Rate.FULL);
    }

    private void requireRemainingTime() throws TimeoutException {
        if (MonotonicClock.nanoTime() - deadlineNanos >= 0 || isAborted.getAsBoolean()) {
            throw new TimeoutException();
        }
    }
}
