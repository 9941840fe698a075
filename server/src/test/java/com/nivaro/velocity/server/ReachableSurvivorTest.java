package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Accepted data loss beside a survivor that receives the messages of its peers, but cannot send any to them. */
@Tag("extended")
final class ReachableSurvivorTest {
    private static final String STREAM = "transactions";
    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2);

    @TempDir
    Path directory;

    @Test
    void keepsTheWritesOfASurvivorIfTheLostNodesStartAtNewAddresses() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.append(
                        STREAM,
                        Event.withId("charge")
                                .with("card", "card-1")
                                .with("merchant", "shop")
                                .with("amount", 1));
                client.read(STREAM, "card", "card-1", ReadOptions.DEFAULTS.withPinnedNode(3));
            }
            LOST_NODE_IDS.forEach(cluster::stopNode);
            for (int nodeId : LOST_NODE_IDS) {
                cluster.deleteMarker(nodeId);
                cluster.deleteData(nodeId, "");
                configureNewAddresses(cluster, nodeId);
                cluster.startNode(nodeId);
            }

            try (VelocityClient client = VelocityClient.builder()
                    .servers("127.0.0.1:" + getNewPort(cluster, 1))
                    .timeout(Duration.ofMinutes(1))
                    .connect()) {
                for (int nodeId : LOST_NODE_IDS) {
                    sendUncheckedCommand(cluster, client.getLayout(), nodeId);
                }

                InProcessCluster.waitUntil("every lost replica waits for node 3", () -> {
                    List<ClusterStatus.Replica> replicas = client.getStatus().partitions().stream()
                            .flatMap(partition -> partition.replicas().stream())
                            .filter(replica -> LOST_NODE_IDS.contains(replica.nodeId()))
                            .toList();
                    assertThat(replicas).as("no lost replica serves").noneMatch(ClusterStatus.Replica::isCurrent);
                    return replicas.stream()
                            .allMatch(replica -> replica.problem().contains("nodes [3], which are running"));
                });

                cluster.stopNode(3);
                configureNewAddresses(cluster, 3);
                cluster.startNode(3);
                InProcessCluster.waitUntil(
                        "the cluster is healthy", () -> client.getStatus().isHealthy());
                assertThat(client.readEvent(STREAM, "card-1", "charge", ReadOptions.DEFAULTS)
                                .event())
                        .isNotNull();
            }
        }
    }

    @Test
    void reportsAPeerThatRefusesItsLinkAsRunning() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            configureNewAddresses(cluster, 3);
            Files.writeString(
                    cluster.getConfigFile(3),
                    Files.readString(cluster.getConfigFile(3)).replace("zone: c", "zone: d"));
            cluster.startNode(1);
            cluster.startNode(3);

            try (VelocityClient client = VelocityClient.builder()
                    .servers("127.0.0.1:" + cluster.getPort(1))
                    .timeout(Duration.ofMinutes(1))
                    .connect()) {
                InProcessCluster.waitUntil(
                        "node 1 reports node 3 as running",
                        () -> client.getStatus().nodes().getFirst().counters().containsKey("running_node_3"));
                assertThat(client.getStatus().nodes().getFirst().counters())
                        .containsKey("unreachable_node_3")
                        .doesNotContainKey("running_node_2");
            }
        }
    }

    /** Accepts data loss without the client's check, which leaves the check for survivors to the node. */
    private static void sendUncheckedCommand(InProcessCluster cluster, ClusterLayout layout, int nodeId)
            throws IOException {
        int shardCount = cluster.loadConfig(nodeId).shardCount();
        for (int group : layout.streamGroups().toArray()) {
            ByteWriter frames = RawConnection.createClientHello("", layout.getShardIndex(group, nodeId, shardCount));
            int prefixOffset = FrameType.ACCEPT_DATA_LOSS.beginFrame(frames);
            frames.writeVarLong(1).writeVarLong(group).writeVarLong(60_000).endLengthPrefix(prefixOffset);
            try (Socket socket = RawConnection.openSocket(getNewPort(cluster, nodeId), frames)) {
                RawConnection.readFrame(socket);
                assertThat(RawConnection.readResponse(socket).readByte()).isEqualTo(Responses.STATUS_OK);
            }
        }
    }

    private static int getNewPort(InProcessCluster cluster, int nodeId) {
        return cluster.getPort(nodeId + 3);
    }

    private static void configureNewAddresses(InProcessCluster cluster, int nodeId) throws IOException {
        String settings = Files.readString(cluster.getConfigFile(nodeId));
        for (int lostNodeId : LOST_NODE_IDS) {
            settings = settings.replace(":" + cluster.getPort(lostNodeId), ":" + getNewPort(cluster, lostNodeId));
        }
        Files.writeString(cluster.getConfigFile(nodeId), settings);
    }
}
