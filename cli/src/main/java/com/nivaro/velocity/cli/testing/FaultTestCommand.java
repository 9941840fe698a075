package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.ClusterShapeOptions;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.cluster.ToolCpus;
import com.nivaro.velocity.testkit.faults.FaultKind;
import com.nivaro.velocity.testkit.faults.FaultReport;
import com.nivaro.velocity.testkit.faults.FaultSuite;
import com.nivaro.velocity.testkit.faults.OperationKind;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code velocity fault-test}. */
@Command(
        name = "fault-test",
        description = "Start a cluster, inject seeded random faults under load, and check recovery and every answer.")
public final class FaultTestCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "N", description = "Authorizations per second (default: 20000).")
    private String rate = "20000";

    @Option(
            names = "--faults",
            paramLabel = "NAME",
            split = ",",
            description = "The faults to inject; docs/internals/testing.md lists them (default: all).")
    private List<String> faultNames = new ArrayList<>();

    @Option(
            names = "--operations",
            paramLabel = "NAME",
            split = ",",
            description = "The operations that overlap with the faults (default: all, or none with --faults).")
    private List<String> operationNames = new ArrayList<>();

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "End once each fault has hit N times, if that is before --duration.")
    private int roundCount = FaultSuite.UNLIMITED_ROUND_COUNT;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private ClusterShapeOptions shape = new ClusterShapeOptions();

    @Option(names = "--loopback", description = "Do not use the zone lab, and leave the network faults out.")
    private boolean usesLoopback;

    @Option(names = "--data-directory", paramLabel = "D", description = "Holds the nodes' files (default: clusters/).")
    private @Nullable Path dataDirectory;

    @Option(names = "--json", description = "Print the result as JSON, and the progress on standard error.")
    private boolean isJson;

    @Override
    public Integer call() throws InterruptedException, IOException {
        if (roundCount < 1) {
            throw new IllegalArgumentException("rounds=%s is below 1".formatted(roundCount));
        }
        workloadOptions.addDefault("exclude_current_share", "0.25");
        workloadOptions.addDefault("audit_read_time", "0s");
        Workload workload = workloadOptions.loadWorkload(rate);
        List<FaultKind> kinds = faultNames.stream().map(FaultKind::parseName).toList();
        List<OperationKind> operationKinds = operationNames.isEmpty() && kinds.isEmpty()
                ? List.of(OperationKind.values())
                : operationNames.stream().map(OperationKind::parseName).toList();
        PrintStream progress = isJson ? System.err : System.out;
        Path parentDirectory = Objects.requireNonNullElse(
                dataDirectory, Installation.findInstallation().getDefaultDataDirectory());
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(parentDirectory)) {
            LocalCluster cluster = temporaryCluster.startCluster(
                    shape.getSettings().withZoneRoundTrip(usesLoopback ? null : ClusterCommand.DEFAULT_ZONE_ROUND_TRIP),
                    FaultSuite.createNodeSettings(workload));
            ToolCpus toolCpus = ToolCpus.divideCpus(cluster.getRemainingCpus());
            toolCpus.otherThreads().pinCurrentProcess();
            progress.printf(
                    "Seed %s, %s authorizations/s for %s s; %s%n",
                    workload.seed(), rate, workload.duration().toSeconds(), temporaryCluster.describeNetwork());
            FaultReport report = FaultSuite.runSuite(
                    cluster, workload, kinds, operationKinds, roundCount, toolCpus.senders(), progress);
            System.out.print(isJson ? report.toJson() + "\n" : "\n" + report.formatSummary());
            if (!report.passed()) {
                progress.println("The nodes' logs are in " + temporaryCluster.copyLogs());
            }
            return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
