package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.ClusterShapeOptions;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.testkit.ReportJson;
import com.nivaro.velocity.testkit.cluster.ClusterPlan;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.cluster.ToolCpus;
import com.nivaro.velocity.testkit.disk.DiskControl;
import com.nivaro.velocity.testkit.faults.ArchiveBenchmark;
import com.nivaro.velocity.testkit.faults.BenchmarkFault;
import com.nivaro.velocity.testkit.faults.FaultBenchmark;
import com.nivaro.velocity.testkit.faults.FaultBenchmarkReport;
import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.HostProbe;
import com.nivaro.velocity.testkit.os.IdlePoller;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run}. Commits are timed against each other with it, so its options and last line must not change. */
@Command(
        name = "benchmark",
        description = "Start a cluster, apply a workload at each rate, and print the latencies and the sustained rate.")
public final class BenchmarkCommand implements Callable<Integer> {
    private static final int DEFAULT_CPUS_PER_NODE = 8;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

    /** {@code summary} has the lines that follow the generator's report. */
    private record Result(Measurement measurement, String summary) {}

    @Option(
            names = {"--rate", "--rates"},
            paramLabel = "N",
            split = ",",
            description = "Authorizations per second. Several are applied in turn to the same cluster.")
    private List<String> rates = new ArrayList<>();

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private ClusterShapeOptions shape = new ClusterShapeOptions();

    @Mixin
    private FaultOptions faultOptions = new FaultOptions();

    @Mixin
    private ArchiveOptions archiveOptions = new ArchiveOptions();

    @Option(names = "--json", paramLabel = "F", description = "Also write the results to F, one line of JSON per rate.")
    private @Nullable Path jsonFile;

    @Option(names = "--zone-rtt", paramLabel = "DURATION", description = "Between zones (default: 2ms).")
    private Duration zoneRoundTrip = ClusterCommand.DEFAULT_ZONE_ROUND_TRIP;

    @Option(names = "--loopback", description = "Do not use the zone lab.")
    private boolean usesLoopback;

    // Removes the wake-up time of halted virtual CPUs from the latency tail.
    // Off by default: it keeps every CPU busy, which slows down whatever else the machine runs and hides the CPU time
    // that a hypervisor reports. Turn on in a virtual machine that runs nothing else.
    // Measurements: journal/design/zone-lab.md.
    @Option(names = "--poll-idle-cpus", description = "Keep idle CPUs from halting.")
    private boolean pollsIdleCpus;

    @Option(names = "--zone-down", description = "Kill the nodes of the last zone when the warm-up starts.")
    private boolean killsZone;

    @Option(names = "--time-restart", description = "After the traffic, kill all nodes and time their restart.")
    private boolean timesRestart;

