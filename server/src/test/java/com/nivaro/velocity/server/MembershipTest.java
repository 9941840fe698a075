package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that join and leave a running cluster. */
@Tag("extended")
class MembershipTest {
    private static final String STREAM = "transactions";
    private static final int CARD_COUNT = 24;

    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private VelocityClient client;
    private int eventCount;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        client = cluster.connectClient();
        appendEvents();
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void clientFollowsWhileEveryNodeIsReplaced() throws IOException {
        client.checkpoint();
        List<NodeAddress> newNodes = new ArrayList<>();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            newNodes.add(cluster.configureJoiningNode(nodeId));
        }
        MetadataState planned = submitRebalance(newNodes, NODE_IDS);
        for (NodeAddress node : newNodes) {
            cluster.startNode(node.id());
        }
        appendUntilMoved(planned);
        waitUntil(
                "the old nodes have deleted their replicas",
                () -> NODE_IDS.stream()
                        .allMatch(nodeId -> listStoredPartitions(nodeId).isEmpty()));
        client.submitMetadataCommand(new MetadataCommand.RemoveNodes(NODE_IDS), false);
        waitUntil(
                "the client knows the new map",
                () -> client.getLayout().getNodes().equals(newNodes));
        NODE_IDS.forEach(cluster::stopNode);
        appendEvents();
        assertEventCounts();
        waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
    }

    @Test
    void joiningNodeWaitsUntilItIsAddedAndRecoversALostMap() throws Exception {
        NodeAddress node = cluster.configureJoiningNode(4);
        // A member whose configuration lists the node gives it a map that lacks it.
        cluster.stopNode(2);
        Files.writeString(
                cluster.getConfigFile(2),
                Files.readString(cluster.getConfigFile(2))
                        .replace(
                                "nodes:\n",
                                "nodes:\n  - {id: 4, zone: a, address: \"127.0.0.1:%s\"}\n".formatted(node.port())));
        cluster.startAllNodes();
        CompletableFuture<Void> start = CompletableFuture.runAsync(() -> {
            try {
                cluster.startNode(4);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        waitUntil("node 4 has a data directory", () -> Files.exists(directory.resolve("data-4/identity.copy")));
        appendEvents();
        assertThat(start).isNotDone();
        MetadataState planned = submitRebalance(List.of(node), List.of(1));
        start.join();
        appendUntilMoved(planned);

        cluster.stopNode(4);
        Files.write(directory.resolve("data-4/metadata"), new byte[100]);
        cluster.startNode(4);
        assertThat(listStoredPartitions(4)).hasSize(6);

        // The replicas return to a node that has held and deleted them.
        appendUntilMoved(submitRebalance(List.of(client.getLayout().getNode(1)), List.of(4)));
        client.submitMetadataCommand(new MetadataCommand.RemoveNodes(List.of(4)), false);
        cluster.stopAllNodes();
        cluster.startAllNodes();
        assertEventCounts();
        assertThatThrownBy(() -> submitRebalance(List.of(node), List.of())).hasMessageContaining("was removed");
    }

    @Test
    void partitionsServeAndRestartWhileTheMetadataGroupIsDown() throws IOException {
        List<NodeAddress> newNodes = new ArrayList<>();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            newNodes.add(cluster.configureJoiningNode(nodeId));
        }
        MetadataState planned = submitRebalance(newNodes, List.of());
        for (NodeAddress node : newNodes) {
            cluster.startNode(node.id());
        }
        appendUntilMoved(planned);
        String card = IntStream.range(0, CARD_COUNT)
                .mapToObj(index -> "card-" + index)
                .filter(key -> client.getLayout()
                        .getReplicas(client.getLayout().findPartition(key))
                        .equals(newNodes))
                .findFirst()
                .orElseThrow();
        NODE_IDS.forEach(cluster::stopNode);
        for (NodeAddress node : newNodes) {
            cluster.stopNode(node.id());
            cluster.startNode(node.id());
        }
        assertThat(client.append(STREAM, createEvent("last", card)).aggregates().getLong("count_5m"))
                .isEqualTo(eventCount / CARD_COUNT + 1);
    }

    private MetadataState submitRebalance(List<NodeAddress> addedNodes, List<Integer> drainedNodeIds) {
        return client.submitMetadataCommand(new MetadataCommand.Rebalance(addedNodes, drainedNodeIds), false);
    }

    private void appendUntilMoved(MetadataState planned) {
        waitUntil("the moves are complete", () -> {
            appendEvents();
            assertEventCounts();
            MetadataState state = client.getMetadata();
            return state.version() >= planned.version() && state.countRemainingMoves() == 0;
        });
    }

    private void appendEvents() {
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int card = 0; card < CARD_COUNT; card++) {
            results.add(client.appendAsync(STREAM, createEvent("event-" + eventCount++, "card-" + card)));
        }
        results.forEach(CompletableFuture::join);
    }

    private void assertEventCounts() {
        assertThat(client.read(STREAM, "merchant", "shop").aggregates().getLong("count_5m"))
                .isEqualTo(eventCount);
        assertThat(client.read(STREAM, "card", "card-0").aggregates().getLong("count_5m"))
                .isEqualTo(eventCount / CARD_COUNT);
    }

    private static Event createEvent(String id, String card) {
        return Event.withId(id).with("card", card).with("merchant", "shop").with("amount", 1);
    }

    private List<Integer> listStoredPartitions(int nodeId) {
        try {
            return CheckpointStorage.listPartitions(directory.resolve("data-%s/state".formatted(nodeId)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
