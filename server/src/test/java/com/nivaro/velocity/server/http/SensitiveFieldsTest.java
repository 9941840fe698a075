package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.RawConnection;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.network.peer.NodeHello;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Sensitive values as a primary key, a secondary key, part of a composite key, a plain field and a parameter. */
class SensitiveFieldsTest {
    private static final String CARD = "4929173650817264";
    private static final String EMAIL = "ada.lovelace@example.org";
    private static final String HOLDER = "Augusta Ada King";
    private static final String MERCHANT = "merchant-in-the-clear";
    private static final String STREAM = "/v1/streams/orders";
    private static final String TIMEOUT = "?timeout_ms=60000";
    private static final String SCHEMA = """
            streams:
              orders:
                fields:
                  card: {type: string, sensitive: true}
                  email: {type: string, sensitive: true}
                  holder: {type: string, sensitive: true, optional: true}
                  merchant: string
                primary_key: card
                composite_keys:
                  card_merchant: [card, merchant]
                aggregates:
                  card: {count_5m: {function: count, window: 5m}, email: {function: last, field: email, window: 5m}}
                  email: {count_5m: {function: count, window: 5m}}
                  card_merchant: {count_5m: {function: count, window: 5m}}
                decisions:
                  verify:
                    target: event
                    parameters: {holder: {type: string, sensitive: true}}
                    require: [{condition: "params.holder == event.holder", reason: other_holder}]
            """;

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;
    private final StringBuilder answers = new StringBuilder();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "audit_log: audit.jsonl\n");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        cluster.startAllNodes();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void servesClearValuesButNeverStoresOrPrintsThem() throws IOException {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream originalError = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1));
                VelocityClient client = cluster.connectClient()) {
            sendValidRequests(http);
            sendInvalidRequests(http);
            client.checkpoint();
            // Stopped nodes delete no file during the search.
            cluster.stopAllNodes();
        } finally {
            System.setErr(originalError);
        }

        List<String> encodings = new ArrayList<>(List.of(Files.readString(directory.resolve("secret"))));
        Stream.of(CARD, EMAIL, HOLDER).forEach(value -> encodings.addAll(List.of(value, packText(value))));
        String[] clearValues = encodings.toArray(String[]::new);
        assertThat(answers.toString()).doesNotContain(clearValues);
        assertThat(log.toString(StandardCharsets.UTF_8))
                .isNotEmpty()
                .doesNotContain(clearValues)
                .doesNotContain(MERCHANT);
        int merchantFileCount = 0;
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("secret"))
                    .toList()) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                assertThat(encodings.stream().filter(content::contains))
                        .as("%s", file)
                        .isEmpty();
                merchantFileCount += content.contains(MERCHANT) ? 1 : 0;
            }
        }
        assertThat(merchantFileCount)
                .as("the search finds a value that is not sensitive")
                .isPositive();
        cluster.startAllNodes();
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(2))) {
            assertThat(readCount(http, "card/" + CARD)).isEqualTo(1);
        }
    }

    @Test
    void refusesRequestsOfForeignWebPages() throws IOException {
        String ownHost = "localhost:" + cluster.getHttpPort(1);
        String read = "{'keys':[{'key_name':'card','key_value':'1'}]}";
        String target = STREAM + "/keys/read" + TIMEOUT;
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            http.post(target, read, "Host: " + ownHost, "Origin: http://" + ownHost)
                    .requireOk();
            http.post(target, read, "Host: [::1]:80").requireOk();
            for (String origin : List.of("https://shop.example", "http://localhost:1", "null")) {
                http.post(STREAM + "/events", formatEvent(HOLDER), "Host: " + ownHost, "Origin: " + origin)
                        .requireProblem(403, "forbidden", "cross-origin");
            }
            for (String host :
                    List.of("rebound.example:80", "127.0.0.1.rebound.example", "localhost.rebound.example")) {
                http.post(target, read, "Host: " + host, "Origin: http://" + host)
                        .requireProblem(403, "forbidden", "http_hosts");
            }
            http.send(RawHttpConnection.formatRequest("GET", "/healthz", "", "Host: balancer.example"));
            http.readResponse().requireOk();
        }
    }

    @Test
    void refusesClearValueOnTheBinaryProtocol() throws IOException {
        ByteWriter frames = RawConnection.createClientHello();
        int prefixOffset = FrameType.READ_AGGREGATES.beginFrame(frames);
        frames.writeVarLong(1).writeVarLong(0).writeVarLong(60_000).writeBytes(new byte[5]);
        PackedText.write(frames, CARD);
        frames.endLengthPrefix(prefixOffset);
        try (Socket socket = RawConnection.openSocket(cluster.getPort(3), frames)) {
            RawConnection.readFrame(socket);
            ByteReader response = RawConnection.readResponse(socket);
            assertThat(response.readByte()).isEqualTo(ErrorCode.INVALID_INPUT.getWireCode());
            assertThat(response.readString()).contains("card is sensitive");
        }
    }

    @Test
    void refusesAnotherSecretAtConnectAndAtOpen(@TempDir Path otherDirectory) throws IOException {
        String settings = Files.readString(cluster.getConfigFile(2));
        Files.writeString(otherDirectory.resolve("schema.yaml"), SCHEMA);
        Files.writeString(otherDirectory.resolve("secret"), "another secret of sufficient length");
        Path otherFile = Files.writeString(otherDirectory.resolve("node.yaml"), settings);
        NodeConfig other = NodeConfig.load(otherFile);
        NodeIdentity otherIdentity = NodeIdentity.fromConfig(other);

        NodeHello hello = new NodeHello(other, otherIdentity.computeClusterFingerprint());
        try (Socket socket =
                RawConnection.openSocket(cluster.getPort(1), hello.createFrame(new Hello(Hello.Role.PEER, 0), 1))) {
            assertThatThrownBy(() -> NodeHello.requireAcceptance(RawConnection.readFrame(socket)))
                    .hasMessageContaining("secret_file");
        }
        DataDirectory.open(other.dataDirectory(), NodeIdentity.fromConfig(NodeConfig.load(cluster.getConfigFile(2))))
                .close();
        assertThatThrownBy(() -> DataDirectory.open(other.dataDirectory(), otherIdentity))
                .hasMessageContaining("another secret_file");
        Files.writeString(otherFile, settings.replace("secret_file: secret", ""));
        assertThatThrownBy(() -> NodeConfig.load(otherFile)).hasMessageContaining("needs secret_file");
    }

    private void sendValidRequests(RawHttpConnection http) throws IOException {
        String event = formatEvent(HOLDER);
        JsonNode applied = recordAnswer(
                        http.post(STREAM + "/events" + TIMEOUT + "&include=email&include=card_merchant", event))
                .requireOk();
        assertThat(applied.get("included")
                        .valueStream()
                        .map(read -> read.at("/aggregates/count_5m").asLong()))
                .containsExactly(1L, 1L);
        assertThat(recordAnswer(http.post(STREAM + "/events" + TIMEOUT, event)).body())
                .contains("duplicate");
        for (String key : List.of("card/" + CARD, "email/" + EMAIL, "card_merchant/" + CARD + "," + MERCHANT)) {
            assertThat(readCount(http, key)).isEqualTo(1);
        }
        JsonNode fields = recordAnswer(http.get(STREAM + "/keys/card/" + CARD + "/events/e1" + TIMEOUT))
                .requireOk()
                .get("fields");
        String cardHash = fields.get("card").asString();
        assertThat(List.of(cardHash, fields.get("holder").asString())).allMatch(hash -> hash.startsWith("hash:"));
        assertThat(readCount(http, "card/" + cardHash)).isEqualTo(1);
        String emailHash = applied.at("/aggregates/email").asString();
        assertThat(emailHash).isEqualTo(fields.get("email").asString());
        assertThat(readCount(http, "email/" + emailHash)).isEqualTo(1);

        assertThat(verifyHolder(http, "k1", CARD, HOLDER).get("outcome").asString())
                .isEqualTo("approved");
        assertThat(verifyHolder(http, "k1", cardHash, HOLDER).get("replayed").asBoolean())
                .isTrue();
        assertThat(verifyHolder(http, "k2", CARD, EMAIL).get("reason").asString())
                .isEqualTo("other_holder");
        for (String path : List.of("/decisions/verify/outcomes/k1", "/outcomes")) {
            assertThat(recordAnswer(http.get(STREAM + path + TIMEOUT)).body()).contains(cardHash);
        }
    }

    private void sendInvalidRequests(RawHttpConnection http) throws IOException {
        String target = STREAM + "/events" + TIMEOUT;
        recordAnswer(http.post(target, formatEvent(EMAIL))).requireProblem(422, "identity_conflict", "");
        recordAnswer(http.post(target, formatEvent(HOLDER.repeat(20))))
                .requireProblem(400, "invalid_input", "'holder'");
        recordAnswer(http.post(target, "{'id':'e','fields':{'card':%s}}".formatted(CARD)))
                .requireProblem(400, "invalid_input", "'card'");
        recordAnswer(http.post(target, "{'id':'e','fields':{'card':x%s}}".formatted(CARD)))
                .requireProblem(400, "invalid_input", "JSON");
        recordAnswer(http.get(STREAM + "/keys/card/" + CARD + "/events/none" + TIMEOUT))
                .requireProblem(404, "not_found", "event");
        recordAnswer(http.get(STREAM + "/key/card/" + CARD)).requireProblem(404, "not_found", "route");
    }

    private JsonNode verifyHolder(RawHttpConnection http, String idempotencyKey, String card, String holder)
            throws IOException {
        String body = "{'key':'%s','event_id':'e1','parameters':{'holder':'%s'}}".formatted(card, holder);
        return recordAnswer(
                        http.post(STREAM + "/decisions/verify" + TIMEOUT, body, "Idempotency-Key: " + idempotencyKey))
                .requireOk();
    }

    private long readCount(RawHttpConnection http, String key) throws IOException {
        return recordAnswer(http.get(STREAM + "/keys/" + key + TIMEOUT))
                .requireOk()
                .at("/aggregates/count_5m")
                .asLong();
    }

    private RawHttpConnection.Response recordAnswer(RawHttpConnection.Response response) {
        answers.append(response.body());
        return response;
    }

    private static String formatEvent(String holder) {
        return "{'id':'e1','fields':{'card':'%s','email':'%s','holder':'%s','merchant':'%s'}}"
                .formatted(CARD, EMAIL, holder, MERCHANT);
    }

    /** Returns the content bytes of the {@code text} encoding, one per character. */
    private static String packText(String value) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, value);
        return new String(writer.getArray(), 1, writer.getSize() - 1, StandardCharsets.ISO_8859_1);
    }
}
