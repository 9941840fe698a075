package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs real node processes, in the zone lab where one can be started. */
class EndToEndTest {
    private static final String APPEND = "append transactions card=c1 merchant=m1 amount=700 --id e1 --json";
    private static final String REFUND = "decide transactions refund amount=700 --key c1 --event-id e1 --json";

    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    @Test
    void countsEveryAcknowledgedEventOnceAfterOneNodeAndThenAllNodesAreKilled() throws InterruptedException {
        CommandResult start = runCommand("cluster start --shards 1 --network-namespaces --zone-rtt 2ms", directory);
        if (start.errorOutput().matches("(?s).*(need root|zone lab did not start).*")) {
            start = runCommand("cluster start --shards 1", directory);
        }
        assertThat(start.getOutput()).contains("http_url");
        JsonNode firstNode =
                JsonMapper.shared().readTree(directory.resolve("cluster.json")).at("/nodes/0");
        assertThat(firstNode.propertyNames()).contains("id", "zone", "pid", "address", "http_url", "data_directory");
        assertThat(runCommand(APPEND, directory)
                        .getJson()
                        .at("/aggregates/count_5m")
                        .asInt())
                .isOne();
        assertNewEventIsApplied();
        assertThat(runCommand(REFUND + " --idempotency-key r1", directory)
                        .getJson()
                        .at("/outcome")
                        .asString())
                .isEqualTo("approved");
        // Each new client replaces its seed connections while their answers are still arriving.
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(runCommand("status", directory).getOutput()).doesNotContain("unreachable");
        }
        assertThat(runCommand("checkpoint", directory).getOutput()).contains("checkpointed");

        LocalCluster cluster = new LocalCluster(directory);
        LoadReport report = runLoadWithCrashes(cluster);
        assertThat(report.violations()).isEmpty();
        assertThat(report.verification().eventCount()).isPositive();
        assertThat(report.verification().approvedRefundCount()).isPositive();

        assertFirstEventAndRefundSurvived();
        assertThat(runCommand("cluster start --partitions 7", directory).getError())
                .contains("differs");
        runCommand("cluster stop", directory).getOutput();
        assertThat(cluster.getNodes()).noneMatch(node -> node.getProcess().isRunning());

        cluster.wipeData(2);
        runCommand("cluster start", directory).getOutput();
        assertFirstEventAndRefundSurvived();
    }

    /** A cold node can stall for so long that the client sends an event twice, which is then answered as a duplicate. */
    private void assertNewEventIsApplied() {
        String append = "append transactions card=other merchant=other amount=1 --json --id ";
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> runCommand(append + UUID.randomUUID(), directory)
                                .getJson()
                                .at("/status")
                                .asString()
                                .equals("applied")))
                .isTrue();
    }

    private LoadReport runLoadWithCrashes(LocalCluster cluster) throws InterruptedException {
        Workload workload = Workload.load(
                null,
                Map.of(
                        "rate",
                        "500",
                        "warmup",
                        "0s",
                        "duration",
                        "12s",
                        "connection_count",
                        "9",
                        "refund_ratio",
                        "0.1"));
        try (LoadRun run =
                LoadRun.start(workload, cluster.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())))) {
            run.awaitMeasurementStart();
            LocalNode runningNode = cluster.getNode(1);
            cluster.killNode(2);
            Thread.sleep(Duration.ofSeconds(1));
            runCommand("cluster start", directory).getOutput();
            assertThat(cluster.getNode(1)).isEqualTo(runningNode);
            Thread.sleep(Duration.ofSeconds(1));
            cluster.killAllNodes();
            runCommand("cluster start", directory).getOutput();
            return run.awaitReport();
        }
    }

    private void assertFirstEventAndRefundSurvived() {
        JsonNode duplicate = runCommand(APPEND, directory).getJson();
        assertThat(duplicate.at("/status").asString()).isEqualTo("duplicate");
        String readMerchant = "get transactions merchant m1 --min-position "
                + duplicate.at("/token").asString();
        assertThat(runCommand(readMerchant, directory).getOutput()).contains("count_5m: 1\n", "spend_5m: 700\n");
        assertThat(runCommand("get transactions card c1 --event-id e1", directory)
                        .getOutput())
                .contains("refunded: 700\n");
        assertThat(runCommand(REFUND + " --idempotency-key r1", directory)
                        .getJson()
                        .at("/replayed")
                        .asBoolean())
                .isTrue();
        assertThat(runCommand(REFUND + " --idempotency-key r2", directory)
                        .getJson()
                        .at("/outcome")
                        .asString())
                .isEqualTo("declined");
        assertThat(runCommand(APPEND.replace("700", "1.5"), directory).getError())
                .contains("invalid_input", "amount");
        assertThat(runCommand("status --json", directory).getJson().at("/nodes"))
                .hasSize(3);
    }
}
