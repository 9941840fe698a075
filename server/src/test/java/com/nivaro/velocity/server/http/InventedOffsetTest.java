package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A credential that may decide only on the stream {@code sandbox} has named an offset that no partition has issued. */
@Tag("extended")
class InventedOffsetTest {
    private static final String SCHEMA = """
            streams:
              sandbox: &stream {fields: {card: string}, primary_key: card, decisions: {touch: {target: key}}}
              transactions: *stream
            """;
    private static final String ADMIN_SECRET = Credential.generate().getSecret();
    private static final String TESTER_SECRET = Credential.generate().getSecret();

    private static InProcessCluster cluster;
    private static Path auditFile;

    @BeforeAll
    static void sendInventedOffset(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n");
        auditFile = directory.resolve("data-1/audit.jsonl");
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Files.writeString(
                directory.resolve("credentials"),
                "admin %s *=admin\ntester %s sandbox=decide\n"
                        .formatted(Credential.computeHash(ADMIN_SECRET), Credential.computeHash(TESTER_SECRET)));
        cluster.startAllNodes();
        Token issued = Token.parse(sendDecision("sandbox", "first", "", TESTER_SECRET)
                .requireOk()
                .get("token")
                .asString());
        Map<Integer, Long> offsets = issued.getOffsets();
        offsets.replaceAll((_, offset) -> offset + 1_000_000_000);
        sendDecision("sandbox", "second", "&min_position=" + Token.of(issued.getClusterId(), offsets), TESTER_SECRET)
                .requireProblem(400, "invalid_token", "offset");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void auditsTheReportWithItsCredential() {
        InProcessCluster.waitUntil("the report is audited", () -> {
            try {
                return Files.readAllLines(auditFile).stream()
                        .anyMatch(line -> line.contains("tester") && line.contains("REPORT_LOST_POSITION"));
            } catch (IOException failure) {
                throw new AssertionError(failure);
            }
        });
    }

    @Test
    @ExpectedToFail(message = "the status of a decision on another stream")
    void stopsNoDecisionOfAnotherStream() throws IOException {
        assertThat(sendDecision("transactions", "third", "", ADMIN_SECRET).status())
                .as("the status of a decision on another stream")
                .isEqualTo(200);
    }

    private static RawHttpConnection.Response sendDecision(String stream, String key, String query, String secret)
            throws IOException {
        try (var http = new RawHttpConnection(cluster.getHttpPort(1))) {
            return http.post(
                    "/v1/streams/%s/decisions/touch?timeout_ms=60000%s".formatted(stream, query),
                    "{'key':'4000'}",
                    "Idempotency-Key: " + key,
                    "Authorization: Bearer " + secret);
        }
    }
}
