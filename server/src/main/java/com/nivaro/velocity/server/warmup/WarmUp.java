package com.nivaro.velocity.server.warmup;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.Node;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.threads.HeapPages;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs traffic and faults on a {@link TemporaryCluster} before a node recovers its data, so that the JIT has compiled
 * what an owner, an election and a copy need. Only latency depends on it. Measurements: {@code journal/design/warm-up.md}.
 *
 * @param timeLimit after which the node starts with what has been compiled; zero for no warm-up
 * @param waitsForCompilation whether the traffic continues after the faults until the JIT is nearly idle
 */
public record WarmUp(Duration timeLimit, boolean waitsForCompilation) implements Node.StartHook {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    /** A JVM option and no setting, because it concerns the JIT, and a release without a warm-up ignores it. */
    private static final String TIME_LIMIT_PROPERTY = "velocity.warmUpSeconds";

    private static final int DEFAULT_TIME_LIMIT_SECONDS = 30;
    private static final int MIN_CPU_COUNT = 4;
    private static final long MIN_MEMORY_BYTES = 1L << 30;
    private static final long MIN_FREE_DISK_BYTES = 4L << 30;

    /** A warm-up that ends the process must not keep the node from starting. */
    private static final int MAX_UNFINISHED_COUNT = 2;

    /** What a warm-up has done. */
    private record Result(boolean hasRunFaults, long answerCount) {}

    /** Reads the time limit. By default there is no warm-up on a JVM that is too small for a peak, or has no optimizing compiler. */
    public static WarmUp fromSystemProperty() {
        String seconds = System.getProperty(TIME_LIMIT_PROPERTY);
        if (seconds == null) {
            return new WarmUp(Duration.ofSeconds(isProductionJvm() ? DEFAULT_TIME_LIMIT_SECONDS : 0), true);
        }
        if (!seconds.matches("[0-9]{1,3}")) {
            throw new ConfigException("-D%s=%s must be 0 to 999".formatted(TIME_LIMIT_PROPERTY, seconds));
        }
        return new WarmUp(Duration.ofSeconds(Integer.parseInt(seconds)), true);
    }

    @Override
    public void runBeforeRecovery(
            NodeConfig config, String schemaText, @Nullable NodeTls tls, BooleanSupplier isClusterWaiting) {
        Path directory = config.dataDirectory().resolve("warm-up");
        Path logFile = config.dataDirectory().resolve("warm-up.log");
        try {
            long unfinishedCount = getAttemptsFile(directory).toFile().length();
            Directories.deleteRecursively(directory);
            if (timeLimit.isZero()) {
                return;
            }
            String obstacle = findObstacle(config, unfinishedCount, isClusterWaiting);
            if (obstacle != null) {
                LOGGER.info("node {} starts without a warm-up, because {}", config.nodeId(), obstacle);
                return;
            }
            LOGGER.info("node {} warms up for at most {} s", config.nodeId(), timeLimit.toSeconds());
            long startNanos = MonotonicClock.nanoTime();
            Files.write(
                    getAttemptsFile(PrivateFiles.createDirectories(directory)), new byte[(int) unfinishedCount + 1]);
            Result result;
            var peers = new PeerWatcher(isClusterWaiting);
            try (DivertedLog _ = new DivertedLog(logFile);
                    HeapPages _ = HeapPages.startCollapse();
                    peers) {
                result = runCluster(config, schemaText, tls, directory, peers::isClusterWaiting);
            } finally {
                Directories.deleteRecursively(directory);
            }
            LOGGER.info(
                    "the warm-up took {} ms for {} requests{}",
                    TimeUnit.NANOSECONDS.toMillis(MonotonicClock.nanoTime() - startNanos),
                    result.answerCount(),
                    describeEnd(result, peers));
        } catch (IOException | RuntimeException failure) {
            LOGGER.warn("the warm-up has failed, so requests can be late at first; see {}", logFile, failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Result runCluster(
            NodeConfig config, String schemaText, @Nullable NodeTls tls, Path directory, BooleanSupplier isAborted)
            throws IOException, InterruptedException {
        long deadlineNanos = MonotonicClock.nanoTime() + timeLimit.toNanos();
        try (TemporaryCluster cluster = new TemporaryCluster(config, tls, directory)) {
            cluster.startCluster(schemaText);
            try (SyntheticTraffic traffic = new SyntheticTraffic(cluster.getSchema(), cluster.getClients())) {
                FaultScript script = new FaultScript(cluster, traffic, deadlineNanos, isAborted);
                boolean hasRunFaults = false;
                try {
                    script.runFaults();
                    hasRunFaults = true;
                    if (waitsForCompilation) {
                        script.waitForCompilation();
                    }
                } catch (TimeoutException _) {
                    LOGGER.info("the warm-up has reached its time limit, or a peer is down");
                }
                return new Result(hasRunFaults, traffic.getAnswerCount());
            }
        }
    }

    private static String describeEnd(Result result, PeerWatcher peers) {
        if (peers.isClusterWaiting()) {
            return ", and ended because a partition may be unavailable until the node runs";
        }
        return result.hasRunFaults() ? "" : ", and ended before its last fault";
    }

    private static @Nullable String findObstacle(
            NodeConfig config, long unfinishedCount, BooleanSupplier isClusterWaiting) {
        if (unfinishedCount >= MAX_UNFINISHED_COUNT) {
            return "its last %s starts ended during one; see warm-up.log in data_directory".formatted(unfinishedCount);
        }
        if (config.dataDirectory().toFile().getUsableSpace() < MIN_FREE_DISK_BYTES) {
            return "its disk has less than %s GiB free".formatted(MIN_FREE_DISK_BYTES >> 30);
        }
        if (config.memoryBudgetBytes() < MIN_MEMORY_BYTES) {
            return "memory_budget is below %s GiB".formatted(MIN_MEMORY_BYTES >> 30);
        }
        return isClusterWaiting.getAsBoolean() ? "a partition may be unavailable until it runs" : null;
    }

    private static boolean isProductionJvm() {
        String compilerLevel = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue();
        return compilerLevel.equals("4")
                && Runtime.getRuntime().availableProcessors() >= MIN_CPU_COUNT
                && Runtime.getRuntime().maxMemory() >= MIN_MEMORY_BYTES;
    }

    /** It has one byte for each consecutive warm-up that has begun and not finished. */
    private static Path getAttemptsFile(Path directory) {
        return directory.resolve("attempts");
    }
}
