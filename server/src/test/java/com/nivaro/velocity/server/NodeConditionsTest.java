package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitForProblem;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.StopSafety;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes report what keeps them from serving with another zone. */
@Tag("extended")
final class NodeConditionsTest {
    @AutoClose
    private InProcessCluster cluster;

    @BeforeEach
    void configureCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "shutdown_delay: 5s\n");
    }

    @Test
    void reportsAWrongClockAStoppingNodeAndItsSilence() throws Exception {
        cluster.setClockOffset(1, Duration.ofMinutes(-1));
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitForProblem(client, "the clock of node 1");

            waitUntil("node 3 is ready", () -> isReady(3));
            // Only a node that is probed periodically delays its stop.
            Thread.sleep(600);
            waitUntil("node 3 is ready", () -> isReady(3));
            CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNode(3));
            waitForProblem(client, "node 3 is stopping");
            stop.get();

            waitUntil("node 2 gets no input from node 3", () -> {
                ClusterStatus.Node node = client.getStatus().nodes().get(1);
                return node.counters().containsKey("unreachable_node_3");
            });
        }
    }

    @Test
    void isReadyWithoutReplicasOnlyWhileItReachesAnOwner() throws IOException {
        cluster.startAllNodes();
        NodeAddress added = cluster.configureJoiningNode(4);
        try (VelocityClient client = cluster.connectClient()) {
            client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(added), List.of(4)), false);
            cluster.startNode(4);
            waitUntil("node 4 is ready", () -> isReady(4));
            assertThat(client.getMetadata().layout().getPartitions(4, 0, 1)).isEmpty();
        }
        InProcessCluster.NODE_IDS.forEach(cluster::stopNode);
        waitUntil("node 4 is not ready", () -> !isReady(4));
    }

    /** Opening a FIFO that has no reader blocks, as does a write to a disk that hangs. */
    @Test
    void reportsADiskThatHangsWhileTheClusterIsIdle() throws Exception {
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
            Path probeFile = cluster.getConfigFile(2).resolveSibling("data-2/probe");
            Path fifo = probeFile.resolveSibling("fifo");
            assertThat(DiskFailureTest.runProgram("mkfifo", fifo.toString())).isTrue();
            Files.move(fifo, probeFile, StandardCopyOption.ATOMIC_MOVE);
            try {
                waitForProblem(client, "node 2 cannot sync");
                assertThat(findObstacles(client, 3)).isNotEmpty();
                waitUntil("node 2 can stop", () -> findObstacles(client, 2).isEmpty());
            } finally {
                try (var _ = FileChannel.open(probeFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    Files.delete(probeFile);
                }
            }
            waitUntil("the cluster is healthy again", () -> client.getStatus().isHealthy());
        }
    }

    private static List<String> findObstacles(VelocityClient client, int nodeId) {
        return new StopSafety(client.getLayout(), client.getStatus()).findObstacles(List.of(nodeId));
    }

    private boolean isReady(int nodeId) {
        try {
            var url = URI.create("http://127.0.0.1:" + cluster.getHttpPort(nodeId) + "/readyz")
                    .toURL();
            return ((HttpURLConnection) url.openConnection()).getResponseCode() == 200;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
