package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Grows and shrinks a cluster of real processes with the operator's commands. */
@Tag("extended")
class ScalingTest {
    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    @Test
    void growsToTwelveNodesAndShrinksToThreeOthersUnderLoadWithKillsInMidMove() throws Exception {
        runCommand("cluster start --shards 1 --partitions 12", directory).getOutput();
        runCommand("append transactions card=c1 merchant=first amount=700 --id e1", directory)
                .getOutput();
        assertThat(runCommand("node drain 1", directory).getError()).contains("last active node of zone a");
        assertThat(runCommand("node safe-to-stop 1", directory).getOutput()).contains("safe to stop");
        CommandResult refusal = runCommand("node safe-to-stop 1 2", directory);
        assertThat(refusal.exitStatus()).isEqualTo(1);
        assertThat(refusal.output()).contains("would lose their majority: their replicas on nodes [1, 2");

        LocalCluster cluster = new LocalCluster(directory);
        Workload workload = Workload.load(
                null,
                Map.of(
                        "rate",
                        "300",
                        "warmup",
                        "0s",
                        "duration",
                        "10m",
                        "connection_count",
                        "9",
                        "refund_ratio",
                        "0.1"));
        try (LoadRun run =
                LoadRun.start(workload, cluster.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())))) {
            run.awaitMeasurementStart();
            growAndShrink(cluster);
            run.stopTraffic();
            LoadReport report = run.awaitReport();
            assertThat(report.violations()).isEmpty();
            assertThat(report.verification().approvedRefundCount()).isPositive();
        }

        runCommand("cluster stop", directory).getOutput();
        runCommand("cluster start", directory).getOutput();
        assertFirstEventIsReadable(cluster.getNodes().getFirst());
    }

    private void growAndShrink(LocalCluster cluster) throws IOException {
        runCommand("cluster start --nodes 6", directory).getOutput();
        assertReplicaCounts(runCommand("rebalance --json", directory).getJson(), 6);
        LocalNode gateway = cluster.getNodes().get(3);
        assertFirstEventIsReadable(gateway);
        assertThat(runCommand("node remove 1", directory).getError()).contains("node 1 holds");

        runCommand("node add --count 6 --no-wait", directory).getOutput();
        cluster.killNode(1);
        runCommand("cluster start", directory).getOutput();
        assertReplicaCounts(runCommand("rebalance --json", directory).getJson(), 12);

        // The first three nodes, which the clients were given, are among those that leave.
        String leavingIds = cluster.getNodes().stream()
                .filter(node -> !cluster.getNodes().subList(3, 6).contains(node))
                .map(node -> " " + node.id())
                .reduce("", String::concat);
        assertThat(runCommand("node drain --json --no-wait" + leavingIds, directory)
                        .getJson()
                        .at("/planned_moves"))
                .isNotEmpty();
        int killedNodeId = cluster.getNodes().get(4).id();
        cluster.killNode(killedNodeId);
        assertThat(runCommand("node safe-to-stop " + gateway.id(), directory).output())
                .contains("not safe");
        runCommand("cluster start", directory).getOutput();
        runCommand("node drain" + leavingIds, directory).getOutput();
        assertReplicaCounts(
                runCommand("node remove --json" + leavingIds, directory).getJson(), 3);
        assertFirstEventIsReadable(gateway);

        cluster.killNode(killedNodeId);
        assertReplicaCounts(
                runCommand("node replace --json " + killedNodeId, directory).getJson(), 3);
    }

    /** Load can shift a replica between the nodes of a zone. */
    private static void assertReplicaCounts(JsonNode placement, int nodeCount) {
        assertThat(placement.at("/remaining_move_count").asInt()).isZero();
        assertThat(placement.at("/nodes"))
                .hasSize(nodeCount)
                .allMatch(node -> Math.abs(node.at("/replica_count").asInt() - 36 / nodeCount) <= 1);
    }

    private static void assertFirstEventIsReadable(LocalNode node) throws IOException {
        URI uri = URI.create(node.httpUrl() + "/v1/streams/transactions/keys/card/c1/events/e1?timeout_ms=30000");
        try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            assertThat(JsonMapper.shared().readTree(body).at("/fields/amount").asInt())
                    .isEqualTo(700);
        }
    }
}
