package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class SchemaAcceptanceTest {
    private static final String SCHEMA = """
            streams:
              transactions: {fields: {card: string}, primary_key: card}
              logins: {fields: {card: string}, primary_key: card}
            """;

    /** No connector can store the acceptance. That of one stream serves all, also if the registrations are full. */
    @Test
    void needsAnAdminsAcceptanceOfTheSchemaForAllStreamsAfterALossOfTheMetadata(@TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n")) {
            Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                Supplier<CompletableFuture<String>> readAcceptance =
                        () -> client.registerSourceAsync("logins", SchemaAcceptance.SOURCE_NAME, "7", true);
                assertThat(readAcceptance.get().join()).isEqualTo(SchemaAcceptance.INITIAL_VALUE);

                cluster.stopAllNodes();
                cluster.startNode(3);
                for (int nodeId : List.of(1, 2)) {
                    cluster.deleteData(nodeId, "");
                    cluster.startNode(nodeId);
                }
                cluster.acceptDataLoss(client);
                InProcessCluster.waitUntil(
                        "the loss is recorded", () -> client.getMetadata().getLossCount() > 0);
                long lossCount = client.refreshSchema(Duration.ofSeconds(30)).lossCount();
                assertThat(lossCount).isPositive();
                assertThatThrownBy(readAcceptance.get()::join)
                        .cause()
                        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
                InProcessCluster.waitForProblem(client, "a Kafka connector waits");

                for (String name : List.of("a", "b", "c")) {
                    client.registerSourceAsync("transactions", name, "x".repeat(50_000), true)
                            .join();
                }
                client.submitMetadataCommand(SchemaAcceptance.createCommand(0, lossCount), false);
                InProcessCluster.waitUntil(
                        "no connector waits",
                        () -> client.getStatus().problems().stream()
                                .noneMatch(problem -> problem.contains("connector")));
                InProcessCluster.waitUntil(
                        "the acceptance is visible",
                        () -> readAcceptance.get().exceptionally(_ -> "").join().equals(Long.toString(lossCount)));
            }
        }
    }
}
