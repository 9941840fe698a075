package com.nivaro.velocity.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads {@code config/node.yaml}, the template that the distribution ships. */
final class ProductionConfigTest {
    private static final String PLACEHOLDER = "REPLACE-WITH-A-UUID";

    @TempDir
    Path directory;

    private String template = "";

    @BeforeEach
    void copyFiles() throws IOException {
        template = Files.readString(Path.of("../config/node.yaml"));
        Files.copy(Path.of("../examples/payments.yaml"), directory.resolve("schema.yaml"));
        Files.writeString(directory.resolve("cluster-secret"), "s".repeat(64));
    }

    @Test
    void refusesThePlaceholderClusterId() {
        assertThatThrownBy(() -> loadConfig(template)).hasMessageContainingAll("cluster_id", "must be a UUID");
    }

    @Test
    void requiresTlsAndCredentials() throws IOException {
        NodeConfig config =
                loadConfig(template.replace(PLACEHOLDER, UUID.randomUUID().toString()));
        assertThat(config.tlsFiles()).isNotNull();
        assertThat(config.security().credentialsFile()).isEqualTo(directory.resolve("credentials"));
    }

    @Test
    void acceptsEverySettingThatIsCommentedOut() throws IOException {
        NodeConfig config = loadConfig(
                template.replace(PLACEHOLDER, UUID.randomUUID().toString()).replaceAll("(?m)^#(?=\\w)", ""));
        assertThat(config.pinsThreads()).isTrue();
        assertThat(config.memoryBudgetBytes()).isEqualTo(16L << 30);
    }

    private NodeConfig loadConfig(String text) throws IOException {
        return NodeConfig.load(Files.writeString(directory.resolve("node.yaml"), text));
    }
}
