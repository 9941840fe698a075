package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code /metrics} of three real nodes, of which node 3's clock is a minute ahead. */
class MetricsTest {
    private static final String CARD = "4111222233334444";
    private static final int APPEND_COUNT = 20;
    /** Exported by the Kafka connector, as {@code KafkaConnectorTest} checks. */
    private static final String CONNECTOR_METRIC_NAME = "velocity_kafka_records_total";

    private static final String METRIC_NAME = "\\b((?:velocity|jvm|process)_[a-z_]+)";

    private static InProcessCluster cluster;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.setClockOffset(3, Duration.ofSeconds(60));
        cluster.startAllNodes();
        client = cluster.connectClient();
        for (int index = 0; index < APPEND_COUNT; index++) {
            client.append(
                    "transactions",
                    Event.withId("e" + index)
                            .with("card", CARD)
                            .with("merchant", CARD)
                            .with("amount", 1));
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void countsAndTimesAppendsAndTheirLogWrites() {
        // Redirects and retries are requests too, and each that is refused is counted as an error instead of being
        // timed.
        waitUntil("every append is counted, and timed or refused", () -> {
            double timedCount = sumSeries("velocity_request_duration_seconds_count{operation=\"append\"}");
            double untimedCount = sumSeries("velocity_requests_total{operation=\"append\"}") - timedCount;
            return timedCount >= APPEND_COUNT
                    && untimedCount >= 0
                    && untimedCount <= sumSeries("velocity_request_errors_total");
        });
        assertThat(sumSeries("velocity_request_duration_seconds_sum{operation=\"append\"}"))
                .isPositive();
        assertThat(sumSeries("velocity_fsync_duration_seconds_count")).isGreaterThanOrEqualTo(2 * APPEND_COUNT);
        assertThat(sumSeries("velocity_aggregate_memory_bytes{aggregate=\"count_5m\",key=\"card\""))
                .isPositive();
        waitUntil("the outboxes are empty", () -> sumSeries("velocity_outbox_") == 0);
    }

    @Test
    void countsErrorsByCodeAndExportsNoTextOfARequest() throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            http.post(
                            "/v1/streams/transactions/events?timeout_ms=30000",
                            "{'id':'e0','fields':{'card':'%s','merchant':'m','amount':2}}".formatted(CARD))
                    .requireProblem(422, "identity_conflict", "");
            http.get("/v1/streams/%s/keys/card/%<s?timeout_ms=30000".formatted(CARD))
                    .requireProblem(404, "unknown_stream", "");
            http.get("/" + CARD).requireProblem(404, "not_found", "");
        }
        assertThat(sumSeries("velocity_request_errors_total{code=\"identity_conflict\"}"))
                .isPositive();
        assertThat(scrapeNode(1))
                .contains(
                        "velocity_http_errors_total{code=\"identity_conflict\"} 1.0",
                        "velocity_http_errors_total{code=\"not_found\"} 1.0")
                .contains("velocity_http_request_duration_seconds_count{route=\"read_key\"} 1");
        NODE_IDS.forEach(nodeId -> assertThat(scrapeNode(nodeId)).doesNotContain(CARD));
    }

    @Test
    void reportsOwnershipCheckpointsAndClockSkew() {
        client.checkpoint();
        assertThat(sumSeries("velocity_checkpoint_duration_seconds_count")).isPositive();
        waitUntil("each of 6 partitions has one owner", () -> sumSeries("velocity_replica_owner") == 6);
        assertThat(sumSeries("velocity_elections_won_total")).isGreaterThanOrEqualTo(6);
        waitUntil(
                "only the clock of node 3 is off",
                () -> NODE_IDS.stream()
                        .map(nodeId -> Math.round(sumSeries(nodeId, "velocity_clock_skew_seconds")))
                        .toList()
                        .equals(List.of(0L, 0L, 60L)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"monitoring/alerts.yaml", "monitoring/grafana-dashboard.json", "docs/operate/monitoring.md"})
    void exportsEveryMetricThatAFileNames(String file) throws IOException {
        assertThat(findMatches(METRIC_NAME, readFile(file).replace(CONNECTOR_METRIC_NAME, "")))
                .isNotEmpty()
                .isSubsetOf(findMatches(METRIC_NAME, scrapeNode(1)));
    }

    @Test
    void documentsEveryMetricAndEveryAlert() throws IOException {
        assertThat(findMatches("# TYPE (velocity_\\w+)", scrapeNode(1)))
                .isSubsetOf(findMatches(METRIC_NAME, readFile("docs/operate/monitoring.md")));
        assertThat(findMatches("\\| `(Velocity\\w+)` \\|", readFile("docs/operate/operations.md")))
                .isNotEmpty()
                .isEqualTo(findMatches("alert: (\\w+)", readFile("monitoring/alerts.yaml")));
    }

    private static double sumSeries(String prefix) {
        return NODE_IDS.stream()
                .mapToDouble(nodeId -> sumSeries(nodeId, prefix))
                .sum();
    }

    private static double sumSeries(int nodeId, String prefix) {
        List<String> lines = scrapeNode(nodeId)
                .lines()
                .filter(line -> line.startsWith(prefix))
                .toList();
        assertThat(lines).as(prefix).isNotEmpty();
        return lines.stream()
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static String scrapeNode(int nodeId) {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(nodeId))) {
            RawHttpConnection.Response response = http.get("/metrics");
            assertThat(response.headers().get("content-type")).startsWith("text/plain; version=0.0.4");
            return response.body();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static List<String> findMatches(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
    }

    private static String readFile(String repositoryPath) throws IOException {
        return Files.readString(Path.of("..", repositoryPath));
    }
}
