package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.KeyFeatures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Feature sets through the Java client and HTTP, on three real nodes. Each test has its own keys. */
@Tag("extended")
class FeatureSetApiTest {
    private static final String STREAM = "transactions";
    private static final String EVENTS = "/v1/streams/transactions/events?timeout_ms=30000";
    private static final AppendOptions SCORER =
            AppendOptions.DEFAULTS.withFeatureSet("scorer").withFeaturesTimeout(Duration.ofSeconds(10));
    private static final String SCHEMA = """
            streams:
              transactions:
                fields:
                  account: {type: string, sensitive: true}
                  card: {type: string, sensitive: true}
                  amount: int
                  channel: {type: string, default: pos}
                  device: {type: string, optional: true}
                primary_key: account
                local_keys: {card: [account, card]}
                aggregates:
                  account:
                    spend: {function: sum, field: amount, window: 1h}
                    last_card: {function: last, field: card, window: 1h}
                  card:
                    spend: {function: sum, field: amount, window: 1h}
                    mean: {function: avg, field: amount, window: 1h}
                    devices: {function: count_distinct, field: device, window: 1h, cap: 1}
                  channel: {spend: {function: sum, field: amount, window: 1h}}
                  device: {count: {function: count, window: 1h}}
                feature_sets:
                  scorer: {keys: [account, card, channel, device]}
                  %s
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount < 100", reason: over_limit}]}
            """;

