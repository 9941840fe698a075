package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Small requests that could make a node allocate far more than their size. Node 1 is a process with a capped heap. */
@Tag("extended")
class RequestMemoryTest {
    private static final String STREAM = "/v1/streams/transactions";
    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: string, merchant: string, note: {type: string, optional: true}}
                primary_key: card
                local_keys: {card_merchant: [card, merchant]}
                aggregates:
                  card: {count: {function: count, window: 1h}}
                  card_merchant: &notes {%s}
                  merchant: *notes
                feature_sets:
                  secondary: {keys: [merchant]}
                  local: {keys: [card_merchant, merchant]}
            """.formatted(IntStream.rangeClosed(1, 64)
            .mapToObj("note_%1$s: {function: last, field: note, window: %1$sh}"::formatted)
            .collect(Collectors.joining(", ")));

    private static InProcessCluster cluster;
    private static Process node;
    private static Path logFile;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        cluster.foundNode(1);
        logFile = directory.resolve("node.log");
        node = HttpMemoryTest.startNode(cluster.getConfigFile(1), logFile, 384);
        cluster.startNode(2);
        cluster.startNode(3);
        InProcessCluster.waitUntil("node 1 serves", () -> HttpMemoryTest.isClusterKnown(cluster));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        node.destroyForcibly().waitFor();
        cluster.close();
    }

    @Test
    void answersABatchWhoseSecondaryFeaturesHaveGigabytes() throws IOException {
        String event =
                "{'id':'large','fields':{'card':'c','merchant':'large','note':'%s'}}".formatted("x".repeat(16_000));
        post("/events?timeout_ms=60000", event).requireOk();
        String features = "?features=secondary&features_timeout_ms=10000&timeout_ms=60000";
        String smallEvent = "{'id':'e','fields':{'card':'c%s','merchant':'large'}}";
        post("/keys/read?timeout_ms=60000", "{'keys':[{'key_name':'merchant','key_value':'large'}]}")
                .requireOk();
        String events = IntStream.range(0, 5000).mapToObj(smallEvent::formatted).collect(Collectors.joining(","));

        int status = post("/events/batch" + features, "{'events':[%s]}".formatted(events))
                .status();

        assertThat(status).isIn(200, 504);
        assertThat(Files.readString(logFile)).doesNotContain("OutOfMemoryError");
        // The batch has released its share of the budget.
        int[] cardNumber = {5000};
        InProcessCluster.waitUntil("a call gets the large key", () -> {
            try {
                JsonNode answer = post("/events" + features, smallEvent.formatted(cardNumber[0]++))
                        .requireOk();
                return answer.at("/features/merchant/aggregates/note_64")
                                .asString("")
                                .length()
                        == 16_000;
            } catch (IOException failure) {
                throw new AssertionError(failure);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/events", "/events/batch"})
    void checksARepeatedTokenOfAWriteOnce(String path) throws IOException {
        String event = "{'id':'%s','fields':{'card':'token-%s','merchant':'m'}}";
        Token merged = Token.parse(post("/events?timeout_ms=60000", event.formatted("first", 0))
                .requireOk()
                .get("token")
                .asString());
        for (int index = 1; index < 40; index++) {
            merged = merged.merge(Token.parse(post("/events?timeout_ms=60000", event.formatted("first", index))
                    .requireOk()
                    .get("token")
                    .asString()));
        }
        String parameter = "&min_position=" + merged;
        String body = event.formatted("second", 0);

        JsonNode answer = post(
                        path + "?timeout_ms=60000" + parameter.repeat(4_000_000 / parameter.length()),
                        path.endsWith("batch") ? "{'events':[%s]}".formatted(body) : body)
                .requireOk();

        assertThat(answer.findValue("status").asString()).isIn("applied", "duplicate");
    }

    @Test
    void refusesATokenWithMoreOffsetsThanAPartitionCanHave() throws IOException {
        String event = "{'id':'e','fields':{'card':'offsets','merchant':'m'}}";
        Token issued = Token.parse(
                post("/events?timeout_ms=60000", event).requireOk().get("token").asString());
        String parameters = IntStream.range(1, 20_000)
                .mapToObj(timeline ->
                        "&min_position=" + Token.of(issued.getClusterId(), Map.of(0, (long) timeline << 44)))
                .collect(Collectors.joining());

        post("/events?timeout_ms=60000" + parameters, event).requireProblem(400, "invalid_token", "offsets");
        post("/events/list?timeout_ms=60000" + parameters, "{'key':'offsets'}")
                .requireProblem(400, "invalid_token", "offsets");
    }

    private static RawHttpConnection.Response post(String target, String body) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            return http.postOnce(STREAM + target, body);
        }
    }
}
