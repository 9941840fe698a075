package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.server.warmup.WarmUp;
import com.nivaro.velocity.testkit.cluster.LocalAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class WarmUpAddressTest {
    /** Stands for the node's network address. */
    private static final String HOST = "127.0.0.2";

    @Test
    void servesHttpOnlyOnLoopbackAlthoughTlsNeedsTheAddressOfTheCertificate(@TempDir Path directory)
            throws IOException {
        var authority = new LocalAuthority(directory.resolve("tls"));
        authority.issueCertificate("node", HOST);
        Files.writeString(
                directory.resolve("schema.yaml"), "streams: {s: {fields: {card: string}, primary_key: card}}");
        Files.writeString(directory.resolve("secret"), UUID.randomUUID().toString());
        NodeConfig config = NodeConfig.load(Files.writeString(directory.resolve("node.yaml"), """
                cluster_id: %1$s
                node_id: 1
                data_directory: data
                schema: schema.yaml
                secret_file: secret
                partition_count: 6
                memory_budget: 4GiB
                tls: {certificate: %3$s, key: %4$s, ca: %5$s}
                nodes:
                  - {id: 1, zone: a, address: "%2$s:7000"}
                  - {id: 2, zone: b, address: "%2$s:7002"}
                  - {id: 3, zone: c, address: "%2$s:7004"}
                """.formatted(
                        UUID.randomUUID(),
                        HOST,
                        authority.getCertificateFile("node"),
                        authority.getKeyFile("node"),
                        authority.getCaFile())));
        Path warmUpDirectory = Files.createDirectories(config.dataDirectory()).resolve("warm-up");

        var temporaryConfig = new AtomicReference<NodeConfig>();
        try (var tls = new NodeTls(config.tlsFiles(), HOST)) {
            new WarmUp(Duration.ofMinutes(15), false).runBeforeRecovery(config, config.schemaText(), tls, () -> {
                // The first file is complete once the second exists.
                if (Files.exists(warmUpDirectory.resolve("node-2.yaml"))) {
                    temporaryConfig.set(NodeConfig.load(warmUpDirectory.resolve("node-1.yaml")));
                }
                return temporaryConfig.get() != null;
            });
        }

        assertThat(temporaryConfig.get().listenAddress().getAddress().getHostAddress())
                .isEqualTo(HOST);
        assertThat(temporaryConfig.get().httpAddress().getAddress().getHostAddress())
                .isEqualTo("127.0.0.1");
    }
}
