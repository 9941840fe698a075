package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.network.peer.NodeHello;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose stored map lacks the only running node that has a newer one. */
@Tag("extended")
final class OutdatedMapTest {
    private static final String STREAM = "transactions";
    private static final List<Integer> COPIED_NODE_IDS = List.of(1, 2);
    private static final List<String> CARDS =
            IntStream.range(0, 20).mapToObj(index -> "card-" + index).toList();

    @TempDir
    Path directory;

    @Test
    void keepsTheWritesOfAConfiguredNodeThatJoinedAfterTwoDisksWereCopied() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            writeAfterCopiesAndStopCopiedNodes(cluster);
            for (int nodeId : COPIED_NODE_IDS) {
                configureReplacement(cluster, nodeId);
                startFromCopy(cluster, nodeId);
            }
            try (VelocityClient client = cluster.connectClient()) {
                InProcessCluster.waitUntil(
                        "the map has node 6",
                        () -> client.getStatus().nodes().stream().anyMatch(node -> node.id() == 6));
                cluster.acceptDataLoss(client);
                assertWritesAreStored(client);
            }
        }
    }

    @Test
    void keepsTheWritesOfALaterMemberThatIsNotConfigured() throws IOException, InterruptedException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            writeAfterCopiesAndStopCopiedNodes(cluster);
            for (int nodeId : COPIED_NODE_IDS) {
                startFromCopy(cluster, nodeId);
            }
            // Node 6 connects to both nodes in this time.
            Thread.sleep(Duration.ofSeconds(2));
            try (VelocityClient client = cluster.connectClient()) {
                InProcessCluster.waitUntil("every partition has an owner", () -> {
                    COPIED_NODE_IDS.forEach(nodeId -> client.acceptDataLossAsync(nodeId)
                            .exceptionally(_ -> null)
                            .join());
                    return client.getStatus().partitions().stream().allMatch(partition -> partition.ownerNodeId() > 0);
                });
                assertWritesAreStored(client);
            }
        }
    }

    /** The HELLO is that of release 0.2.0, which has no address from which to fetch the map. */
    @Test
    void refusesToAcceptDataLossWhileAnUnlistedMemberConnects() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startNode(1);
            cluster.configureJoiningNode(6);
            NodeConfig config = cluster.loadConfig(6);
            NodeHello hello = new NodeHello(
                    config,
                    NodeIdentity.fromConfig(config).computeClusterFingerprint(),
                    new ClusterView(cluster.loadConfig(1).createInitialMetadata(), config));
            var builder = VelocityClient.builder()
                    .servers("127.0.0.1:" + cluster.getPort(1))
                    .timeout(Duration.ofSeconds(1));

            try (VelocityClient client = builder.build()) {
                InProcessCluster.waitUntil(
                        "the command is refused",
                        () -> String.valueOf(catchThrowable(() -> {
                                    var frame = hello.createFrame(
                                            new Hello(Hello.Role.PEER, 0),
                                            1,
                                            processIds ->
                                                    processIds.writeLong(1).writeLong(0));
                                    try (Socket socket = RawConnection.openSocket(cluster.getPort(1), frame)) {
                                        assertThat(socket.getInputStream().readAllBytes())
                                                .isNotEmpty();
                                    }
                                    client.acceptDataLoss(1);
                                }))
                                .contains("nodes [6] are running"));

                InProcessCluster.waitUntil(
                        "the command succeeds", () -> catchThrowable(() -> client.acceptDataLoss(1)) == null);
            }
        }
    }

    private void writeAfterCopiesAndStopCopiedNodes(InProcessCluster cluster) throws IOException {
        cluster.startAllNodes();
        cluster.stopAllNodes();
        for (int nodeId : COPIED_NODE_IDS) {
            copyDisk(nodeId);
        }
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            replaceThirdNode(cluster, client);
            CARDS.forEach(card -> client.append(
                    STREAM,
                    Event.withId("charge")
                            .with("card", card)
                            .with("merchant", "shop")
                            .with("amount", 1)));
            CARDS.forEach(card -> client.read(STREAM, "card", card, ReadOptions.DEFAULTS.withPinnedNode(6)));
        }

        COPIED_NODE_IDS.forEach(cluster::stopNode);
    }

    private static void assertWritesAreStored(VelocityClient client) {
        assertThat(CARDS)
                .as("the cards with an acknowledged charge")
                .allMatch(card -> client.readEvent(STREAM, card, "charge", ReadOptions.DEFAULTS)
                                .event()
                        != null);
    }

    private static void replaceThirdNode(InProcessCluster cluster, VelocityClient client) throws IOException {
        NodeAddress replacement = cluster.configureJoiningNode(6);
        MetadataState planned =
                client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(replacement), List.of(3)), false);
        cluster.startNode(6);
        InProcessCluster.waitForMoves(client, planned);
        cluster.stopNode(3);
        client.submitMetadataCommand(new MetadataCommand.RemoveNodes(List.of(3)), false);
        InProcessCluster.waitUntil(
                "the cluster is healthy", () -> client.getStatus().isHealthy());
    }

    private void copyDisk(int nodeId) throws IOException {
        Path source = directory.resolve("data-" + nodeId);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, directory.resolve("copy-" + nodeId).resolve(source.relativize(path)));
            }
        }
    }

    private void startFromCopy(InProcessCluster cluster, int nodeId) throws IOException {
        cluster.deleteMarker(nodeId);
        cluster.deleteData(nodeId, "");
        Files.move(directory.resolve("copy-" + nodeId), directory.resolve("data-" + nodeId));
        cluster.startNode(nodeId);
    }

    private static void configureReplacement(InProcessCluster cluster, int nodeId) throws IOException {
        Path configFile = cluster.getConfigFile(nodeId);
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace("{id: 3,", "{id: 6,")
                        .replace(":" + cluster.getPort(3), ":" + cluster.getPort(6)));
    }
}
