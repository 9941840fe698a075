package com.nivaro.velocity.cli.preload;

import com.nivaro.velocity.cli.common.PathConverter;
import com.nivaro.velocity.cli.preload.AppendEncoder.Append;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code benchmarks/preload-windows}. It is test code, because it writes windows whose events are not stored. */
@Command(
        name = "preload-windows",
        mixinStandardHelpOptions = true,
        description = "Replace the state of a new, stopped local cluster by the windows of a scorer's history.")
public final class WindowPreloadCommand implements Callable<Integer> {
    /** The deltas of a round must fit the memory of an outbox. */
    private static final int ROUND_EVENTS_PER_PARTITION = 4_000;

    /** A start restores the shortest windows from stored events, so the history ends before those. */
    private static final Duration GAP = Duration.ofHours(2);

    private static final int PROGRESS_LINE_COUNT = 10;

    @Option(names = "--directory", paramLabel = "D", required = true, description = "Of the cluster.")
    private Path directory;

    @Option(names = "--workload", paramLabel = "F", required = true, description = "With a history_duration.")
    private Path workloadFile;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A parameter of workloads/peak.yaml.")
    private Map<String, String> overrides = new HashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WindowPreloadCommand())
                .registerConverter(Path.class, new PathConverter())
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Workload workload = Workload.load(workloadFile, overrides);
        var cluster = new LocalCluster(directory);
        if (cluster.getNodes().stream().anyMatch(node -> node.getProcess().isRunning())) {
            throw new IllegalStateException("the cluster in --directory=%s must be stopped".formatted(directory));
        }
        NodeConfig config = NodeConfig.load(cluster.getNodes().getFirst().getConfigFile());
        int partitionCount = config.layout().getPartitionCount();
        var history = NodeRecovery.createStorageOptions(config, config.layout()).history();
        var options = new CheckpointOptions(partitionCount, history, Long.MAX_VALUE, Long.MAX_VALUE);
        Path temporaryDirectory = directory.resolve("preload");
        List<PreloadedPartition> partitions = new ArrayList<>();
        try (var storage = new CheckpointStorage(temporaryDirectory, options)) {
            for (int partition = 0; partition < partitionCount; partition++) {
                partitions.add(new PreloadedPartition(config, partition, List.of(storage.openPartition(partition))));
            }
            long startNanos = System.nanoTime();
            long time = System.currentTimeMillis();
            applyHistory(
                    new HistoryEncoder(config, workload, time - GAP.toMillis()),
                    workload.getHistoryCount(),
                    partitions,
                    time);
            partitions.parallelStream().forEach(PreloadedPartition::writeOnlyWindows);
            printProgress("windows stored", startNanos);
            for (LocalNode node : cluster.getNodes()) {
                try (var target = new CheckpointStorage(Path.of(node.dataDirectory(), "state"), options)) {
                    Map<Integer, PartitionStore> stores = new HashMap<>();
                    for (int partition : NodeConfig.load(node.getConfigFile()).getPartitions()) {
                        stores.put(partition, target.openPartition(partition));
                    }
                    stores.entrySet().parallelStream()
                            .forEach(store -> install(partitions.get(store.getKey()), store.getValue()));
                }
            }
            printProgress("windows copied to every node", startNanos);
        } finally {
            partitions.forEach(PreloadedPartition::close);
        }
        Directories.deleteRecursively(temporaryDirectory);
        return ExitCode.OK;
    }

    private static void install(PreloadedPartition partition, PartitionStore target) {
        try {
            partition.installCheckpoint(0, target);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static void printProgress(String step, long startNanos) {
        System.out.printf("%s after %d s%n", step, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    }

    /** The next round is encoded while the partitions apply the current one. */
    private static void applyHistory(
            HistoryEncoder encoder, long eventCount, List<PreloadedPartition> partitions, long time) {
        long startNanos = System.nanoTime();
        long roundCount = (long) ROUND_EVENTS_PER_PARTITION * partitions.size();
        // In the common pool, a partition would wait behind the encoders, and every other partition for that one.
        int encoderCount = Math.max(2, Runtime.getRuntime().availableProcessors() - partitions.size());
        try (var encoders = new ForkJoinPool(encoderCount)) {
            LongFunction<CompletableFuture<Map<Integer, List<Append>>>> encodeRound =
                    start -> CompletableFuture.supplyAsync(
                            () -> LongStream.range(start, Math.min(eventCount, start + roundCount))
                                    .parallel()
                                    .mapToObj(encoder::encodeAppend)
                                    .collect(Collectors.groupingBy(Append::partition)),
                            encoders);
            partitions.forEach(partition -> partition.activateFeatures(time));
            CompletableFuture<Map<Integer, List<Append>>> nextRound = encodeRound.apply(0);
            for (long start = 0; start < eventCount; start += roundCount) {
                Map<Integer, List<Append>> appendsByPartition = nextRound.join();
                long end = Math.min(eventCount, start + roundCount);
                nextRound = encodeRound.apply(end);
                applyRound(appendsByPartition, partitions, time);
                if (end * PROGRESS_LINE_COUNT / eventCount > start * PROGRESS_LINE_COUNT / eventCount) {
                    printProgress(
                            String.format(Locale.ROOT, "windows of %,d of %,d events", end, eventCount), startNanos);
                }
            }
        }
    }

    private static void applyRound(
            Map<Integer, List<Append>> appendsByPartition, List<PreloadedPartition> partitions, long time) {
        IntStream.range(0, partitions.size())
                .parallel()
                .forEach(index ->
                        partitions.get(index).applyAppends(appendsByPartition.getOrDefault(index, List.of()), time));
        partitions.parallelStream().forEach(partition -> {
            partition.exchangeDeltas(partitions, time);
            partition.discardChanges();
        });
    }
}
