package com.nivaro.velocity.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Spellings of idempotency keys, units of times and encodings, on three real nodes. Each test has its own card. */
class HttpInputTest {
    private static final String STREAM = "/v1/streams/transactions";
    private static final String LONG_TIMEOUT = "?timeout_ms=30000";

    private static InProcessCluster cluster;
    private static RawHttpConnection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        connection = new RawHttpConnection(cluster.getHttpPort(1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        connection.close();
        cluster.close();
    }

    @Test
    void treatsQuotedAndUnquotedKeyAsOne() throws IOException {
        appendCharge("quoted", "").requireOk();
        JsonNode first = sendRefund("quoted", "\"r\\\\1\"").requireOk();
        assertThat(first.get("idempotency_key").asString()).isEqualTo("r\\1");
        JsonNode retry = sendRefund("quoted", "r\\1").requireOk();
        assertThat(retry.get("replayed").asBoolean()).isTrue();
        assertThat(retry.get("decision_id")).isEqualTo(first.get("decision_id"));
        assertThat(connection
                        .get(STREAM + "/decisions/refund/outcomes/%22r%5C%5C1%22" + LONG_TIMEOUT)
                        .requireOk())
                .isEqualTo(retry);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"K, K", "K,K", "K,", "\"K\", \"K\"", "\"K\", K", "\"K", "\"K\";a=1", "K\r\nidempotency-key: K"})
    void refusesMergedOrRepeatedHeader(String value) throws IOException {
        appendCharge("merged", "").requireOk();
        sendRefund("merged", value).requireProblem(400, "invalid_input", "Idempotency-Key");
    }

    @Test
    void replaysStoredKeyWithCommaInEitherSpelling() throws IOException {
        appendCharge("comma", "").requireOk();
        try (VelocityClient client = cluster.connectClient()) {
            client.decide(
                    "transactions",
                    DecisionRequest.of("refund", "a,b", "comma")
                            .withEventId("e1")
                            .with("amount", 1));
        }
        assertThat(sendRefund("comma", "a,b").requireOk().get("replayed").asBoolean())
                .isTrue();
        assertThat(sendRefund("comma", "\"a,b\"").requireOk().get("replayed").asBoolean())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            longs = {0, 1_793_611_800L, 20_261_102L, 202_611_020_930L, 20_261_102_093_000L, 1_793_611_800_000_000L})
    void refusesTimeInAnotherUnit(long time) throws IOException {
        appendCharge("time", "'time':" + time + ",").requireProblem(400, "invalid_input", "epoch milliseconds");
    }

    @Test
    void refusesUnpairedSurrogate() throws IOException {
        appendCharge("\\ud800", "").requireProblem(400, "invalid_input", "surrogate");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Caf\u00e9", "\u00c0\u00b1", "\u00ed\u00a0\u0080", "\u00f4\u0090\u0080\u0080"})
    void refusesInvalidUtf8(String octets) {
        ByteWriter body = new ByteWriter().writeBytes(('"' + octets + '"').getBytes(ISO_8859_1));
        assertThatThrownBy(() -> StrictJsonReader.parseBody(body, json -> json.readString("id")))
                .hasMessage("the body is not valid UTF-8");
    }

    private static RawHttpConnection.Response appendCharge(String card, String extraMembers) throws IOException {
        return connection.post(
                STREAM + "/events" + LONG_TIMEOUT,
                "{%s'id':'e1','fields':{'card':'%s','merchant':'m','amount':100}}".formatted(extraMembers, card));
    }

    private static RawHttpConnection.Response sendRefund(String card, String headerValue) throws IOException {
        return connection.post(
                STREAM + "/decisions/refund" + LONG_TIMEOUT,
                "{'key':'%s','event_id':'e1','parameters':{'amount':1}}".formatted(card),
                "Idempotency-Key: " + headerValue);
    }
}
