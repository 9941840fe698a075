package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.creation.FirstSchemaLimitTest;
import com.nivaro.velocity.server.storage.MetadataFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is created by the operator, once, and only from nodes that are all empty. */
@Tag("extended")
final class ClusterCreationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);

    private final ExecutorService starter = Executors.newCachedThreadPool();
    private InProcessCluster cluster;

    @TempDir
    Path directory;

    @BeforeEach
    void createConfigurations() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.disableFounding();
    }

    @AfterEach
    void stopNodes() throws IOException {
        starter.shutdownNow();
        starter.close();
        cluster.close();
    }

    @Test
    void createsTheClusterOnceFromConcurrentRequestsAndNotAgainAfterAllDisksAreLost() throws Exception {
        List<Future<?>> starts = startInBackground(NODE_IDS);
        assertWaitsForInitialization("velocity cluster init");
        List<CompletableFuture<Boolean>> results = NODE_IDS.stream()
                .map(nodeId -> CompletableFuture.supplyAsync(() -> initializeCluster(nodeId, TIMEOUT), starter))
                .toList();
        assertThat(results.stream().map(CompletableFuture::join)).containsOnlyOnce(true);
        waitUntilServing(starts);
        assertThat(initializeCluster(2, TIMEOUT)).isFalse();

        Token token;
        try (VelocityClient client = cluster.connectClient()) {
            token = client.read("transactions", "card", "c").getToken();
        }

        cluster.stopAllNodes();
        for (int nodeId : NODE_IDS) {
            cluster.deleteData(nodeId, "");
        }
        starts = startInBackground(NODE_IDS);
        assertWaitsForInitialization("velocity restore");
        cluster.deleteMarker(1);
        cluster.deleteMarker(2);
        assertThatThrownBy(() -> initializeCluster(1, TIMEOUT))
                .hasMessageContainingAll("node 3 has run", "velocity restore");
        assertThat(directory.resolve("data-1/founder")).doesNotExist();

        // After a reboot of the last machine, nothing is left of the first cluster.
        cluster.deleteMarker(3);
        assertThat(initializeCluster(1, TIMEOUT)).isTrue();
        waitUntilServing(starts);
        try (VelocityClient client = cluster.connectClient()) {
            assertThatThrownBy(
                            () -> client.read("transactions", "card", "c", ReadOptions.DEFAULTS.withMinPosition(token)))
                    .hasMessageContaining("the token comes from cluster");
        }
    }

    @Test
    void completesAnInitializationThatWasInterruptedAfterSomeNodesWerePrepared() throws Exception {
        Files.createFile(Files.createDirectories(directory.resolve("data-2")).resolve("founder"));
        List<Future<?>> starts = startInBackground(NODE_IDS);
        assertWaitsForInitialization("velocity cluster init");
        assertThat(initializeCluster(3, TIMEOUT)).isTrue();
        waitUntilServing(starts);
        assertThat(directory.resolve("data-2/founder")).doesNotExist();
    }

    @Test
    void refusesASchemaThatOnlyRelease010Accepted() throws Exception {
        Path schemaFile = directory.resolve("schema.yaml");
        Files.writeString(schemaFile, Files.readString(schemaFile).replace("streams:", "streams: !tag"));
        startInBackground(NODE_IDS);
        assertWaitsForInitialization("velocity cluster init");
        assertThatThrownBy(() -> initializeCluster(1, TIMEOUT)).hasMessageContaining("as a tag");
        assertWaitsForInitialization("velocity cluster init");
    }

    @Test
    void refusesASchemaAboveTheSizeLimit() throws Exception {
        Files.writeString(directory.resolve("schema.yaml"), FirstSchemaLimitTest.createSchemaText(45));
        startInBackground(NODE_IDS);
        assertWaitsForInitialization("velocity cluster init");

        assertThatThrownBy(() -> initializeCluster(1, TIMEOUT)).hasMessageContaining("above the limit of 3145728");
    }

    @Test
    void leavesLostDisksLostWhenRunByMistake() throws Exception {
        List<Future<?>> starts = startInBackground(NODE_IDS);
        initializeCluster(1, TIMEOUT);
        waitUntilServing(starts);
        Event charge =
                Event.withId("charge").with("card", "c").with("merchant", "m").with("amount", 1);
        try (VelocityClient client = cluster.connectClient()) {
            client.append("transactions", charge);
        }
        cluster.stopAllNodes();
        cluster.deleteData(1, "");
        cluster.deleteData(2, "");
        cluster.deleteMarker(1);
        cluster.deleteMarker(2);

        starts = startInBackground(List.of(1, 2));
        waitUntil("both nodes wait", () -> isWaiting(1) && isWaiting(2));
        assertThatThrownBy(() -> initializeCluster(1, SHORT_TIMEOUT)).hasMessageContaining("node 3 at");
        cluster.startNode(3);
        assertThat(initializeCluster(1, TIMEOUT)).isFalse();
        waitUntilStarted(starts);
        assertThat(readStoredState(1)).isEqualTo(readStoredState(3));
        try (VelocityClient client = cluster.connectClient()) {
            waitUntil(
                    "the status asks for the operator",
                    () -> client.getStatus().problems().toString().contains("acknowledged writes may be lost"));
            assertThat(client.getStatus().partitions()).allMatch(partition -> partition.ownerNodeId() == 0);
        }
    }

    private List<Future<?>> startInBackground(List<Integer> nodeIds) {
        return nodeIds.stream()
                .<Future<?>>map(nodeId -> starter.submit(() -> {
                    cluster.startNode(nodeId);
                    return nodeId;
                }))
                .toList();
    }

    private void waitUntilServing(List<Future<?>> starts) throws Exception {
        waitUntilStarted(starts);
        cluster.startAllNodes();
    }

    private static void waitUntilStarted(List<Future<?>> starts) throws Exception {
        for (Future<?> start : starts) {
            waitUntil("the node has started", start::isDone);
            start.get();
        }
    }

    private byte[] readStoredState(int nodeId) throws IOException {
        ByteWriter writer = new ByteWriter();
        new MetadataFile(directory.resolve("data-" + nodeId, "metadata"))
                .readSnapshot()
                .state()
                .write(writer);
        return writer.toByteArray();
    }

    private boolean initializeCluster(int nodeId, Duration timeout) {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(nodeId))
                .timeout(timeout)
                .initializeCluster();
    }

    private void assertWaitsForInitialization(String expectedCommand) throws Exception {
        waitUntil("every node waits", () -> NODE_IDS.stream().allMatch(this::isWaiting));
        assertThat(sendGet(1, "/healthz").statusCode()).isEqualTo(200);
        assertThat(sendGet(1, "/readyz").statusCode()).isEqualTo(503);
        try (VelocityClient client = VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .timeout(Duration.ofSeconds(1))
                .build()) {
            // The timeout can end before the node's first answer.
            waitUntil(
                    "the error names " + expectedCommand,
                    () -> assertThrows(VelocityException.class, client::getStatus)
                            .getMessage()
                            .contains(expectedCommand));
        }
    }

    private boolean isWaiting(int nodeId) {
        try {
            return sendGet(nodeId, "/metrics").body().contains("velocity_waiting_for_cluster_map 1");
        } catch (IOException | InterruptedException nodeIsNotListening) {
            return false;
        }
    }

    private HttpResponse<String> sendGet(int nodeId, String path) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + cluster.getHttpPort(nodeId) + path);
            return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
