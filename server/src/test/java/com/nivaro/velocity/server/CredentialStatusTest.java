package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is not healthy while a node may accept a credential that the operator has revoked. */
class CredentialStatusTest {
    private static final String CREDENTIALS_SETTING = "credentials_file: credentials\n";
    private static final Credential OPERATOR = Credential.generate();
    private static final String VALID_TEXT =
            "operator %s *=admin\n".formatted(Credential.computeHash(OPERATOR.getSecret()));

    private InProcessCluster cluster;
    private Path credentialsFile;

    @BeforeEach
    void configureCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, CREDENTIALS_SETTING + "allow_plaintext: true\n");
        credentialsFile = Files.writeString(directory.resolve("credentials"), VALID_TEXT);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void namesEveryNodeThatHasRejectedItsCredentialsFile() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = connectOperator()) {
            Files.writeString(credentialsFile, VALID_TEXT + "malformed\n");
            waitForProblemOfEveryNode(client, "its credentials_file is malformed");
            Files.delete(credentialsFile);
            waitForProblemOfEveryNode(client, "its credentials_file is missing or unreadable");

            Files.writeString(credentialsFile, VALID_TEXT);
            waitUntil(
                    "the cluster is healthy",
                    () -> client.getStatus().problems().isEmpty());
        }
    }

    @Test
    void namesTheNodeWithoutACredentialsFile() throws IOException {
        Path configFile = cluster.getConfigFile(3);
        Files.writeString(configFile, Files.readString(configFile).replace(CREDENTIALS_SETTING, ""));
        cluster.startAllNodes();
        try (VelocityClient client = connectOperator()) {
            waitForProblem(client, "nodes [3] have no credentials_file");
        }
    }

    @Test
    void failsForARevokedCredentialInsteadOfReportingUnreachableNodes() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = connectOperator()) {
            waitUntil(
                    "the cluster is healthy",
                    () -> client.getStatus().problems().isEmpty());
            Files.writeString(credentialsFile, "");
            waitUntil(
                    "the status request is refused",
                    () -> client.getStatusAsync(Duration.ofSeconds(60))
                            .handle((_, failure) -> failure instanceof VelocityException refusal
                                    && refusal.getCode() == ErrorCode.UNAUTHENTICATED)
                            .join());
        }
    }

    private static void waitForProblemOfEveryNode(VelocityClient client, String cause) {
        InProcessCluster.NODE_IDS.forEach(nodeId -> waitForProblem(client, "node %s: %s".formatted(nodeId, cause)));
    }

    private static void waitForProblem(VelocityClient client, String expectedPrefix) {
        waitUntil(
                "status has the problem: " + expectedPrefix,
                () -> client.getStatus().problems().stream().anyMatch(problem -> problem.startsWith(expectedPrefix)));
    }

    private VelocityClient connectOperator() {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .credential(OPERATOR)
                .timeout(Duration.ofSeconds(60))
                .build();
    }
}
