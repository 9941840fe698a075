package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.ClusterShapeOptions;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.cluster.ClusterPlan;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.cluster.ToolCpus;
import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.IdlePoller;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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

    private record Result(LoadReport report, double cpuMicrosPerAuthorization) {
        boolean isSustained() {
            return report.limitHeld() && report.valid() && report.violationCount() == 0;
        }

        String describeVerdict() {
            if (report.violationCount() > 0) {
                return "wrong answers";
            }
            return (report.limitHeld() ? "limit held" : "limit missed") + (report.valid() ? "" : "; generator late");
        }
    }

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

    @Option(names = "--zone-rtt", paramLabel = "DURATION", description = "Between zones (default: 2ms).")
    private Duration zoneRoundTrip = ClusterCommand.DEFAULT_ZONE_ROUND_TRIP;

    @Option(names = "--loopback", description = "Do not use the zone lab.")
    private boolean usesLoopback;

    // Removes the wake-up time of halted virtual CPUs from the latency tail.
    // Off by default: it keeps every CPU busy, which slows down whatever else the machine runs and hides the CPU time
    // that a hypervisor reports. Turn on in a virtual machine that runs nothing else.
    // Measurements: journal/zone-lab.md.
    @Option(names = "--poll-idle-cpus", description = "Keep idle CPUs from halting.")
    private boolean pollsIdleCpus;

    @Option(names = "--zone-down", description = "Kill the nodes of the last zone when the warm-up starts.")
    private boolean killsZone;

    @Option(names = "--time-restart", description = "After the traffic, kill all nodes and time their restart.")
    private boolean timesRestart;

    @Option(names = "--data-directory", paramLabel = "D", description = "Holds the nodes' files (default: clusters/).")
    private @Nullable Path dataDirectory;

    @Override
    public Integer call() throws InterruptedException {
        List<Workload> workloads = rates.isEmpty()
                ? List.of(workloadOptions.loadWorkload(null))
                : rates.stream().map(workloadOptions::loadWorkload).toList();

        Path parentDirectory = Objects.requireNonNullElse(
                dataDirectory, Installation.findInstallation().getDefaultDataDirectory());
        List<Result> results = new ArrayList<>();
        String setup;
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(parentDirectory);
                IdlePoller _ = pollsIdleCpus ? new IdlePoller() : null) {
            CpuSet allCpus = CpuSet.getAllowedCpus();
            LocalCluster cluster = temporaryCluster.startCluster(resolveSettings(allCpus));
            ToolCpus toolCpus = ToolCpus.divideCpus(cluster.getRemainingCpus());
            toolCpus.otherThreads().pinCurrentProcess();
            setup = describeCluster(cluster.getState().plan(), allCpus) + "; " + temporaryCluster.describeNetwork();
            System.out.println(setup);
            for (Workload workload : workloads) {
                results.add(runWorkload(cluster, workload, toolCpus.senders()));
            }
            if (timesRestart) {
                timeRestart(cluster);
            }
        }
        System.out.printf("%n%s%n", setup);
        printSummary(results);
        return results.stream().allMatch(result -> result.report().violationCount() == 0)
                ? ExitCode.OK
                : ExitCode.SOFTWARE;
    }

    // Nodes are pinned by default if that leaves as many CPUs to the generator and the delay line as one node has.
    private ClusterSettings resolveSettings(CpuSet allCpus) {
        ClusterSettings settings = shape.getSettings().withZoneRoundTrip(usesLoopback ? null : zoneRoundTrip);
        int nodeCount = Objects.requireNonNullElse(settings.nodeCount(), ClusterLayout.ZONE_COUNT);
        return settings.cpusPerNode() == null && allCpus.getCount() >= (nodeCount + 1) * DEFAULT_CPUS_PER_NODE
                ? settings.withCpusPerNode(DEFAULT_CPUS_PER_NODE)
                : settings;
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
                        pollsIdleCpus ? ", idle polling" : "");
    }

    private Result runWorkload(LocalCluster cluster, Workload workload, CpuSet senderCpus) throws InterruptedException {
        System.out.printf("%nOffering %.0f authorizations/s%n", workload.rate());
        ResourceMonitor monitor = new ResourceMonitor(cluster, workload.rate());
        LoadOptions options = cluster.createLoadOptions(System.out).withSenderCpus(senderCpus);
        try (LoadRun run = LoadRun.start(workload, options)) {
            Predicate<LocalNode> isKilled =
                    node -> killsZone && node.zone().equals(cluster.getZones().getLast());
            cluster.getNodes().stream().filter(isKilled).forEach(node -> cluster.killNode(node.id()));
            run.awaitMeasurementStart();
            monitor.recordSamples(workload.duration());
            run.awaitTrafficEnd();
            // Reports a node that crashed, with its log, before the directory is deleted.
            cluster.waitUntilServing(
                    cluster.getNodes().stream().filter(isKilled.negate()).toList());
            LoadReport report = run.awaitReport();
            System.out.printf("%n%s%n%s", monitor.formatSamples(), report.toTable());
            return new Result(report, monitor.getMicrosPerAuthorization());
        }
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

    private static void printSummary(List<Result> results) {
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
        for (Result result : results) {
            LoadReport report = result.report();
            LoadReport.Latency latency = report.authorization();
            table.addRow(
                    Math.round(report.offeredRate()),
                    Math.round(report.achievedRate()),
                    TextTable.formatDecimal(latency.p50Ms()),
                    TextTable.formatDecimal(latency.p99Ms()),
                    TextTable.formatDecimal(latency.p999Ms()),
                    TextTable.formatDecimal(latency.maxMs()),
                    latency.lateCount(),
                    TextTable.formatDecimal(result.cpuMicrosPerAuthorization()),
                    report.violationCount(),
                    result.describeVerdict());
        }
        long sustainedRate = results.stream()
                .filter(Result::isSustained)
                .mapToLong(result -> Math.round(result.report().offeredRate()))
                .max()
                .orElse(0);
        System.out.print(table.formatTable());
        System.out.println("sustained rate: " + sustainedRate + " authorizations/s");
    }
}
