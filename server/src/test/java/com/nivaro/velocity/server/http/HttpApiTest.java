package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every route, on three real nodes. Writes go through node 1 and reads through node 2; each test has its own keys. */
class HttpApiTest {
    private static final String STREAM = "/v1/streams/transactions";
    private static final String LONG_TIMEOUT = "?timeout_ms=30000";
    private static final String EVENTS = STREAM + "/events" + LONG_TIMEOUT;
    private static final String REFUND = STREAM + "/decisions/refund" + LONG_TIMEOUT;

    private static InProcessCluster cluster;
    private static RawHttpConnection writer;
    private static RawHttpConnection reader;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        connectCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        writer.close();
        reader.close();
        cluster.close();
    }

    @Test
    void appendsOnceAndRefusesAnotherPayload() throws IOException {
        JsonNode applied =
                writer.post(EVENTS, formatEvent("e1", "once", "m", 10)).requireOk();
        assertThat(applied.propertyNames()).containsExactly("status", "aggregates", "as_of", "position", "token");
        assertThat(applied.get("position").propertyNames()).containsExactly("partition", "epoch", "offset");
        assertAggregates(applied, 1, 10);
        assertAggregates(writer.post(EVENTS, formatEvent("e2", "once", "m", 5)).requireOk(), 2, 15);
        JsonNode duplicate =
                reader.post(EVENTS, formatEvent("e1", "once", "m", 10)).requireOk();
        assertThat(duplicate.get("status").asString()).isEqualTo("duplicate");
        assertThat(duplicate.get("original_position")).isEqualTo(applied.get("position"));
        assertAggregates(duplicate, 2, 15);
        writer.post(EVENTS, formatEvent("e1", "once", "m", 11)).requireProblem(422, "identity_conflict", "");
    }

    @Test
    void refusesWhatBreaksTheSchemaWithoutEffect() throws IOException {
        writer.post(EVENTS, formatEvent("e1", "refused", "m", -1)).requireProblem(400, "invalid_input", "amount");
        writer.post(EVENTS, "{'id':'e1','fields':{'card':4000,'merchant':'m','amount':1}}")
                .requireProblem(400, "invalid_input", "'card'");
        writer.post(EVENTS, formatEvent("e1", "refused", "m", 1).replace("{'id'", "{'time':99999999999999,'id'"))
                .requireProblem(400, "invalid_input", "time");
        writer.post("/v1/streams/other/events" + LONG_TIMEOUT, formatEvent("e1", "refused", "m", 1))
                .requireProblem(404, "unknown_stream", "other");
        writer.post(
                        "/v1/streams/other/events/batch" + LONG_TIMEOUT,
                        "{'events':[" + formatEvent("e1", "refused", "m", 1) + "]}")
                .requireProblem(404, "unknown_stream", "other");
        reader.get(STREAM + "/keys/device/d" + LONG_TIMEOUT).requireProblem(404, "unknown_key_name", "device");
        reader.get(STREAM + "/keys/merchant/m/events/e1" + LONG_TIMEOUT)
                .requireProblem(404, "unknown_key_name", "primary key");
        reader.get(STREAM + "/keys/card/c?min_position=" + Token.of(new UUID(1, 1), Map.of()))
                .requireProblem(400, "invalid_token", "cluster");
        assertAggregates(readKey("card/refused", ""), 0, 0);
    }

    @Test
    void readsInEveryModeWithEncodedPathSegments() throws IOException {
        String token = writer.post(EVENTS, formatEvent("e/1", "a+b/c é%", "shop 1", 7))
                .requireOk()
                .get("token")
                .asString();
        String card = "card/a+b%2Fc%20%C3%A9%25";
        JsonNode current = readKey(card, "");
        assertThat(current.propertyNames())
                .containsExactly("aggregates", "as_of", "position", "token", "stale", "staleness_ms");
        assertThat(current.get("stale").asBoolean()).isFalse();
        assertAggregates(current, 1, 7);
        JsonNode bounded = readKey(
                "merchant/shop%201",
                "&sources=true&max_staleness_ms=60000&min_position=" + token + "&min_position="
                        + current.get("token").asString());
        assertThat(bounded.get("stale").asBoolean()).isTrue();
        assertThat(bounded.get("sources").get(0).propertyNames()).containsExactly("partition", "offset");
        assertAggregates(bounded, 1, 7);
        assertThat(readKey(card + "/events/e%2F1", "").get("fields"))
                .hasToString(
                        "{\"card\":\"a+b/c é%\",\"merchant\":\"shop 1\",\"amount\":7,\"refunded\":0,\"declined\":false,\"reversed\":false}");
        assertThat(reader.get(STREAM + "/keys/" + card + "/events/absent" + LONG_TIMEOUT)
                        .requireProblem(404, "not_found", "event")
                        .propertyNames())
                .contains("position", "stale");
    }

    @Test
    void refusesPositionThatIsNotReached() throws IOException {
        JsonNode answer = readKey("card/ahead", "");
        Token ahead = Token.of(
                Token.parse(answer.get("token").asString()).getClusterId(),
                Map.of(answer.get("position").get("partition").asInt(), 1L << 40));
        RawHttpConnection.Response response =
                reader.get(STREAM + "/keys/card/ahead?timeout_ms=200&min_position=" + ahead);
        assertThat(response.status()).isEqualTo(503);
    }

    @Test
    void answersEachElementOfABatchInOrder() throws IOException {
        String events = String.join(
                ",",
                formatEvent("e1", "batch", "batch", 1),
                "{'id':'e2','fields':{'amount':[{'a':[]}]},'time':1}",
                "7",
                formatEvent("e3", "batch", "batch", -1),
                formatEvent("e4", "batch2", "batch", 2));
        JsonNode results = writer.post(STREAM + "/events/batch" + LONG_TIMEOUT, "{'events':[" + events + "]}")
                .requireOk()
                .get("results");
        // An event that was sent twice is a duplicate. The reads below show that each counts once.
        assertThat(results.valueStream()
                        .map(result -> result.get("status").asString().replace("duplicate", "applied")))
                .containsExactly("applied", "400", "400", "400", "applied");

        String keys =
                "{'keys':[{'key_name':'merchant','key_value':'batch'},{'key_name':'device','key_value':'d'},{'key_name':'card','key_value':'batch','event_id':'e1'},{'key_name':'card','key_value':'batch','event_id':'e2'}]}";
        JsonNode reads = reader.post(STREAM + "/keys/read" + LONG_TIMEOUT, keys)
                .requireOk()
                .get("results");
        assertAggregates(reads.get(0), 2, 3);
        assertThat(reads.get(1).get("code").asString()).isEqualTo("unknown_key_name");
        assertThat(reads.get(2).get("fields").get("amount").asLong()).isEqualTo(1);
        assertThat(reads.get(3).get("code").asString()).isEqualTo("not_found");
    }

    @Test
    void appliesLargeBodyOnlyIfAllOfItIsValidJson() throws IOException {
        String target = STREAM + "/events/batch" + LONG_TIMEOUT;
        String start = "{'events':[7," + formatEvent("e1", "padded", "padded", 3) + " ".repeat(3 << 20);
        writer.post(target, start + "]").requireProblem(400, "invalid_input", "not valid JSON");
        JsonNode results = writer.post(target, start + "]}").requireOk().get("results");
        assertThat(results.valueStream().map(result -> result.get("status").asString()))
                .containsExactly("400", "applied");
    }

    @Test
    void appliesTheLargestBatch() throws IOException {
        String events = IntStream.range(0, 10_000)
                .mapToObj(index -> formatEvent("e" + index, "large" + index % 50, "large", 1))
                .collect(Collectors.joining(","));
        JsonNode results = writer.post(STREAM + "/events/batch" + LONG_TIMEOUT, "{'events':[" + events + "]}")
                .requireOk()
                .get("results");
        assertThat(results.valueStream()).hasSize(10_000).allMatch(result -> result.has("aggregates"));
        assertAggregates(readKey("merchant/large", ""), 10_000, 10_000);
    }

    @Test
    void includesSecondaryKeyFromQueryOrBody() throws IOException {
        assertAggregates(
                writer.post(EVENTS + "&include=merchant", formatEvent("e1", "i1", "included", 3))
                        .requireOk()
                        .get("included")
                        .get("merchant"),
                1,
                3);
        JsonNode answer = writer.post(
                        EVENTS, formatEvent("e1", "i2", "included", 4).replace("{'id'", "{'include':['merchant'],'id'"))
                .requireOk();
        assertAggregates(answer.get("included").get("merchant"), 2, 7);
        assertThat(answer.get("missing")).isEmpty();
    }

    @Test
    void decidesOnceAndServesTheOutcomeByLookupAndFeed() throws IOException {
        writer.post(EVENTS, formatEvent("e1", "refunded", "m", 10)).requireOk();
        String request = "{'key':'refunded','event_id':'e1','parameters':{'amount':6}}";
        JsonNode approved = writer.post(REFUND, request, "Idempotency-Key: r/é").requireOk();
        assertThat(approved.get("outcome").asString()).isEqualTo("approved");
        assertThat(approved.has("reason")).isFalse();
        assertThat(approved.get("fields").get("refunded").asLong()).isEqualTo(6);
        JsonNode replayed = reader.post(REFUND, request, "Idempotency-Key: r/é").requireOk();
        assertThat(replayed.get("replayed").asBoolean()).isTrue();
        assertThat(replayed.get("decision_id")).isEqualTo(approved.get("decision_id"));
        assertThat(reader.get(STREAM + "/decisions/refund/outcomes/r%2F%C3%A9" + LONG_TIMEOUT)
                        .requireOk())
                .isEqualTo(replayed);
        reader.get(STREAM + "/decisions/refund/outcomes/absent" + LONG_TIMEOUT)
                .requireProblem(404, "not_found", "outcome");
        writer.post(REFUND, request.replace("refunded", "other"), "Idempotency-Key: r/é")
                .requireProblem(422, "identity_conflict", "");
        writer.post(REFUND, request.replace("6", "0"), "Idempotency-Key: r2")
                .requireProblem(400, "invalid_input", "amount");
        assertThat(writer.post(REFUND, request, "Idempotency-Key: r2")
                        .requireOk()
                        .get("reason")
                        .asString())
                .isEqualTo("exceeds_refundable_amount");

        String feed = STREAM + "/outcomes" + LONG_TIMEOUT + "&limit=1&after=";
        JsonNode first = reader.get(feed).requireOk();
        assertThat(first.get("outcomes")).containsExactly(replayed);
        JsonNode second = writer.get(feed + first.get("cursor").asString()).requireOk();
        assertThat(second.get("outcomes").get(0).get("idempotency_key").asString())
                .isEqualTo("r2");
        assertThat(reader.get(feed + second.get("cursor").asString())
                        .requireOk()
                        .get("outcomes"))
                .isEmpty();
        reader.get(feed + approved.get("token").asString()).requireProblem(400, "invalid_token", "cursor");
    }

    @Test
    void reportsEveryNodeAndPartition() throws IOException {
        JsonNode status = reader.get("/v1/status" + LONG_TIMEOUT).requireOk();
        assertThat(status.get("nodes")
                        .valueStream()
                        .map(node -> node.get("zone").asString()))
                .containsExactly("a", "b", "c");
        assertThat(status.get("partitions").valueStream())
                .hasSize(6)
                .allMatch(partition -> partition.get("replicas").size() == 3);
    }

    @Test
    void servesOnlyLabelledReadsWithoutAMajority() throws IOException {
        String token = writer.post(EVENTS, formatEvent("e1", "isolated", "m", 9))
                .requireOk()
                .get("token")
                .asString();
        try (RawHttpConnection isolated = new RawHttpConnection(cluster.getHttpPort(3))) {
            String card = STREAM + "/keys/card/isolated";
            isolated.get(card + LONG_TIMEOUT).requireOk();
            cluster.stopNode(1);
            cluster.stopNode(2);
            JsonNode answer = isolated.get(card + LONG_TIMEOUT + "&max_staleness_ms=600000&min_position=" + token)
                    .requireOk();
            assertThat(answer.get("stale").asBoolean()).isTrue();
            assertAggregates(answer, 1, 9);
            isolated.get(card + "?timeout_ms=200").requireProblem(503, "no_quorum", "");
            RawHttpConnection.Response refusal;
            // A pause during the last attempt, which has only milliseconds left, hides the cause.
            do {
                refusal = isolated.postOnce(
                        STREAM + "/events?timeout_ms=2000", formatEvent("e1", "unacknowledged", "m", 1));
            } while (refusal.status() == 429 && refusal.body().contains("paused or busy"));
            assertThat(refusal.status()).isIn(503, 504);
        } finally {
            writer.close();
            reader.close();
            connectCluster();
        }
    }

    private static void connectCluster() throws IOException {
        cluster.startAllNodes();
        writer = new RawHttpConnection(cluster.getHttpPort(1));
        reader = new RawHttpConnection(cluster.getHttpPort(2));
    }

    private static String formatEvent(String id, String card, String merchant, long amount) {
        return "{'id':'%s','fields':{'card':'%s','merchant':'%s','amount':%s}}".formatted(id, card, merchant, amount);
    }

    private static JsonNode readKey(String path, String extraQuery) throws IOException {
        return reader.get(STREAM + "/keys/" + path + LONG_TIMEOUT + extraQuery).requireOk();
    }

    private static void assertAggregates(JsonNode answer, long expectedCount, long expectedSpend) {
        assertThat(answer.get("aggregates"))
                .hasToString("{\"count_5m\":%s,\"spend_5m\":%s}".formatted(expectedCount, expectedSpend));
    }
}
