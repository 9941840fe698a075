package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Included keys, retries and refusals on three real nodes, after a schema change. Each test has its own keys. */
@Tag("extended")
class AppendAnswersTest {
    private static final String STREAM = "transactions";
    private static final String BASE = "/v1/streams/transactions";
    private static final String LONG_TIMEOUT = "?timeout_ms=30000";
    private static final String SCHEMA = """
            streams:
              transactions:
                fields:
                  card: string
                  amount: int
                  channel: {type: string, default: pos}
                  device: {type: string, optional: true}
                primary_key: card
                state:
                  is_blocked: {type: bool, default: false}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 1h}
                  channel:
                    spend: {function: sum, field: amount, window: 1h}
            %s
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount < 100", reason: over_limit}]}
                  block: {target: key, update: {is_blocked: "true"}}
            %s
            """;

    private static InProcessCluster cluster;
    private static RawHttpConnection http;
    private static VelocityClient client;

    /** The second version adds the key {@code device} and drops the decision {@code inspect}. */
    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA.formatted("", "      inspect: {target: key}"));
        cluster.startAllNodes();
        http = new RawHttpConnection(cluster.getHttpPort(1));
        client = cluster.connectClient();
        String next = SCHEMA.formatted("      device: {spend: {function: sum, field: amount, window: 1h}}", "");
        client.submitMetadataCommand(new MetadataCommand.ApplySchema(1, "test", new SchemaSource(next, false)), false);
        InProcessCluster.waitUntil(
                "every partition has applied version 2",
                () -> client.getSchemaProgress().stream().allMatch(progress -> progress.version() == 2));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        client.close();
        cluster.close();
    }

    @Test
    void includesAKeyThatTookItsDefaultAlsoForARejectedEvent() throws IOException {
        for (int amount : List.of(1, 100)) {
            JsonNode answer = postEvent(
                    "&include=channel",
                    "{'id':'e%1$s','decision':'authorize','fields':{'card':'default','amount':%1$s}}"
                            .formatted(amount));

            assertThat(answer.get("missing")).isEmpty();
            assertThat(answer.at("/included/channel/aggregates/spend").asLong())
                    .isPositive()
                    .isEqualTo(
                            client.read(STREAM, "channel", "pos").aggregates().getLong("spend"));
        }
    }

    @Test
    void acknowledgesAnEventWhoseIncludedValueIsNoKey() throws IOException {
        for (String device : List.of("", "x".repeat(300))) {
            JsonNode answer = postEvent(
                    "&include=device",
                    "{'id':'e%s','fields':{'card':'no key','amount':1,'device':'%s'}}"
                            .formatted(device.length(), device));

            assertThat(answer.get("status").asString()).isEqualTo("applied");
            assertThat(answer.at("/missing/0").asString()).isEqualTo("device");
        }
    }

    @Test
    void bindsNoIdempotencyKeyForADroppedDecision() throws IOException {
        http.post(BASE + "/decisions/inspect" + LONG_TIMEOUT, "{'key':'first'}", "Idempotency-Key: dropped")
                .requireProblem(404, "unknown_decision", "dropped");
        http.post(BASE + "/decisions/block" + LONG_TIMEOUT, "{'key':'second'}", "Idempotency-Key: dropped")
                .requireOk();
    }

    @Test
    void replaysTheFirstAnswerFromATransferredCheckpoint() throws IOException {
        AppendOptions options = AppendOptions.DEFAULTS.withExcludeCurrent(true);
        client.append(STREAM, createCharge("e1", "replayed", 1));
        AppendResult first = client.append(STREAM, createCharge("e2", "replayed", 2), options);
        client.append(STREAM, createCharge("e3", "replayed", 4));
        client.checkpoint();

        // In the end, no node has a record that it has not copied from another.
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.stopNode(nodeId);
            AppendResult retry = client.append(STREAM, createCharge("e2", "replayed", 2), options);
            assertThat(retry.aggregates().getLong("spend")).isEqualTo(1);
            assertThat(retry)
                    .usingRecursiveComparison()
                    .ignoringFields("originalPosition")
                    .isEqualTo(first);
            cluster.deleteData(nodeId, "");
            cluster.startNode(nodeId);
            InProcessCluster.waitUntil(
                    "the cluster is healthy", () -> client.getStatus().isHealthy());
        }
        http.close();
        http = new RawHttpConnection(cluster.getHttpPort(1));

        String event = "{'id':'e%1$s','fields':{'card':'replayed','amount':%1$s}}";
        assertThat(postEvent("&exclude_current=true", event.formatted(2))
                        .at("/aggregates/spend")
                        .asLong())
                .isEqualTo(1);
        assertThat(postEvent("&exclude_current=true", event.formatted(1)).get("aggregates"))
                .isEmpty();
    }

    @Test
    void exposesTheValuesOfEveryResultToJackson() {
        JsonMapper mapper = new JsonMapper();
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of("channel"));
        Event charge = createCharge("e1", "json", 7).with("channel", "json").withDecision("authorize");
        JsonNode append = mapper.valueToTree(client.append(STREAM, charge, options));
        client.decide(STREAM, DecisionRequest.of("block", "json", "json"));

        assertThat(append.at("/aggregates/values/spend").asLong()).isEqualTo(7);
        assertThat(append.at("/included/channel/aggregates/values/spend").asLong())
                .isEqualTo(7);
        assertThat(append.at("/decision/approved").asBoolean()).isTrue();
        assertThat(append.at("/token/offsets")).hasSize(1);
        Map.of(
                        "/aggregates/values/spend", client.read(STREAM, "card", "json"),
                        "/event/fields/amount", client.readEvent(STREAM, "json", "e1", ReadOptions.DEFAULTS),
                        "/state/is_blocked", client.readState(STREAM, "card", "json", ReadOptions.DEFAULTS),
                        "/decisionId",
                                client.findOutcome(STREAM, "block", "json").orElseThrow(),
                        "/outcomes/0/approved", client.readOutcomes(STREAM, null),
                        "/partitions/0/replicas/0/offset", client.getStatus(),
                        "/0/streams/0/eventCount", client.getSchemaProgress(),
                        "/layout/nodes/0/zone", client.getMetadata())
                .forEach((pointer, result) -> assertThat(
                                mapper.valueToTree(result).at(pointer).isValueNode())
                        .as(pointer)
                        .isTrue());
    }

    private static Event createCharge(String id, String card, long amount) {
        return Event.withId(id).with("card", card).with("amount", amount);
    }

    private static JsonNode postEvent(String query, String body) throws IOException {
        return http.post(BASE + "/events" + LONG_TIMEOUT + query, body).requireOk();
    }
}
