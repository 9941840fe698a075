package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Changes the schema of node processes under load, and keeps it through failures, a new node and a restore. */
@Tag("extended")
final class SchemaCommandsTest {
    private static final String STREAM = "transactions";
    private static final int EVENT_COUNT = 20_000;
    private static final int KEY_COUNT = 50;
    private static final int REFUND_INTERVAL = 7;
    private static final String ADDED_AGGREGATES = """
                    count_1h: {function: count, window: 1h}
                    refunded_total: {function: sum, field: refunded, window: lifetime}
                    count_5m:\
            """;
    private static final String ADDED_STREAM = """
              logins:
                fields: {user: {type: string, sensitive: true}}
                primary_key: user
                aggregates: {user: {total: {function: count, window: lifetime}}}
            """;

    @TempDir
    Path directory;

    @AfterEach
    void deleteClusters() {
        new LocalCluster(directory.resolve("source")).deleteCluster();
        new LocalCluster(directory.resolve("restored")).deleteCluster();
    }

    @Test
    void appliesAndBackfillsUnderLoadAndKeepsTheSchema() throws Exception {
        Path source = directory.resolve("source");
        String original = Files.readString(Path.of("../examples/payments.yaml"));
        Path file = Files.writeString(
                directory.resolve("next.yaml"),
                original.replace("streams:\n", "streams:\n" + ADDED_STREAM)
                        .replace("        count_5m:", ADDED_AGGREGATES)
                        .replace(
                                "      merchant: string\n",
                                "      device: {type: string, optional: true}\n      merchant: string\n"));
        runCommand("cluster start --auth --shards 1 --partitions 6", source).getOutput();
        LocalCluster cluster = new LocalCluster(source);
        try (VelocityClient client = cluster.connectClient(Duration.ofSeconds(60))) {
            waitForAll(
                    IntStream.range(0, EVENT_COUNT).mapToObj(index -> client.appendAsync(STREAM, createCharge(index))));
            assertDryRunAndRefusalChangeNothing(source, file);
            LoadReport report = runUnderLoad(
                    cluster,
                    () -> assertThat(runCommand("schema apply --json " + file, source)
                                    .getJson()
                                    .at("/incomplete"))
                            .hasSize(4));
            assertThat(report.errorCountByCode()).isEmpty();

            assertThat(client.append(STREAM, createCharge(0)).isDuplicate()).isTrue();
            assertThat(client.append("logins", Event.withId("l1").with("user", "u"))
                            .aggregates()
                            .getLong("total"))
                    .isOne();
            assertThat(client.read(STREAM, "merchant", "test-0").aggregates().getIncompleteNames())
                    .containsExactly("count_1h", "refunded_total");
            assertThat(runCommand("get --json transactions card test-0", source)
                            .getJson()
                            .at("/incomplete"))
                    .hasSize(2);
            assertThat(readOverHttp(cluster, "logins/keys/user/u")
                            .at("/aggregates/total")
                            .asInt())
                    .isOne();
            assertThat(readOverHttp(cluster, "transactions/keys/card/test-0").at("/incomplete"))
                    .hasSize(2);

            runUnderLoad(cluster, () -> backfillThroughFailover(cluster, client, file));
            assertTotals(client);
        }
        runCommand("checkpoint", source).getOutput();
        runCommand("cluster stop", source).getOutput();
        cluster.wipeData(2);
        runCommand("cluster start", source).getOutput();
        runCommand("node add --count 1", source).getOutput();
        assertSchemaAndTotals(source, file);

        Path backups = directory.resolve("backups");
        runCommand("backup " + backups, source).getOutput();
        runCommand("cluster stop", source).getOutput();
        Path restored = directory.resolve("restored");
        runCommand(
                        "restore %s --shards 1 --secret-file %s"
                                .formatted(backups, new LocalSecrets(source).getSecretFile()),
                        restored)
                .getOutput();
        assertSchemaAndTotals(restored, file);
    }

    private void assertDryRunAndRefusalChangeNothing(Path source, Path file) throws IOException {
        JsonNode plan =
                runCommand("schema apply --dry-run --json " + file, source).getJson();
        assertThat(plan.at("/changes")).hasSize(6);
        assertThat(plan.at("/estimated_memory_bytes").asLong()).isPositive();
        Path unsafe = Files.writeString(
                directory.resolve("unsafe.yaml"),
                Files.readString(file).replace("primary_key: card", "primary_key: merchant"));
        assertThat(runCommand("schema apply " + unsafe, source).getError())
                .containsPattern("unsafe.yaml:\\d+: primary_key: cannot change");
        assertThat(runCommand("schema show --json", source)
                        .getJson()
                        .at("/version")
                        .asInt())
                .isOne();
    }

