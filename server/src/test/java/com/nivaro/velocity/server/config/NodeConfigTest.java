package com.nivaro.velocity.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConfigTest {
    private static final String SCHEMA = """
            streams:
              clicks:
                fields: {user: string, page: string}
                primary_key: user
                aggregates: {user: {count_5m: {function: count, window: 5m}}}
            """;
    private static final String SETTINGS = """
            cluster_id: 7c0e1a52-0000-4000-8000-000000000001
            node_id: 1
            data_directory: data
            schema: schema.yaml
            partition_count: 18
            nodes:
              - {id: 1, zone: a, address: "127.0.0.1:7400"}
              - {id: 2, zone: b, address: "127.0.0.1:7410"}
              - {id: 3, zone: c, address: "[::1]:7420"}
            """;

    @TempDir
    Path directory;

    @Test
    void derivesDefaultsAndResolvesPathsAgainstFile() throws IOException {
        NodeConfig config = loadConfig(SETTINGS, SCHEMA);
        assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(config.listenAddress()).isEqualTo(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7400));
        assertThat(config.httpAddress()).isEqualTo(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7401));
        assertThat(config.layout().getNode(3).host()).isEqualTo("::1");
        assertThat(config.shardCount()).isBetween(1, 6);
        assertThat(config.getPartitions()).hasSize(18);
    }

    @ParameterizedTest
    @CsvSource({"listen_address", "http_address"})
    void listensBeyondLoopbackOnlyWithTlsAndCredentialsUnlessWaived(String key) throws IOException {
        String settings = SETTINGS + key + ": 0.0.0.0:7500\n";
        assertThatThrownBy(() -> loadConfig(settings, SCHEMA))
                .hasMessageContaining(key + "=0.0.0.0:7500 is not a loopback address");
        assertThatThrownBy(() -> loadConfig(settings + "allow_plaintext: false", SCHEMA))
                .hasMessageContaining("is not a loopback address");
        assertThatThrownBy(() -> loadConfig(settings + "allow_plaintext: true", SCHEMA))
                .hasMessageContaining("add credentials_file, or set allow_unauthenticated: true");
        assertThat(loadConfig(settings + "allow_plaintext: true\nallow_unauthenticated: true", SCHEMA)
                        .tlsFiles())
                .isNull();
        String tls = "tls: {certificate: a, key: b, ca: c}\n";
        assertThatThrownBy(() -> loadConfig(settings + tls, SCHEMA))
                .hasMessageContaining("add credentials_file, or set allow_unauthenticated: true");
        assertThat(loadConfig(settings + tls + "allow_unauthenticated: true", SCHEMA)
                        .security()
                        .credentialsFile())
                .isNull();
        Files.writeString(directory.resolve("secret"), "s".repeat(32));
        assertThat(loadConfig(settings + tls + "credentials_file: d\nsecret_file: secret", SCHEMA)
                        .tlsFiles())
                .isEqualTo(new TlsFiles(directory.resolve("a"), directory.resolve("b"), directory.resolve("c")));
    }

    @Test
    void refusesUnsafeSecuritySettings() throws IOException {
        Files.writeString(directory.resolve("secret"), "s".repeat(32));
        Files.writeString(directory.resolve("short"), "s".repeat(31));
        Files.writeString(Files.createDirectory(directory.resolve("data")).resolve("secret"), "s".repeat(32));
        Map.of(
                        "credentials_file: c",
                        "credentials_file needs secret_file",
                        "credentials_file: c\nsecret_file: secret",
                        "credentials_file needs a tls section",
                        "secret_file: short",
                        "at least 32 random characters",
                        "secret_file: absent",
                        "NoSuchFileException",
                        "secret_file: data/secret",
                        "must be outside data_directory")
                .forEach(
                        (settings, expectedMessage) -> assertThatThrownBy(() -> loadConfig(SETTINGS + settings, SCHEMA))
                                .hasMessageContaining(expectedMessage));
    }

    @Test
    void parsesSizesAndDurations() throws IOException {
        NodeConfig config = loadConfig(SETTINGS + "memory_budget: 12GiB\nscrub_interval: 12h\n", SCHEMA);
        assertThat(config.memoryBudgetBytes()).isEqualTo(12L << 30);
        assertThat(config.scrubIntervalMillis()).isEqualTo(43_200_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            data_directory: data | data_directory: s3://b/d | data_directory: the value is a URL
            schema: schema.yaml  | schema: file:///s.yaml | schema: the value is a URL
            node_id: 1           | node: 1              | unknown key node
            node_id: 1           | node_id: 4           | node_id=4 is not listed
            node_id: 1           | node_id:             | node_id needs a value
            node_id: 1           | partition_count: 3   | duplicate key
            partition_count: 18  | partition_count: 0   | partition_count=0 must be an integer from 1 to 4096
            partition_count: 18  | partition_count: "3" | without quotes or leading zeros
            partition_count: 18  | partition_count:\u00a03 | has a no-break space
            7c0e1a52-            | x-                   | must be a UUID
            zone: c              | zone: b              | in exactly 3 zones
            zone: c              | region: c            | nodes[2]: unknown key region
            7410                 | 7400                 | used by two nodes
            7410                 | 74100                | must be host:port
            schema.yaml          | absent.yaml          | cannot read
            """)
    void namesInvalidSetting(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> loadConfig(SETTINGS.replace(original, replacement), SCHEMA))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            000000000001               | 000000000002               | cluster_id=
            node_id: 1                 | node_id: 2                 | node_id=1
            partition_count: 18        | partition_count: 9         | partition_count=18
            """)
    void refusesChangedIdentity(String original, String replacement, String expectedSetting) throws IOException {
        openDirectory(SETTINGS, SCHEMA);
        assertThatThrownBy(() -> openDirectory(SETTINGS.replace(original, replacement), SCHEMA))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("was created with " + expectedSetting);
    }

    @Test
    void acceptsNewAddressesAndAnotherSchemaFile() throws IOException {
        byte[] fingerprint = openDirectory(SETTINGS, SCHEMA);
        String reordered = SCHEMA.replace("user: string, page: string", "page: string, user: string");
        assertThat(openDirectory(SETTINGS.replace("7410", "7500"), reordered)).isEqualTo(fingerprint);
    }

    @Test
    void repairsOneIdentityFileButRefusesDataWithoutAny() throws IOException {
        openDirectory(SETTINGS, SCHEMA);
        Files.createDirectory(directory.resolve("data/wal"));
        Path identity = directory.resolve("data/identity");
        Path copy = directory.resolve("data/identity.copy");
        Files.writeString(identity, "damaged");
        openDirectory(SETTINGS, SCHEMA);
        assertThat(identity).hasSameBinaryContentAs(copy);

        Files.delete(identity);
        Files.delete(copy);
        assertThatThrownBy(() -> openDirectory(SETTINGS, SCHEMA)).hasMessageContaining("no readable identity file");
    }

    private NodeConfig loadConfig(String settings, String schema) throws IOException {
        Files.writeString(directory.resolve("schema.yaml"), schema);
        return NodeConfig.load(Files.writeString(directory.resolve("node.yaml"), settings));
    }

    /** Opens and closes the data directory, and returns the cluster fingerprint. */
    private byte[] openDirectory(String settings, String schema) throws IOException {
        NodeConfig config = loadConfig(settings, schema);
        NodeIdentity identity = NodeIdentity.fromConfig(config);
        DataDirectory.open(config.dataDirectory(), identity).close();
        return identity.computeClusterFingerprint();
    }
}
