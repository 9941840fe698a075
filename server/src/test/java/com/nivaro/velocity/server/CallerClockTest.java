package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.callUntilUndelayed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The nodes' wall clocks are wrong alike from their start, and only the caller's is right. */
@Tag("extended")
final class CallerClockTest {
    private static final String STREAM = "charges";
    private static final Duration OFFSET = Duration.ofMinutes(10);

    /** The client repeats a retryable refusal for this long. */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

    private static final AppendOptions BRIEF = AppendOptions.DEFAULTS.withTimeout(REFUSAL_TIMEOUT);
    private static final String SCHEMA = """
            streams:
              charges:
                retention: 8m
                fields: {card: string, shop: string, amount: {type: int, min: 0}}
                primary_key: card
                aggregates:
                  card: {count_5m: {function: count, window: 5m}}
                  shop: {count_5m: {function: count, window: 5m}}
                decisions:
                  limit: {target: append, require: [{condition: aggregates.count_5m < 3, reason: too_many}]}
                  check: {target: key, require: [{condition: aggregates.count_5m < 3, reason: too_many}]}
            """;

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void labelsAnswersAndRefusesDecisionsWhileAllClocksAreFast() throws Exception {
        createCluster("", OFFSET, OFFSET, OFFSET);
        cluster.startAllNodes();
        // Within the retention by the nodes' clocks, but outside the window.
        long time = System.currentTimeMillis() + Duration.ofMinutes(3).toMillis();

        try (VelocityClient client = cluster.connectClient()) {
            AppendResult answer =
                    client.append(STREAM, createEvent("e1", time), AppendOptions.DEFAULTS.withInclude(List.of("shop")));
            assertThat(answer.aggregates().getIncompleteNames()).containsExactly("count_5m");
            assertThat(answer.included().get("shop").aggregates().getIncompleteNames())
                    .containsExactly("count_5m");
            assertThat(client.read(STREAM, "card", "c").aggregates().getIncompleteNames())
                    .containsExactly("count_5m");
            assertRetryable(
                    () -> client.append(STREAM, createEvent("e2", time).withDecision("limit"), BRIEF), "behind");
            assertRetryable(
                    () -> client.decide(
                            STREAM, DecisionRequest.of("check", "k1", "c").withTimeout(REFUSAL_TIMEOUT)),
                    "behind");
            assertRetryable(
                    () -> client.append(STREAM, createEvent("e3", System.currentTimeMillis()), BRIEF), "retention");
            InProcessCluster.waitForProblem(client, "behind cluster time");
            assertThat(client.readEvent(STREAM, "c", "e1", ReadOptions.DEFAULTS).event())
                    .isNotNull();
            assertThat(client.readEvent(STREAM, "c", "e2", ReadOptions.DEFAULTS).event())
                    .isNull();
        }

        long now = System.currentTimeMillis();
        assertThat(sendRequest("/keys/card/c", "", now).at("/incomplete/0").asString())
                .isEqualTo("count_5m");
        JsonNode batch = sendRequest(
                "/events/batch?include=shop",
                "{\"events\": [%s, %s]}"
                        .formatted(formatEvent("h1", time, ""), formatEvent("h2", time, ", \"decision\": \"limit\"")),
                now);
        assertThat(batch.at("/results/0/incomplete/0").asString())
                .as("%s", batch)
                .isEqualTo("count_5m");
        assertThat(batch.at("/results/0/included/shop/incomplete/0").asString())
                .as("%s", batch)
                .isEqualTo("count_5m");
        assertThat(batch.at("/results/1/code").asString()).isEqualTo("no_quorum");
        assertThat(sendRequest("/keys/card/c", "", now + OFFSET.toMillis()).has("incomplete"))
                .as("a caller that agrees")
                .isFalse();
    }

    @Test
    void refusesCurrentEventsOnlyForNowWhileAllClocksAreSlow() throws Exception {
        createCluster("", OFFSET.negated(), OFFSET.negated(), OFFSET.negated());
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient()) {
            assertRetryable(
                    () -> client.append(STREAM, createEvent("e1", System.currentTimeMillis()), BRIEF), "ahead of");
            assertThat(client.read(STREAM, "card", "c", ReadOptions.DEFAULTS.withMaxStalenessMillis(500))
                            .stalenessMillis())
                    .as("a replica that is current by its own clock must prove it")
                    .isZero();
            long startMillis = System.currentTimeMillis();
            ReadResult stale =
                    client.read(STREAM, "card", "c", ReadOptions.DEFAULTS.withMaxStaleness(Duration.ofHours(1)));
            assertThat(stale.stalenessMillis()).isGreaterThanOrEqualTo(startMillis - stale.asOf() - 5_000);
        }

