package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's status does not compare the credentials of a removed node, so such a node must serve no caller. */
@Tag("extended")
class RemovedNodeTest {
    private static final int NODE_ID = 4;
    private static final String EXPECTED_MESSAGE = "has been removed from the cluster";

    @ParameterizedTest(name = "missesRemoval={0}")
    @ValueSource(booleans = {false, true})
    void refusesProbesAndCallers(boolean missesRemoval, @TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, "");
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.startAllNodes();
            int port = cluster.getHttpPort(NODE_ID);
            try (VelocityClient client = cluster.connectClient()) {
                NodeAddress node = cluster.configureJoiningNode(NODE_ID);
                client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(node), List.of(NODE_ID)), false);
                cluster.startNode(NODE_ID);
                waitUntil(
                        "the node is ready",
                        () -> sendRequest(http, port, "/readyz").statusCode() == 200);

                if (missesRemoval) {
                    cluster.stopNode(NODE_ID);
                }
                client.submitMetadataCommand(new MetadataCommand.RemoveNodes(List.of(NODE_ID)), false);
                if (missesRemoval) {
                    cluster.startNode(NODE_ID);
                }

                waitUntil(
                        "the node reports its removal",
                        () -> sendRequest(http, port, "/readyz").body().contains(EXPECTED_MESSAGE));
                assertThat(sendRequest(http, port, "/readyz").statusCode()).isEqualTo(503);
                assertThat(sendRequest(http, port, "/v1/streams/transactions/keys/card/c")
                                .statusCode())
                        .isEqualTo(503);
                assertThat(sendRequest(http, port, "/healthz").statusCode()).isEqualTo(200);
                var builder = VelocityClient.builder()
                        .servers("127.0.0.1:" + node.port())
                        .timeout(Duration.ofSeconds(1));
                waitUntil(
                        "a binary client is refused",
                        () -> String.valueOf(
                                        catchThrowable(() -> builder.connect().close()))
                                .contains(EXPECTED_MESSAGE));
                waitUntil("the members are healthy", () -> client.getStatus().isHealthy());
            }
        }
    }

    /** The members are stopped, so that none can refuse a link, as for a node that is cut off. */
    @Test
    void refusesARevokedCredentialWhileNoMemberAnswers(@TempDir Path directory) throws IOException {
        Credential credential = Credential.generate();
        Path credentialsFile = Files.writeString(
                directory.resolve("member-credentials"),
                "operator %s *=admin\n".formatted(Credential.computeHash(credential.getSecret())));
        Files.copy(credentialsFile, directory.resolve("outdated-credentials"));
        var builder = VelocityClient.builder().credential(credential).timeout(Duration.ofSeconds(60));
        try (var cluster =
                new InProcessCluster(directory, "credentials_file: member-credentials\nallow_plaintext: true\n")) {
            cluster.startAllNodes();
            NodeAddress node = cluster.configureJoiningNode(NODE_ID);
            Path configFile = cluster.getConfigFile(NODE_ID);
            Files.writeString(
                    configFile, Files.readString(configFile).replace("member-credentials", "outdated-credentials"));
            try (VelocityClient client =
                    builder.servers("127.0.0.1:" + cluster.getPort(1)).connect()) {
                client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(node), List.of(NODE_ID)), false);
                cluster.startNode(NODE_ID);
                builder.servers("127.0.0.1:" + node.port()).connect().close();
                cluster.stopNode(NODE_ID);
                client.submitMetadataCommand(new MetadataCommand.RemoveNodes(List.of(NODE_ID)), false);
            }
            Files.writeString(credentialsFile, "");
            cluster.stopAllNodes();

            cluster.startNode(NODE_ID);
            // The client repeats a refused connection until its timeout.
            builder.timeout(Duration.ofSeconds(1));
            AtomicReference<Throwable> failure = new AtomicReference<>();
            waitUntil("the node answers", () -> {
                failure.set(catchThrowable(() -> builder.connect().close()));
                return failure.get() == null || failure.get().toString().contains("its credentials may be outdated");
            });
            assertThat(failure.get()).as("the refusal of a revoked credential").isInstanceOf(VelocityException.class);
        }
    }

    private static HttpResponse<String> sendRequest(HttpClient http, int port, String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
}
