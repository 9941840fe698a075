package com.nivaro.velocity.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Real nodes under background load, in the zone lab where one can be started. There are two nodes per zone, so that one
 * partition can lose its majority while others keep theirs.
 */
final class ScenarioCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final Map<String, String> WORKLOAD = Map.of(
            "rate",
            "300",
            "ramp_up",
            "1s",
            "warmup",
            "0s",
            "duration",
            "20m",
            "connection_count",
            "18",
            "refund_ratio",
            "0.1");

    final LocalCluster nodes;

    /** Reaches every node, whatever is cut. */
    final VelocityClient client;

    private final TemporaryCluster temporaryCluster;
    private final LoadRun load;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    ScenarioCluster(Path directory) {
        temporaryCluster = new TemporaryCluster(directory);
        nodes = temporaryCluster.startCluster(
                new ClusterSettings(6, null, writeSchema(directory), null, 1, 6, Duration.ofMillis(2), null, null));
        client = VelocityClient.builder()
                .servers(nodes.getServers())
                .timeout(TIMEOUT)
                .connect();
        load = LoadRun.start(
                Workload.load(null, WORKLOAD),
                nodes.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())));
    }

    boolean hasLab() {
        return nodes.getState().lab() != null;
    }

    /** Skips the calling test if there is no lab. */
    ZoneLab getLab() {
        assumeTrue(hasLab(), temporaryCluster::describeNetwork);
        return nodes.getLab();
    }

    VelocityClient connectFromZone(String zone) {
        return VelocityClient.builder()
                .servers(nodes.getServers())
                .zone(zone)
                .threadFactory(nodes.getThreadFactory(zone))
                .timeout(TIMEOUT)
                .connect();
    }

    /** The card is not sensitive here, so that the scenarios can choose cards by their partition. */
    private static Path writeSchema(Path directory) {
        try {
            String schema = Files.readString(Installation.findInstallation().getDefaultSchema());
            return Files.writeString(
                    Files.createDirectories(directory).resolve("clear-cards.yaml"),
                    schema.replace("sensitive: true", "sensitive: false"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    ClusterLayout getLayout() {
        return client.getLayout();
    }

    /** Returns the first key that starts with {@code prefix} and whose partition satisfies {@code condition}. */
    String findKey(String prefix, IntPredicate condition) {
        return IntStream.range(0, 1000)
                .mapToObj(index -> prefix + "-" + index)
                .filter(key -> condition.test(getLayout().findPartition(key)))
                .findFirst()
                .orElseThrow();
    }

    /** Waits until the partition of {@code key} has an owner that satisfies {@code condition}, and returns it. */
    NodeAddress waitForOwner(String key, IntPredicate condition) {
        return getLayout().getNode(Owners.waitForOwner(client, getLayout().findPartition(key), condition));
    }

    /** Sends a GET to {@code path} below the stream's URL, and returns the answer or the problem. */
    CompletableFuture<JsonNode> sendGet(NodeAddress node, String path) {
        return sendRequest(createRequest(node, path));
    }

    CompletableFuture<JsonNode> sendPost(NodeAddress node, String path, String body, String idempotencyKey) {
        return sendRequest(createRequest(node, path)
                .header("Idempotency-Key", idempotencyKey)
                .POST(BodyPublishers.ofString(body)));
    }

    /** Ends every fault, and waits until all nodes serve. */
    void healCluster() {
        if (hasLab()) {
            nodes.getLab().healNetwork();
        }
        nodes.getNodes().forEach(node -> nodes.resumeNode(node.id()));
        nodes.waitUntilServing();
    }

    LoadReport finishLoad() throws InterruptedException {
        load.stopTraffic();
        return load.awaitReport();
    }

    @Override
    public void close() {
        http.shutdownNow();
        load.close();
        client.close();
        temporaryCluster.close();
    }

    private HttpRequest.Builder createRequest(NodeAddress node, String path) {
        String url = nodes.getNode(node.id()).httpUrl() + "/v1/streams/transactions/" + path;
        return HttpRequest.newBuilder(URI.create(url)).timeout(TIMEOUT);
    }

    private CompletableFuture<JsonNode> sendRequest(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), BodyHandlers.ofString())
                .thenApply(response -> JsonMapper.shared().readTree(Objects.requireNonNull(response.body())));
    }
}
