package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code velocity demo}. */
@Command(
        name = "demo",
        description = "Run three nodes through a fraud burst, a refund race and a crash, and verify every answer.")
public final class DemoCommand implements Callable<Integer> {
    private static final int KILLED_NODE_ID = 1;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(5);
    private static final int PHASE_COUNT = 3;
    private static final int RATE_PER_CPU = 250;
    private static final int MAX_DEFAULT_RATE = 2000;

    @Option(names = "--rate", paramLabel = "N", description = "Authorizations per second (default: from the CPUs).")
    private int rate =
            Math.min(MAX_DEFAULT_RATE, RATE_PER_CPU * Runtime.getRuntime().availableProcessors());

    @Override
    public Integer call() throws InterruptedException {
        Workload workload = Workload.load(
                null,
                Map.of(
                        "rate",
                        Integer.toString(rate),
                        "verified_rate",
                        Integer.toString(Math.max(1, 2 * rate)),
                        "warmup",
                        "2s",
                        "duration",
                        PHASE_DURATION.multipliedBy(PHASE_COUNT).toSeconds() + "s",
                        "connection_count",
                        "9",
                        "refund_ratio",
                        "0.05"));
        LoadReport report;
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(Path.of(System.getProperty("java.io.tmpdir")))) {
            System.out.println("1. Starting three nodes, one in each of the zones a, b and c");
            LocalCluster cluster = temporaryCluster.startCluster(ClusterSettings.DEFAULTS
                    .withShardCount(1)
                    .withZoneRoundTrip(ClusterCommand.DEFAULT_ZONE_ROUND_TRIP));
            System.out.println("   Network: " + temporaryCluster.describeNetwork());
            try (DemoScenarios scenarios = new DemoScenarios(cluster)) {
                System.out.printf("%n2. Fraud burst%n");
                scenarios.runFraudBurst();
                System.out.printf("%n3. Refund race%n");
                scenarios.runRefundRace();
            }
            System.out.printf(
                    "%n4. Card traffic at %s authorizations/s, with reads, bursts and racing refunds%n", rate);
            report = runTrafficWithCrash(cluster, workload);
        }
        printReport(report);
        return report.violationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static LoadReport runTrafficWithCrash(LocalCluster cluster, Workload workload) throws InterruptedException {
        PrintStream noProgress = new PrintStream(OutputStream.nullOutputStream());
        try (LoadRun run = LoadRun.start(workload, cluster.createLoadOptions(noProgress))) {
            run.awaitMeasurementStart();
            Thread.sleep(PHASE_DURATION);
            System.out.printf("   Killing node %s with SIGKILL%n", KILLED_NODE_ID);
            cluster.killNode(KILLED_NODE_ID);
            Thread.sleep(PHASE_DURATION);
            System.out.printf("   Restarting node %s%n", KILLED_NODE_ID);
            cluster.startNode(KILLED_NODE_ID);
            cluster.waitUntilServing();
            System.out.printf("   Node %s has caught up and serves again%n", KILLED_NODE_ID);
            return run.awaitReport();
        }
    }

    private static void printReport(LoadReport report) {
        System.out.printf("%n5. Latency, including the crash and the restart%n");
        TextTable table = new TextTable("   request", "count", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
        addLatencyRow(table, "authorization", report.authorization());
        addLatencyRow(table, "read", report.read());
        addLatencyRow(table, "refund", report.refund());
        System.out.print(table.formatTable());
        System.out.printf("   Longest time without an answer from a partition: %.0f ms%n", report.longestGapMs());

        LoadReport.Verification verification = report.verification();
        System.out.printf(
                "%n6. Checked against a brute-force model: %s events, %s card answers, %s merchant answers, %s refunds%n",
                verification.eventCount(),
                verification.cardAnswerCount(),
                verification.merchantAnswerCount(),
                verification.refundCount());
        report.violations().forEach(violation -> System.out.println("   " + violation));
        System.out.println(
                report.violationCount() == 0
                        ? "   PASSED with 0 violations: no event lost or counted twice, no stale read, no double refund"
                        : "   FAILED with %s violations".formatted(report.violationCount()));
    }

    private static void addLatencyRow(TextTable table, String request, LoadReport.Latency latency) {
        table.addRow(
                "   " + request,
                latency.count(),
                TextTable.formatDecimal(latency.p50Ms()),
                TextTable.formatDecimal(latency.p99Ms()),
                TextTable.formatDecimal(latency.p999Ms()),
                TextTable.formatDecimal(latency.maxMs()));
    }
}