        long now = System.currentTimeMillis();
        assertThat(sendRequest("/events", formatEvent("h1", now, ""), now)
                        .get("retryable")
                        .asBoolean())
                .isTrue();
        assertThat(sendRequest("/keys/card/c?max_staleness_ms=500", "", now)
                        .get("stale")
                        .asBoolean())
                .isFalse();
        assertThat(sendRequest("/keys/card/c", "", now / 1000).get("code").asString())
                .isEqualTo("invalid_input");
    }

    @Test
    void changesNoAnswerForOneWrongNodeOrADelayedRequest() throws Exception {
        createCluster("", OFFSET, Duration.ZERO, Duration.ZERO);
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient()) {
            AppendResult answer = client.append(
                    STREAM, createEvent("e1", System.currentTimeMillis()).withDecision("limit"));
            assertThat(answer.aggregates().getIncompleteNames()).isEmpty();
            JsonNode delayed = sendRequest("/keys/card/c?timeout_ms=60000", "", System.currentTimeMillis() - 50_000);
            assertThat(delayed.at("/aggregates/count_5m").asLong()).isEqualTo(1);
            assertThat(delayed.has("incomplete")).isFalse();
            assertThat(client.getStatus().problems()).noneMatch(problem -> problem.contains("caller"));
        }
    }

    @Test
    void ignoresTheTimeOfARequestThatNeedsNoCredential() throws Exception {
        createCluster("", Duration.ZERO, Duration.ZERO, Duration.ZERO);
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient();
                HttpClient http = HttpClient.newHttpClient()) {
            // After a default read through the gateway, node 1 knows cluster time.
            sendRequest("/keys/card/c?timeout_ms=30000", "", System.currentTimeMillis());
            for (String path : List.of("/healthz", "/readyz", "/")) {
                http.send(
                        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + cluster.getHttpPort(1) + path))
                                .header("Velocity-Time", "1000000000000")
                                .build(),
                        HttpResponse.BodyHandlers.discarding());
            }
            assertThat(client.getStatus().problems()).noneMatch(problem -> problem.contains("caller"));
        }
    }

    @Test
    void acceptsADifferenceWithinTheConfiguredTolerance() throws Exception {
        Duration offset = Duration.ofSeconds(20);
        createCluster("clock_tolerance: 1m\n", offset, offset, offset);
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient()) {
            AppendResult answer = client.append(
                    STREAM, createEvent("e1", System.currentTimeMillis()).withDecision("limit"));
            assertThat(answer.aggregates().getIncompleteNames()).isEmpty();
        }
    }

    @Test
    void refusesCurrentEventsOnlyForNowWhileClocksAreSlowWithinTheTolerance() throws Exception {
        Duration offset = Duration.ofMinutes(-2);
        createCluster("clock_tolerance: 5m\n", offset, offset, offset);
        cluster.startAllNodes();

        try (VelocityClient client = cluster.connectClient()) {
            assertRetryable(
                    () -> client.append(STREAM, createEvent("e1", System.currentTimeMillis()), BRIEF), "ahead of");
        }
        long now = System.currentTimeMillis();
        assertThat(sendRequest("/events", formatEvent("h1", now, ""), now).toString())
                .contains("no_quorum", "caller's clock");
        assertThat(sendRequest("/events?timeout_ms=30000", formatEvent("h2", now + 60_000, ""), now)
                        .get("code")
                        .asString())
                .isEqualTo("invalid_input");
    }

    @Test
    void createsNoClusterWhileTwoClocksDifferFromTheCallers() throws Exception {
        createCluster("", Duration.ZERO, OFFSET, OFFSET);
        cluster.disableFounding();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int nodeId : InProcessCluster.NODE_IDS) {
                var _ = executor.submit(() -> {
                    cluster.startNode(nodeId);
                    return nodeId;
                });
            }
            VelocityClientBuilder builder = cluster.createClientBuilder();
            try {
                assertThatThrownBy(builder::initializeCluster)
                        .hasMessageContainingAll("nodes [2, 3]", "--ignore-clock");
            } finally {
                builder.checkClock(false).initializeCluster();
            }
        }
    }

    private void createCluster(String settings, Duration... offsets) throws IOException {
        cluster = new InProcessCluster(directory, settings);
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setClockOffset(nodeId, offsets[nodeId - 1]));
    }

    private static Event createEvent(String id, long time) {
        return Event.withId(id)
                .withTime(time)
                .with("card", "c")
                .with("shop", "s")
                .with("amount", 1);
    }

    private static String formatEvent(String id, long time, String extraMembers) {
        return "{\"id\": \"%s\", \"time\": %s, \"fields\": {\"card\": \"c\", \"shop\": \"s\", \"amount\": 1}%s}"
                .formatted(id, time, extraMembers);
    }

    private static void assertRetryable(ThrowingCallable call, String expectedText) {
        assertThat(callUntilUndelayed(() -> catchThrowable(call)))
                .hasMessageContainingAll("caller's clock", expectedText)
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.isRetryable()).isTrue());
    }

    /** Sends a GET to node 1 if {@code body} is empty, and otherwise a POST. */
    private JsonNode sendRequest(String path, String body, long callerMillis) {
        URI uri = URI.create("http://127.0.0.1:%s/v1/streams/%s%s".formatted(cluster.getHttpPort(1), STREAM, path));
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Velocity-Time", Long.toString(callerMillis))
                .header("Content-Type", "application/json")
                .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return JsonMapper.shared()
                    .readTree(callUntilUndelayed(() -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                            .join()
                            .body()));
        }
    }
}
