package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the files in {@code workloads/} against real nodes with {@code examples/fraud-rules.yaml}. */
@Tag("extended")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WorkloadShapesTest {
    private static final Path WORKLOADS = Path.of("../workloads");
    private static final Path SCHEMA = Path.of("../examples/fraud-rules.yaml");

    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = new LocalCluster(directory);
        cluster.startCluster(ClusterSettings.DEFAULTS.withShardCount(1).withSchemaFile(SCHEMA));
    }

    @AfterAll
    void deleteCluster() {
        cluster.deleteCluster();
    }

    private static LoadRun startRun(LocalCluster target, String fileName, Map<String, String> overrides) {
        Map<String, String> parameters = new HashMap<>(
                Map.of("rate", "1000", "ramp_up", "0s", "warmup", "0s", "duration", "1s", "connection_count", "9"));
        parameters.putAll(overrides);
        return LoadRun.start(
                Workload.load(WORKLOADS.resolve(fileName), parameters),
                target.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())));
    }

    private LoadReport runWorkload(String fileName, Map<String, String> overrides) throws InterruptedException {
        try (LoadRun run = startRun(cluster, fileName, overrides)) {
            return run.awaitReport();
        }
    }

    static Stream<String> listFileNames() {
        return Stream.of(WORKLOADS.toFile().list())
                .filter(name -> name.endsWith(".yaml"))
                .sorted();
    }

    @ParameterizedTest
    @MethodSource("listFileNames")
    void verifiesEveryWorkload(String fileName) throws InterruptedException {
        LoadReport report = runWorkload(fileName, Map.of());

        assertThat(report.violations()).isEmpty();
        assertThat(report.verification().cardAnswerCount()).isPositive();
    }

    @Test
    void preloadsAWindowWhoseEventsAreVerifiedAndRefunded() throws InterruptedException {
        LoadReport report = runWorkload(
                "peak.yaml",
                Map.of(
                        "preload",
                        "true",
                        "rate",
                        "100",
                        "duration",
                        "3s",
                        "refund_ratio",
                        "0.5",
                        "old_refund_share",
                        "1"));

        assertThat(report.violations()).isEmpty();
        assertThat(report.verification().eventCount()).isGreaterThan(100 * 300);
        assertThat(report.verification().merchantAnswerCount()).isPositive();
        assertThat(report.verification().approvedRefundCount()).isPositive();
    }

    @Test
    void sendsMostRequestsFromTheZoneWithTheHighestWeight() throws InterruptedException {
        Map<String, LoadReport.Latency> latencyByZone =
                runWorkload("uneven-zones.yaml", Map.of()).authorizationByZone();

        assertThat(latencyByZone.get("a").count())
                .isGreaterThan(4 * latencyByZone.get("c").count());
    }

    @Test
    void findsApprovalsAboveALimitThatIsLowerThanTheClusters() throws InterruptedException {
        assertThat(runWorkload("guarded-appends.yaml", Map.of("daily_limit", "50000"))
                        .violationCountByKind())
                .containsKey(ViolationKind.UNJUSTIFIED_APPROVAL)
                .doesNotContainKey(ViolationKind.UNJUSTIFIED_DECLINE);
    }

    @Test
    void usesUpTheChargeThatAllZonesRefund() throws InterruptedException {
        LoadReport.Verification verified = runWorkload(
                        "refund-races.yaml", Map.of("refund_ratio", "0.2", "hot_refund_share", "1", "duration", "3s"))
                .verification();

        assertThat(verified.approvedRefundCount()).isBetween(verified.refundCount() / 5, verified.refundCount() - 1);
    }

    @Test
    void retriesShortTimeoutsUntilAStallEnds() throws InterruptedException {
        Map<String, String> overrides =
                Map.of("attempt_timeout", "100ms", "max_attempt_count", "100", "timeout", "20s");
        try (LoadRun run = startRun(cluster, "short-timeouts.yaml", overrides)) {
            run.awaitMeasurementStart();
            cluster.getNodes().forEach(node -> cluster.pauseNode(node.id()));
            Thread.sleep(500);
            cluster.getNodes().forEach(node -> cluster.resumeNode(node.id()));
            LoadReport report = run.awaitReport();

            assertThat(report.violations()).isEmpty();
            assertThat(report.errorCountByCode()).isEmpty();
            assertThat(report.authorization().maxMs()).isGreaterThan(400);
        }
    }

    @Test
    void refusesRequestsBeyondMaxInFlightInsteadOfRepeatingThem() throws InterruptedException {
        Map<String, String> overrides = Map.of(
                "attempt_timeout",
                "100ms",
                "max_attempt_count",
                "100",
                "max_in_flight",
                "90",
                "duration",
                "3s",
                "card_read_ratio",
                "0",
                "merchant_read_ratio",
                "0",
                "refund_ratio",
                "0");
        cluster.waitUntilServing();
        try (LoadRun run = startRun(cluster, "short-timeouts.yaml", overrides)) {
            cluster.getNodes().forEach(node -> cluster.pauseNode(node.id()));
            Thread.sleep(4000);
            long endedCount = run.finishInterval().requestCount();
            cluster.getNodes().forEach(node -> cluster.resumeNode(node.id()));
            LoadReport report = run.awaitReport();

            assertThat(report.authorization().count() - endedCount).isLessThanOrEqualTo(90);
            assertThat(report.violations()).isEmpty();
        }
    }

    @Test
    void resolvesEveryWriteAfterAnOutageThatOutlastsTheAuditTimeout() throws InterruptedException {
        // The stream has no retention, but this parameter makes the generator resolve outcomes during the traffic.
        Map<String, String> overrides =
                Map.of("retention", "10m", "rate", "300", "timeout", "500ms", "audit_timeout", "4s", "duration", "12s");
        try (LoadRun run = startRun(cluster, "peak.yaml", overrides)) {
            run.awaitMeasurementStart();
            cluster.getNodes().forEach(node -> cluster.pauseNode(node.id()));
            Thread.sleep(7000);
            cluster.getNodes().forEach(node -> cluster.resumeNode(node.id()));
            LoadReport report = run.awaitReport();

            assertThat(report.violations()).isEmpty();
            assertThat(report.verification().unknownOutcomeCount()).isPositive();
        }
    }

    @Test
    void resolvesUnknownOutcomesAndRefundsChargesBeforeTheyExpire(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path schema = Files.writeString(
                directory.resolve("retention.yaml"),
                PaymentsSchema.addRetention(Files.readString(SCHEMA), Duration.ofSeconds(8)));
        LocalCluster retaining = new LocalCluster(directory.resolve("cluster"));
        Map<String, String> overrides = Map.of(
                "retention",
                "8s",
                "duration",
                "11s",
                "timeout",
                "500ms",
                "max_clock_skew",
                "4s",
                "max_late_event_age",
                "300ms",
                "refund_ratio",
                "0.1");
        try {
            retaining.startCluster(ClusterSettings.DEFAULTS.withShardCount(1).withSchemaFile(schema));
            try (LoadRun run = startRun(retaining, "peak.yaml", overrides)) {
                run.awaitMeasurementStart();
                retaining.getNodes().forEach(node -> retaining.pauseNode(node.id()));
                Thread.sleep(700);
                retaining.getNodes().forEach(node -> retaining.resumeNode(node.id()));
                LoadReport report = run.awaitReport();

                assertThat(report.violations()).isEmpty();
                assertThat(report.verification().unknownOutcomeCount()).isPositive();
                assertThat(report.verification().approvedRefundCount()).isGreaterThan(100);
            }
        } finally {
            retaining.deleteCluster();
        }
    }
}
