package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.cli.preload.WindowPreloadCommand;
import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs {@code workloads/scorer/} against real nodes. */
@Tag("extended")
class ScorerWorkloadTest {
    private static final Path SCORER_DIRECTORY = Path.of("../workloads/scorer");

    @TempDir
    Path directory;

    /** The limits are low enough for both to decline charges. */
    private LoadReport runScorer(String schemaName, String declinedField) throws IOException, InterruptedException {
        String schema = Files.readString(SCORER_DIRECTORY.resolve(schemaName))
                .replace("default: 10000000", "default: 100000")
                .replace("default: 30000000", "default: 150000")
                .replace("default: 2000", "default: 20")
                .replace("on_decline: {declined:", "on_decline: {" + declinedField + ":");
        Workload workload = Workload.load(
                SCORER_DIRECTORY.resolve("workload.yaml"),
                Map.of(
                        "rate",
                        "300",
                        "card_count",
                        "60",
                        "merchant_count",
                        "200",
                        "ramp_up",
                        "0s",
                        "warmup",
                        "0s",
                        "duration",
                        "4s",
                        "connection_count",
                        "9",
                        "timeout",
                        "20s",
                        "max_clock_skew",
                        "20s"));
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(directory)) {
            LocalCluster cluster = temporaryCluster.startCluster(ClusterSettings.DEFAULTS
                    .withShardCount(1)
                    .withSchemaFile(Files.writeString(directory.resolve("schema.yaml"), schema)));
            return LoadRun.execute(
                    workload, cluster.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())));
        }
    }

    @Test
    void usesTheSchemaOfTheExampleWithHigherLimits() throws IOException {
        String example = Files.readString(Path.of("../examples/scorer.yaml"));

        assertThat(Files.readString(SCORER_DIRECTORY.resolve("schema.yaml")))
                .endsWith(example.substring(example.indexOf("streams:"))
                        .replaceAll("(daily_limit: .*default: [0-9]+)", "$100"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"schema.yaml", "schema-0.3.0.yaml"})
    void matchesTheModelAfterNinetyDaysOfHistory(String schemaName) throws IOException, InterruptedException {
        LoadReport report = runScorer(schemaName, "declined");

        assertThat(report.violations()).isEmpty();
        assertThat(report.declinedShare()).isStrictlyBetween(0.0, 1.0);
        FeatureChecker.Counts counts =
                Objects.requireNonNull(report.verification().features());
        assertThat(counts.exactCount()).isGreaterThan(1000);
        assertThat(counts.verdictCount()).isGreaterThan(200);
    }

    @Test
    void startsFromPreloadedWindows() {
        Path workloadFile = SCORER_DIRECTORY.resolve("workload.yaml");
        try (TemporaryCluster temporaryCluster = new TemporaryCluster(directory)) {
            LocalCluster cluster = temporaryCluster.startCluster(
                    ClusterSettings.DEFAULTS.withShardCount(1).withSchemaFile(SCORER_DIRECTORY.resolve("schema.yaml")));
            cluster.killAllNodes();

            int exitCode = new CommandLine(new WindowPreloadCommand())
                    .execute(
                            "--directory=" + cluster.getDirectory(),
                            "--workload=" + workloadFile,
                            "--set=card_count=400");

            assertThat(exitCode).isZero();
            cluster.getNodes().forEach(node -> cluster.startNode(node.id()));
            cluster.waitUntilServing();
            // Card 2 is the first of its account. It is not verified, so its name is the same in every run.
            String card = new KeySpace(Workload.load(workloadFile, Map.of()), 0, 0).getCardNumber(2);
            try (VelocityClient client = cluster.connectClient(Duration.ofSeconds(60))) {
                Aggregates values = client.read("transactions", "card", "a" + card + "," + card)
                        .aggregates();
                assertThat(values.getLong("count_90d")).isBetween(178L, 180L);
                assertThat(values.getIncompleteNames()).isEmpty();
            }
        }
    }

    @Test
    void reportsAClusterThatCountsDeclinedChargesAsApproved() throws IOException, InterruptedException {
        assertThat(runScorer("schema.yaml", "fraud").violationCountByKind())
                .containsKeys(ViolationKind.WRONG_FEATURE, ViolationKind.UNJUSTIFIED_DECLINE);
    }
}
