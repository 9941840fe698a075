package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The records by which a connector tells a new consumer group from one that has lost its offsets. */
@Tag("extended")
final class SourceRegistrationTest {
    private static final String STREAM = "transactions";
    private static final String SCHEMA = """
            streams:
              transactions: {fields: {card: string}, primary_key: card}
              logins: {fields: {card: string}, primary_key: card}
            """;

    @Test
    void keepsTheFirstValueUntilTheMetadataLosesData(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                assertThat(client.registerSourceAsync(STREAM, "a", "first", false)
                                .join())
                        .isEqualTo("first");
                cluster.stopAllNodes();
                cluster.startAllNodes();
                assertThat(client.registerSourceAsync(STREAM, "a", "second", true)
                                .join())
                        .isEqualTo("first");

                cluster.stopAllNodes();
                cluster.startNode(3);
                for (int nodeId : List.of(1, 2)) {
                    cluster.deleteData(nodeId, "");
                    cluster.startNode(nodeId);
                }
                cluster.acceptDataLoss(client);
                InProcessCluster.waitUntil(
                        "the loss is recorded", () -> client.getMetadata().getLossCount() > 0);
                assertThat(client.getMetadata().registrations()).isEmpty();
                assertRefusal(client.registerSourceAsync(STREAM, "b", "third", false), ErrorCode.NOT_FOUND);
                assertThat(client.registerSourceAsync(STREAM, "b", "third", true)
                                .join())
                        .isEqualTo("third");
                assertThat(client.registerSourceAsync(STREAM, "b", "fourth", false)
                                .join())
                        .isEqualTo("third");
                assertThat(client.replaceSourceAsync(STREAM, "b", "fifth").join())
                        .isEqualTo("fifth");
                InProcessCluster.waitUntil(
                        "the replacement is visible",
                        () -> client.registerSourceAsync(STREAM, "b", "sixth", false)
                                .join()
                                .equals("fifth"));
            }
        }
    }

    @Test
    void limitsACredentialToTheSpaceOfItsStream(@TempDir Path directory) throws IOException {
        Credential payments = Credential.generate();
        Credential logins = Credential.generate();
        Files.write(
                directory.resolve("credentials"),
                List.of(
                        "payments %s transactions=append".formatted(Credential.computeHash(payments.getSecret())),
                        "logins %s logins=append".formatted(Credential.computeHash(logins.getSecret()))));
        try (InProcessCluster cluster = new InProcessCluster(
                directory, "shutdown_delay: 0ms\ncredentials_file: credentials\nallow_plaintext: true\n")) {
            Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
            cluster.startAllNodes();
            try (VelocityClient client = connectClient(cluster, payments);
                    VelocityClient otherClient = connectClient(cluster, logins)) {
                String value = "x".repeat(50_000);
                for (String name : List.of("a", "b", "c")) {
                    client.registerSourceAsync(STREAM, name, value, false).join();
                }
                assertRefusal(client.registerSourceAsync(STREAM, "d", "", true), ErrorCode.NOT_FOUND);
                assertRefusal(client.replaceSourceAsync(STREAM, "a", ""), ErrorCode.NOT_FOUND);
                assertThat(client.registerSourceAsync(STREAM, "a", "", false).join())
                        .isEqualTo(value);

                client.markHistory();
                assertRefusal(client.registerSourceAsync("logins", "a", "foreign", false), ErrorCode.FORBIDDEN);
                assertRefusal(client.replaceSourceAsync("logins", "a", "foreign"), ErrorCode.FORBIDDEN);
                assertThat(otherClient
                                .registerSourceAsync("logins", "a", "own", false)
                                .join())
                        .isEqualTo("own");
            }
        }
    }

    private static VelocityClient connectClient(InProcessCluster cluster, Credential credential) {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .credential(credential)
                .timeout(Duration.ofSeconds(60))
                .connect();
    }

    private static void assertRefusal(CompletableFuture<String> answer, ErrorCode expectedCode) {
        assertThatThrownBy(answer::join).cause().hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