    private static InProcessCluster cluster;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA.formatted(""));
        cluster.startAllNodes();
        client = cluster.connectClient();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void returnsEveryKeyFromBeforeTheEventBesideTheUsualAnswer() {
        client.append(STREAM, createCharge("e1", "usual", "first", 1).with("device", "d1"));
        client.append(STREAM, createCharge("e2", "usual", "second", 2).with("device", "d1"));

        AppendResult result = client.append(
                STREAM,
                createCharge("e3", "usual", "first", 4).withDecision("authorize"),
                SCORER.withInclude(List.of("card")));

        assertThat(result.features().get("account").aggregates().getLong("spend"))
                .isEqualTo(3);
        assertThat(result.features().get("account").aggregates().getString("last_card"))
                .startsWith("hash:");
        KeyFeatures card = result.features().get("card");
        assertThat(card.aggregates().toMap()).isEqualTo(Map.of("spend", 1L, "mean", 1.0, "devices", 1L));
        assertThat(card.position().offset()).isEqualTo(result.position().offset() - 1);
        assertThat(card.asOf()).isEqualTo(result.asOf());
        assertThat(card.stale()).isFalse();
        assertThat(result.missing()).contains("device");
        assertThat(result.aggregates().getLong("spend")).isEqualTo(7);
        assertThat(result.included().get("card").aggregates().getLong("spend")).isEqualTo(5);
    }

    @Test
    void neverCountsAnEventInItsOwnDevice() {
        List<CompletableFuture<AppendResult>> calls = IntStream.range(0, 200)
                .mapToObj(index -> client.appendAsync(
                        STREAM, createCharge("e", "own-" + index, "card", 1).with("device", "own-" + index), SCORER))
                .toList();

        List<KeyFeatures> devices = calls.stream()
                .map(call -> call.join().features().get("device"))
                .filter(Objects::nonNull)
                .toList();

        assertThat(devices).isNotEmpty().allMatch(device -> device.aggregates().getLong("count") == 0);
    }

    @Test
    void replaysTheValuesOfARejectedEventFromATransferredCheckpoint() throws IOException {
        client.append(STREAM, createCharge("e1", "replayed", "card", 1));
        Event rejected = createCharge("e2", "replayed", "card", 200).withDecision("authorize");
        AppendResult first = client.append(STREAM, rejected, SCORER.withExcludeCurrent(true));
        client.append(STREAM, createCharge("e3", "replayed", "card", 4));
        client.checkpoint();

        // In the end, no node has values that it has not copied from another.
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.stopNode(nodeId);
            cluster.deleteData(nodeId, "");
            cluster.startNode(nodeId);
            InProcessCluster.waitUntil(
                    "the cluster is healthy", () -> client.getStatus().isHealthy());
        }

        for (AppendOptions options : List.of(SCORER, SCORER.withExcludeCurrent(true))) {
            AppendResult retry = client.append(STREAM, rejected, options);
            assertThat(retry.isDeclined()).isTrue();
            for (String keyName : List.of("account", "card")) {
                KeyFeatures key = retry.features().get(keyName);
                assertThat(key.aggregates())
                        .isEqualTo(first.features().get(keyName).aggregates());
                assertThat(key.aggregates().getLong("spend")).isEqualTo(1);
                assertThat(key.position())
                        .isEqualTo(first.features().get(keyName).position());
                assertThat(key.stale()).isTrue();
            }
        }
    }

    @Test
    void listsEveryKeyOfARetryAsMissingIfTheFirstCallNamedNoSet() {
        Event charge =
                createCharge("e1", "late", "card", 1).with("device", "late").with("channel", "late");
        AppendResult first =
                client.append(STREAM, charge, AppendOptions.DEFAULTS.withInclude(List.of("channel", "device")));
        assertThat(first.included()).containsKeys("channel", "device");

        AppendResult retry = client.append(STREAM, charge, SCORER);

        assertThat(retry.features()).isEmpty();
        assertThat(retry.missing()).containsExactly("account", "card", "channel", "device");
    }

    @Test
    void countsTheSecondaryKeysOfARetryAsOvertaken() {
        Event charge = createCharge("e1", "metric", "card", 1).with("channel", "metric");
        client.append(STREAM, charge, SCORER);
        client.read(STREAM, "channel", "metric");
        double earlierCount = countSecondaryKeys("overtaken");

        assertThat(client.append(STREAM, charge, SCORER).missing()).contains("channel");

        InProcessCluster.waitUntil("the key is counted", () -> countSecondaryKeys("overtaken") > earlierCount);
    }

    @Test
    void refusesAnUnknownSetForANewEventButNotForARetry() {
        Event charge = createCharge("e1", "unknown", "card", 1);
        AppendOptions options = SCORER.withFeatureSet("small");

        assertThat(InProcessCluster.callUntilUndelayed(
                        () -> catchThrowable(() -> client.append(STREAM, charge, options))))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_INPUT))
                .hasMessageContaining("unknown feature set 'small'; stream 'transactions' has [scorer]");
        applySchema(1, "small: {keys: [card]}");

        AppendResult result = client.append(STREAM, charge, options);
        assertThat(result.isDuplicate()).isFalse();
        assertThat(result.features()).containsOnlyKeys("card");

        applySchema(2, "");
        AppendResult retry = client.append(STREAM, charge, options);
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.features().get("card").aggregates())
                .isEqualTo(result.features().get("card").aggregates());
        assertThatThrownBy(() -> client.append(STREAM, createCharge("e2", "unknown", "card", 1), options))
                .hasMessageContaining("unknown feature set");
    }

    @Test
    void answersOverHttpAsTheContractSays() throws IOException {
        String event = "{'id':'%s','fields':{'account':'http','card':'c','amount':%s,'device':'%1$s'}}";
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            ApiContract contract = new ApiContract(http.get("/openapi.json").requireOk());
            http.post(EVENTS, event.formatted("h1", 1)).requireOk();
            http.post(EVENTS, event.formatted("h2", 2)).requireOk();

            RawHttpConnection.Response response =
                    http.post(EVENTS + "&features=scorer&features_timeout_ms=10000", event.formatted("h3", 4));

            contract.requireValidResponse(Route.APPEND, response);
            JsonNode card = response.requireOk().at("/features/card");
            assertThat(card.get("aggregates"))
                    .isEqualTo(JsonMapper.shared().readTree("{\"spend\":3,\"mean\":1.5,\"devices\":2}"));
            assertThat(card.at("/capped/0").asString()).isEqualTo("devices");
            assertThat(card.propertyNames()).contains("position", "as_of", "stale", "staleness_ms");
            assertThat(response.requireOk().has("missing")).isTrue();

            JsonNode batch = http.post(
                            EVENTS.replace("events", "events/batch") + "&features=scorer",
                            "{'events':[%s]}".formatted(event.formatted("h4", 8)))
                    .requireOk();
            assertThat(batch.at("/results/0/features/account/aggregates/spend").asLong())
                    .isEqualTo(7);
            http.post(EVENTS + "&features=scorer&features_timeout_ms=10001", event.formatted("h5", 1))
                    .requireProblem(400, "invalid_input", "features_timeout_ms");
        }
    }

    private static double countSecondaryKeys(String result) {
        String prefix = "velocity_secondary_features_total{result=\"%s\"} ".formatted(result);
        double keyCount = 0;
        for (int nodeId : InProcessCluster.NODE_IDS) {
            try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(nodeId))) {
                keyCount += http.get("/metrics")
                        .body()
                        .lines()
                        .filter(line -> line.startsWith(prefix))
                        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                        .sum();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return keyCount;
    }

    private static Event createCharge(String id, String account, String card, long amount) {
        return Event.withId(id).with("account", account).with("card", card).with("amount", amount);
    }

    /** Applies the version after {@code baseVersion}, and waits until every partition has it. */
    private void applySchema(int baseVersion, String extraFeatureSet) {
        SchemaSource source = new SchemaSource(SCHEMA.formatted(extraFeatureSet), false);
        client.submitMetadataCommand(new MetadataCommand.ApplySchema(baseVersion, "test", source), false);
        InProcessCluster.waitUntil(
                "every partition has the new version",
                () -> client.getSchemaProgress().stream().allMatch(progress -> progress.version() > baseVersion));
    }
}
