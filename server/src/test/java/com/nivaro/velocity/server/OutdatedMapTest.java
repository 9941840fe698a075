package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    @TempDir
    Path directory;

    @Test
    void keepsTheWritesOfAConfiguredNodeThatJoinedAfterTwoDisksWereCopied() throws IOException {
        List<String> cards =
                IntStream.range(0, 20).mapToObj(index -> "card-" + index).toList();
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            cluster.stopAllNodes();
            for (int nodeId : COPIED_NODE_IDS) {
                copyDisk(nodeId);
            }
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                replaceThirdNode(cluster, client);
                cards.forEach(card -> client.append(
                        STREAM,
                        Event.withId("charge")
                                .with("card", card)
                                .with("merchant", "shop")
                                .with("amount", 1)));
                cards.forEach(card -> client.read(STREAM, "card", card, ReadOptions.DEFAULTS.withPinnedNode(6)));
            }

            COPIED_NODE_IDS.forEach(cluster::stopNode);
            for (int nodeId : COPIED_NODE_IDS) {
                startFromCopy(cluster, nodeId);
            }
            try (VelocityClient client = cluster.connectClient()) {
                InProcessCluster.waitUntil(
                        "the map has node 6",
                        () -> client.getStatus().nodes().stream().anyMatch(node -> node.id() == 6));
                cluster.acceptDataLoss(client);
                assertThat(cards)
                        .allMatch(card -> client.readEvent(STREAM, card, "charge", ReadOptions.DEFAULTS)
                                        .event()
                                != null);
            }
        }
    }

    private static void replaceThirdNode(InProcessCluster cluster, VelocityClient client) throws IOException {
        NodeAddress replacement = cluster.configureJoiningNode(6);
        client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(replacement), List.of(3)), false);
        cluster.startNode(6);
        InProcessCluster.waitUntil(
                "the moves are complete", () -> client.getMetadata().countRemainingMoves() == 0);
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
        Path configFile = cluster.getConfigFile(nodeId);
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace("{id: 3,", "{id: 6,")
                        .replace(":" + cluster.getPort(3), ":" + cluster.getPort(6)));
        cluster.startNode(nodeId);
    }
}
