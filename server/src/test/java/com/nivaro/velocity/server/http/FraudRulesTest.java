package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code examples/fraud-rules.yaml} on three real nodes, through HTTP and the client. Each test has its own keys. */
@Tag("extended")
class FraudRulesTest {
    private static final String STREAM = "transactions";
    private static final String BASE = "/v1/streams/transactions";
    private static final String LONG_TIMEOUT = "?timeout_ms=30000";

    private static InProcessCluster cluster;
    private static RawHttpConnection http;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.copy(
                Path.of("../examples/fraud-rules.yaml"),
                directory.resolve("schema.yaml"),
                StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
        http = new RawHttpConnection(cluster.getHttpPort(1));
        client = cluster.connectClient();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        client.close();
        cluster.close();
    }

    @Test
    void returnsThePreviousCountryWithExcludeCurrent() throws IOException {
        String event = "{'id':'%1$s',%2$s'fields':{'card':'travels','merchant':'m','amount':500,'country':'%1$s'}}";
        JsonNode first = postEvent("&exclude_current=true", event.formatted("DE", ""));
        assertThat(first.get("last_country").isNull()).isTrue();
        JsonNode second = postEvent("", event.formatted("BR", "'exclude_current':true,"));
        assertThat(second.get("last_country").asString()).isEqualTo("DE");
        Aggregates current = client.read(STREAM, "card", "travels").aggregates();
        assertThat(current.getString("last_country")).isEqualTo("BR");
        assertThat(current.getLong("countries_1h")).isEqualTo(2);
        http.post(BASE + "/events", event.formatted("US", "'exclude_current':1,"))
                .requireProblem(400, "invalid_input", "exclude_current");
    }

    @Test
    void readsACompositeKeyWhoseValueHasSeparators() throws IOException {
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of("card_merchant", "device"));
        client.append(STREAM, createCharge("large", "tester", "Shop, \\Inc", 200));
        AppendResult result = client.append(STREAM, createCharge("small", "tester", "Shop, \\Inc", 199), options);
        assertThat(result.missing()).containsExactly("device");
        assertThat(result.included().get("card_merchant").aggregates().getLong("small_charges_10m"))
                .isEqualTo(1);
        assertThat(CompositeKeys.joinValues("tester", "Shop, \\Inc")).isEqualTo("tester,Shop\\, \\\\Inc");
        assertThat(readKey("card_merchant/tester,Shop%5C,%20%5C%5CInc")
                        .at("/aggregates/small_charges_10m")
                        .asLong())
                .isEqualTo(1);
        http.get(BASE + "/keys/card_merchant/tester").requireProblem(400, "invalid_input", "needs 2 values");
        http.get(BASE + "/keys/card_merchant/a,b%5C").requireProblem(400, "invalid_input", "backslash");
    }

    @Test
    void marksADistinctCountBeyondItsCap() throws IOException {
        for (int index = 0; index < 105; index++) {
            client.append(STREAM, createCharge("e", "stolen" + index, "m", 500).with("device", "emulator"));
            if (index == 99) {
                assertThat(client.read(STREAM, "device", "emulator").aggregates())
                        .hasToString("{cards_24h=100}");
            }
        }
        JsonNode answer = readKey("device/emulator");
        assertThat(answer.at("/aggregates/cards_24h").asLong()).isEqualTo(101);
        assertThat(answer.get("capped")).hasToString("[\"cards_24h\"]");
    }

    private static Event createCharge(String id, String card, String merchant, long amount) {
        return Event.withId(id).with("card", card).with("merchant", merchant).with("amount", amount);
    }

    private static JsonNode postEvent(String query, String body) throws IOException {
        return http.post(BASE + "/events" + LONG_TIMEOUT + query, body)
                .requireOk()
                .get("aggregates");
    }

    private static JsonNode readKey(String path) throws IOException {
        return http.get(BASE + "/keys/" + path + LONG_TIMEOUT).requireOk();
    }
}