    private static void backfillThroughFailover(LocalCluster cluster, VelocityClient client, Path file) {
        runCommand("schema apply --backfill --no-wait " + file, cluster.getDirectory())
                .getOutput();
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(60),
                        () -> client.getSchemaProgress().stream().allMatch(partition -> partition.version() == 3)))
                .isTrue();
        List<CompletableFuture<DecisionResult>> refunds = IntStream.range(0, EVENT_COUNT)
                .filter(index -> index % REFUND_INTERVAL == 0)
                .mapToObj(index -> client.decideAsync(
                        STREAM,
                        DecisionRequest.of("refund", "r" + index, getKey(index))
                                .withEventId("e" + index)
                                .with("amount", 3)))
                .toList();
        cluster.killNode(1);
        waitForAll(refunds.stream());
        assertThat(runCommand("schema apply --backfill --json " + file, cluster.getDirectory())
                        .getJson()
                        .at("/incomplete"))
                .isEmpty();
        runCommand("cluster start", cluster.getDirectory()).getOutput();
    }

    private static LoadReport runUnderLoad(LocalCluster cluster, Runnable action) throws InterruptedException {
        Workload workload = Workload.load(
                null,
                Map.of("rate", "1000", "warmup", "0s", "duration", "10m", "connection_count", "9", "timeout", "30s"));
        try (LoadRun run =
                LoadRun.start(workload, cluster.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())))) {
            run.awaitMeasurementStart();
            action.run();
            run.stopTraffic();
            LoadReport report = run.awaitReport();
            assertThat(report.violations()).isEmpty();
            return report;
        }
    }

    private static void assertSchemaAndTotals(Path clusterDirectory, Path file) throws IOException {
        JsonNode shown = runCommand("schema show --json", clusterDirectory).getJson();
        assertThat(shown.at("/applied_version").asInt()).isEqualTo(3);
        assertThat(shown.at("/text").asString()).isEqualTo(Files.readString(file));
        try (VelocityClient client = new LocalCluster(clusterDirectory).connectClient(Duration.ofSeconds(60))) {
            assertTotals(client);
        }
    }

    /** Reads every replica of every key. */
    private static void assertTotals(VelocityClient client) {
        for (int key = 0; key < KEY_COUNT; key++) {
            long refundCount = IntStream.iterate(key, index -> index < EVENT_COUNT, index -> index + KEY_COUNT)
                    .filter(index -> index % REFUND_INTERVAL == 0)
                    .count();
            for (String keyName : List.of("card", "merchant")) {
                int partition =
                        client.read(STREAM, keyName, getKey(key)).position().partition();
                for (NodeAddress node : client.getLayout().getReplicas(partition)) {
                    Aggregates totals = client.read(
                                    STREAM, keyName, getKey(key), ReadOptions.DEFAULTS.withPinnedNode(node.id()))
                            .aggregates();
                    assertThat(totals.getIncompleteNames()).isEmpty();
                    assertThat(totals.getLong("count_1h")).isEqualTo(EVENT_COUNT / KEY_COUNT);
                    assertThat(totals.getLong("refunded_total")).isEqualTo(3 * refundCount);
                }
            }
        }
    }

    private static JsonNode readOverHttp(LocalCluster cluster, String path) throws IOException {
        HttpsURLConnection connection = (HttpsURLConnection)
                URI.create(cluster.getNode(1).httpUrl() + "/v1/streams/%s?timeout_ms=30000".formatted(path))
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(Objects.requireNonNull(cluster.getAuthority())
                .createSslContext(null)
                .getSocketFactory());
        connection.setRequestProperty(
                "Authorization",
                "Bearer " + Objects.requireNonNull(cluster.createCredential()).getSecret());
        try (InputStream body = connection.getInputStream()) {
            return JsonMapper.shared().readTree(body);
        }
    }

    private static void waitForAll(Stream<? extends CompletableFuture<?>> requests) {
        requests.gather(Gatherers.windowFixed(1000)).forEach(group -> group.forEach(CompletableFuture::join));
    }

    private static Event createCharge(int index) {
        return Event.withId("e" + index)
                .with("card", getKey(index))
                .with("merchant", getKey(index))
                .with("amount", 10);
    }

    private static String getKey(int index) {
        return "test-" + index % KEY_COUNT;
    }
}
