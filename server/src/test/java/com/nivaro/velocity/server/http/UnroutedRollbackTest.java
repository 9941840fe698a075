package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.http.RolledBackDisksTest.copyInPlace;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** As {@link RolledBackDisksTest}, for a client that lacks the hash key, and so does not know the partition of a write. */
@Tag("extended")
class UnroutedRollbackTest {
    private static final String STREAM = "transactions";
    private static final List<Integer> MAJORITY = List.of(1, 2);
    private static final List<String> CARDS =
            IntStream.range(0, 20).mapToObj(index -> "c" + index).toList();
    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: {type: string, sensitive: true}}
                primary_key: card
                aggregates: {card: {count_5m: {function: count, window: 5m}}}
                decisions:
                  pay:
                    target: append
                    require: [{condition: "aggregates.count_5m == 0", reason: already_paid}]
            """;

    @TempDir
    Path directory;

    @Test
    void approvesNoLostDecisionAgain() throws IOException {
        Credential credential = Credential.generate();
        try (InProcessCluster cluster =
                new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n")) {
            Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
            Files.writeString(
                    directory.resolve("credentials"),
                    "payer %s *=admin,append,read,decide%n".formatted(Credential.computeHash(credential.getSecret())));
            cluster.startAllNodes();
            try (VelocityClient client = VelocityClient.builder()
                    .servers("127.0.0.1:" + cluster.getPort(1))
                    .credential(credential)
                    .timeout(Duration.ofSeconds(60))
                    .connect()) {
                client.append(STREAM, Event.withId("kept").with("card", "other"));
                cluster.stopNode(3);
                MAJORITY.forEach(cluster::stopNode);
                for (int nodeId : MAJORITY) {
                    copyInPlace(directory.resolve("data-" + nodeId), directory.resolve("snapshot-" + nodeId));
                    cluster.startNode(nodeId);
                }
                startPayments(client, "first")
                        .forEach(payment ->
                                assertThat(payment.join().isDeclined()).isFalse());
                MAJORITY.forEach(cluster::stopNode);
                for (int nodeId : MAJORITY) {
                    cluster.deleteMarker(nodeId);
                    copyInPlace(directory.resolve("snapshot-" + nodeId), directory.resolve("data-" + nodeId));
                }

                List<CompletableFuture<AppendResult>> payments = startPayments(client, "second");
                cluster.startAllNodes();

                payments.forEach(payment -> assertThat(payment)
                        .failsWithin(Duration.ofMinutes(2))
                        .withThrowableThat()
                        .withMessageContaining("rollback of two disks"));
            }
        }
    }

    private static List<CompletableFuture<AppendResult>> startPayments(VelocityClient client, String eventId) {
        return CARDS.stream()
                .map(card -> client.appendAsync(
                        STREAM, Event.withId(eventId).with("card", card).withDecision("pay")))
                .toList();
    }
}