    @Option(names = "--data-directory", paramLabel = "D", description = "Holds the nodes' files (default: clusters/).")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--node-checkout",
            paramLabel = "D",
            description = "Start the nodes from this checkout, and only the generator from the current one.")
    private @Nullable Path nodeCheckout;

    @Option(
            names = "--node-setting",
            paramLabel = "NAME=VALUE",
            description = "A setting of every node's configuration.")
    private Map<String, String> nodeSettings = new LinkedHashMap<>();

    /** The authorizations of all rates so far, by the epoch millisecond at which their second ended. */
    private final NavigableMap<Long, Long> eventCountByTime = new TreeMap<>();

    @Override
    public Integer call() throws InterruptedException, IOException {
        boolean destroysAll = archiveOptions.destroysAll();
        FaultBenchmark.Plan faultPlan = faultOptions.createPlan();
        if (faultPlan != null) {
            if (killsZone) {
                throw new IllegalArgumentException("--faults needs all zones, so it excludes --zone-down");
            }
            workloadOptions.addDefault("duration", "10m");
        }
        List<BenchmarkFault.Kind> faultKinds = faultPlan == null
                ? List.of()
                : faultPlan.faults().stream().map(BenchmarkFault::kind).toList();
        int nodeCount = Objects.requireNonNullElse(shape.getSettings().nodeCount(), ClusterLayout.ZONE_COUNT);
        if (nodeCount <= ClusterLayout.ZONE_COUNT
                && faultKinds.stream().anyMatch(BenchmarkFault.Kind::resizesCluster)) {
            throw new IllegalArgumentException(
                    "a resize first removes one node per zone, so it needs --nodes 6 or more");
        }
        List<Workload> workloads = loadWorkloads();
        if (workloads.size() > 1 && workloads.getFirst().preload()) {
            throw new IllegalArgumentException("a preload fills the window for one rate, but --rates has " + rates);
        }
        if (jsonFile != null) {
            Files.writeString(jsonFile, "");
        }
        Path parentDirectory = Objects.requireNonNullElse(
                dataDirectory, Installation.findInstallation().getDefaultDataDirectory());
        List<Result> results = new ArrayList<>();
        Installation installation =
                nodeCheckout == null ? Installation.findInstallation() : Installation.buildCheckout(nodeCheckout);
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(parentDirectory, installation);
                IdlePoller _ = pollsIdleCpus ? new IdlePoller() : null) {
            CpuSet allCpus = CpuSet.getAllowedCpus();
            if (faultKinds.stream().anyMatch(BenchmarkFault.Kind::needsDiskAgent)) {
                new DiskControl(temporaryCluster.getCluster().getDirectory()).installAgent();
            }
            LocalCluster cluster = temporaryCluster.startCluster(
                    addRetention(
                            resolveSettings(allCpus),
                            workloads.getFirst().retention(),
                            temporaryCluster.getCluster().getDirectory()),
                    nodeSettings);
            if (workloads.getFirst().historyIsPreloaded()) {
                preloadWindows(cluster);
            }
            ToolCpus toolCpus = ToolCpus.divideCpus(cluster.getRemainingCpus());

            String setup = describeCluster(cluster.getState().plan(), allCpus) + "; "
                    + temporaryCluster.describeNetwork() + (workloads.getFirst().preload() ? "; preloaded window" : "");
            System.out.println(setup);
            if (cluster.getState().lab() == null && faultKinds.stream().anyMatch(BenchmarkFault.Kind::needsLab)) {
                throw new IllegalArgumentException("the cuts and slow-link of --faults need the zone lab");
            }
            if (nodeCheckout != null && isFirstRelease(cluster)) {
                workloadOptions.addDefault("cluster_is_first_release", "true");
                workloads = loadWorkloads();
            }
            // The follower inherits these CPUs.
            toolCpus.getGeneratorCpus().pinCurrentProcess();
            try (ArchiveBenchmark archive = archiveOptions.startArchive(cluster);
                    HostProbe probe = new HostProbe(cluster.getDirectory().resolve("fsync-probe"))) {
                if (archive != null && destroysAll) {
                    System.out.print(runUntilDestruction(cluster, workloads.getFirst(), archive, toolCpus, allCpus));
                    return ExitCode.OK;
                }
                for (Workload workload : workloads) {
                    // A checkpoint would change the next rate's start or the restart, and needs every node.
                    boolean measuresStorage =
                            results.size() == workloads.size() - 1 && !timesRestart && !killsZone && faultPlan == null;
                    results.add(runWorkload(cluster, setup, workload, faultPlan, toolCpus, probe, measuresStorage));
                    if (jsonFile != null) {
                        Files.writeString(
                                jsonFile,
                                ReportJson.toJson(results.getLast().measurement()) + "\n",
                                StandardOpenOption.APPEND);
                    }
                }
            }
            if (results.stream().anyMatch(result -> result.measurement().hasFailed())) {
                System.out.println("The nodes' logs are in " + temporaryCluster.copyLogs());
            }
            if (timesRestart) {
                timeRestart(cluster);
            }
        }
        Measurement last = results.getLast().measurement();
        System.out.printf(
                "%n%s%n%s%s",
                last.setup(), last.formatVerdicts(), results.getLast().summary());
        List<Measurement> measurements =
                results.stream().map(Result::measurement).toList();
        if (last.faults() == null) {
            printSummary(measurements);
        } else {
            System.out.print(last.faults().formatTable());
        }
        return measurements.stream().anyMatch(Measurement::hasFailed) ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private void preloadWindows(LocalCluster cluster) throws IOException, InterruptedException {
        if (nodeCheckout != null) {
            throw new IllegalArgumentException(
                    "history_is_preloaded writes the files of this checkout, so it excludes --node-checkout");
        }
        // The zone lab would end during the preload, so it is stopped and started with the nodes.
        cluster.stopCluster();
        List<String> command = new ArrayList<>(workloadOptions.listArguments());
        command.addFirst(Installation.findInstallation()
                .homeDirectory()
                .resolve("benchmarks/preload-windows")
                .toString());
        command.add("--directory=" + cluster.getDirectory());
        int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
        if (exitCode != 0) {
            throw new IllegalStateException("benchmarks/preload-windows failed with exitCode=" + exitCode);
        }
        cluster.startCluster(ClusterSettings.DEFAULTS, nodeSettings);
    }

    private List<Workload> loadWorkloads() {
        return rates.isEmpty()
                ? List.of(workloadOptions.loadWorkload(null))
                : rates.stream().map(workloadOptions::loadWorkload).toList();
    }

    /** Release 0.1.0 has no feature levels. */
    private static boolean isFirstRelease(LocalCluster cluster) {
        try (VelocityClient client = cluster.connectClient(STATUS_TIMEOUT)) {
            return client.getStatus().nodes().stream()
                    .noneMatch(node -> node.counters().containsKey(FeatureLevels.ACTIVE_LEVEL_COUNTER));
        }
    }

    // Nodes are pinned by default if that leaves as many CPUs to the generator and the delay line as one node has.
    private ClusterSettings resolveSettings(CpuSet allCpus) {
        ClusterSettings settings = shape.getSettings().withZoneRoundTrip(usesLoopback ? null : zoneRoundTrip);
        int nodeCount = Objects.requireNonNullElse(settings.nodeCount(), ClusterLayout.ZONE_COUNT);
        return settings.cpusPerNode() == null && allCpus.getCount() >= (nodeCount + 1) * DEFAULT_CPUS_PER_NODE
                ? settings.withCpusPerNode(DEFAULT_CPUS_PER_NODE)
                : settings;
    }

    private static ClusterSettings addRetention(ClusterSettings settings, Duration retention, Path clusterDirectory)
            throws IOException {
        if (retention.isZero()) {
            return settings;
        }
        Path source = Objects.requireNonNullElse(
                settings.schemaFile(), Installation.findInstallation().getDefaultSchema());
        Path target = Files.createDirectories(clusterDirectory).resolve("schema-with-retention.yaml");
        return settings.withSchemaFile(
                Files.writeString(target, PaymentsSchema.addRetention(Files.readString(source), retention)));
    }

    private String describeCluster(ClusterPlan plan, CpuSet allCpus) {
        String cpus = plan.cpusPerNode() == 0
                ? "sharing %s CPUs with the generator".formatted(allCpus.getCount())
                : "of %s CPUs".formatted(plan.cpusPerNode());
        return "%s nodes %s, %s shards each, %s partitions%s%s"
                .formatted(
                        plan.nodeCount(),
                        cpus,
                        plan.shardCount(),
                        plan.partitionCount(),
                        (plan.usesTls() ? ", TLS" : "") + (plan.usesAuthentication() ? ", authentication" : ""),
                        (plan.pinsThreads() && !nodeSettings.containsKey("pin_threads") ? ", pin_threads" : "")
                                + (pollsIdleCpus ? ", idle polling" : "")
                                + (nodeCheckout == null ? "" : ", from " + nodeCheckout)
                                + (nodeSettings.isEmpty() ? "" : ", with " + nodeSettings));
    }

    private Result runWorkload(
            LocalCluster cluster,
            String setup,
            Workload workload,
            FaultBenchmark.@Nullable Plan faultPlan,
            ToolCpus toolCpus,
            HostProbe probe,
            boolean measuresStorage)
            throws InterruptedException, IOException {
        System.out.printf("%nOffering %.0f authorizations/s%n", workload.rate());
        ResourceMonitor monitor = new ResourceMonitor(cluster, workload.getMeanRate());
        toolCpus.otherThreads().pinCurrentProcess();
        HostTimeline host = new HostTimeline(probe);
        LoadOptions options = cluster.createLoadOptions(System.out)
                .withSenderCpus(toolCpus.senders())
                .withProgressSuffix(host::finishSecond);
        try (LoadRun run = LoadRun.start(workload, options)) {
            Predicate<LocalNode> isKilled =
                    node -> killsZone && node.zone().equals(cluster.getZones().getLast());
            cluster.getNodes().stream().filter(isKilled).forEach(node -> cluster.killNode(node.id()));
            run.awaitMeasurementStart();
            FaultBenchmark faults =
                    faultPlan == null ? null : new FaultBenchmark(cluster, run, workload, faultPlan, System.out);
            if (faults == null) {
                monitor.recordSamples(workload.duration());
            } else {
                monitor.recordSample();
                faults.injectFaults(monitor::recordSample);
                monitor.recordSample();
                run.stopTraffic();
            }
            run.awaitTrafficEnd();
            // The check of the history is parallel.
            toolCpus.getGeneratorCpus().pinCurrentProcess();
            long retainedCount = countRetainedEvents(run, workload.retention());
            // Reports a node that crashed, with its log, before the directory is deleted.
            cluster.waitUntilServing(
                    cluster.getNodes().stream().filter(isKilled.negate()).toList());
            String storage = measuresStorage
                    ? "At rest      %s%n".formatted(StoredBytes.measureAfterCheckpoint(cluster, retainedCount))
                    : "";
            LoadReport report = run.awaitReport();
            Measurement measurement = new Measurement(
                    setup,
                    report,
                    host.summarizeMeasurement(),
                    monitor.summarizeSamples(),
                    faults == null ? null : faults.createReport());
            String summary =
                    host.formatSummary(report) + measurement.resources().formatLines() + storage;
            FaultBenchmarkReport faultReport = measurement.faults();
            System.out.printf(
                    "%n%s%n%s%s",
                    faultReport == null ? monitor.formatSamples() : faultReport.formatTable(),
                    report.toTable(),
                    summary);
            return new Result(measurement, summary);
        }
    }

    private String runUntilDestruction(
            LocalCluster cluster, Workload workload, ArchiveBenchmark archive, ToolCpus toolCpus, CpuSet allCpus)
            throws InterruptedException, IOException {
        Path schemaFile = shape.getSettings().schemaFile();
        toolCpus.otherThreads().pinCurrentProcess();
        try (LoadRun run =
                LoadRun.start(workload, cluster.createLoadOptions(System.out).withSenderCpus(toolCpus.senders()))) {
            run.awaitMeasurementStart();
            // At a random phase of the archive's interval.
            Thread.sleep(
                    workload.duration().minusMillis(ThreadLocalRandom.current().nextLong(1000, 2000)));
            allCpus.pinCurrentProcess();
            return archive.getMessages()
                    + archive.destroyAndRestore(
                            run,
                            schemaFile != null && Files.readString(schemaFile).contains("durability: archive"));
        }
    }

    /** Adds the seconds of the traffic that has just ended to those of the earlier rates. */
    private long countRetainedEvents(LoadRun run, Duration retention) {
        List<LoadReport.Second> seconds = run.getTimeSeries();
        long nowMillis = System.currentTimeMillis();
        for (LoadReport.Second second : seconds) {
            long endMillis = nowMillis - 1000L * Math.max(0, seconds.getLast().second() - 1 - second.second());
            eventCountByTime.merge(endMillis, second.count(), Long::sum);
        }
        long expiredMillis = retention.isZero() ? Integer.MIN_VALUE : nowMillis - retention.toMillis();
        return run.countPreloadedEvents(expiredMillis)
                + eventCountByTime.tailMap(expiredMillis, false).values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    private static void timeRestart(LocalCluster cluster) {
        cluster.killAllNodes();
        long startNanos = System.nanoTime();
        cluster.getNodes().forEach(node -> cluster.startNode(node.id()));
        cluster.waitUntilServing();
        System.out.printf(
                "Restart      all nodes serve after %s s%n",
                TextTable.formatDecimal((System.nanoTime() - startNanos) / 1e9));
    }

    private static void printSummary(List<Measurement> results) {
        TextTable table = new TextTable(
                "offered/s",
                "achieved/s",
                "p50 ms",
                "p99 ms",
                "p99.9 ms",
                "max ms",
                "late",
                "CPU us",
                "violations",
                "result");
        for (Measurement result : results) {
            LoadReport report = result.load();
            LoadReport.Latency latency = report.authorization();
            table.addRow(
                    Math.round(report.offeredRate()),
                    Math.round(report.achievedRate()),
                    TextTable.formatDecimal(latency.p50Ms()),
                    TextTable.formatDecimal(latency.p99Ms()),
                    TextTable.formatDecimal(latency.p999Ms()),
                    TextTable.formatDecimal(latency.maxMs()),
                    latency.lateCount(),
                    TextTable.formatDecimal(result.resources().cpuMicros()),
                    report.violationCount(),
                    result.describeVerdict());
        }
        long sustainedRate = results.stream()
                .filter(Measurement::holdsRate)
                .mapToLong(result -> Math.round(result.load().offeredRate()))
                .max()
                .orElse(0);
        System.out.print(table.formatTable());
        System.out.println("sustained rate: " + sustainedRate + " authorizations/s");
    }
}
