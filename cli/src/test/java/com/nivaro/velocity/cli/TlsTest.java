package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.config.TlsFiles;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.testkit.cluster.LocalAuthority;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node processes with TLS on loopback. The tests share one cluster, and each leaves it serving. */
@Tag("extended")
final class TlsTest {
    private static final String STREAM = "transactions";
    private static final String NODE_HOST = "127.0.0.1";
    private static final String OTHER_HOST_NAME = "other-host";
    private static final String RENEWED_NAME = "renewed";
    private static final int EVENT_COUNT = 2000;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static LocalAuthority authority;
    private static LocalAuthority foreignAuthority;

    @BeforeAll
    static void startCluster() {
        cluster = new LocalCluster(directory.resolve("cluster"));
        foreignAuthority = new LocalAuthority(directory.resolve("foreign"));
        foreignAuthority.issueCertificate(NODE_HOST, NODE_HOST);
        assertThat(runCommand("cluster start --tls --shards 1 --partitions 3", cluster.getDirectory())
                        .getOutput())
                .contains("https://");
        authority = cluster.getAuthority();
        authority.issueCertificate(OTHER_HOST_NAME, "127.0.0.2");
        authority.issueCertificate(RENEWED_NAME, NODE_HOST);
    }

    @AfterAll
    static void deleteCluster() {
        cluster.deleteCluster();
    }

    @Test
    void probesTheNodesWithAReplacedCaFile() throws IOException {
        var replaced = new LocalAuthority(Files.createDirectory(directory.resolve("replaced")));
        Files.copy(
                foreignAuthority.directory().resolve("authority.p12"),
                replaced.directory().resolve("authority.p12"));
        Files.copy(authority.getCaFile(), replaced.getCaFile());

        try (var socket = (SSLSocket)
                replaced.createSslContext(null).getSocketFactory().createSocket(NODE_HOST, getFirstPort())) {
            socket.startHandshake();
            assertThat(socket.getSession().getPeerCertificates()).isNotEmpty();
        }
    }

    @Test
    void restartsKilledNodesAndTransfersCheckpointsToWipedOne() {
        try (VelocityClient client = buildClient(cluster.getServers(), cluster.createClientTls(), TIMEOUT)) {
            IntStream.range(0, EVENT_COUNT)
                    .mapToObj(number -> client.appendAsync(STREAM, createEvent(number)))
                    .toList()
                    .forEach(CompletableFuture::join);
            runCommand("checkpoint", cluster.getDirectory()).getOutput();
            // A restarted replica offers no entries from before its checkpoint, which forces a transfer.
            cluster.killAllNodes();
            cluster.wipeData(2);
            runCommand("cluster start", cluster.getDirectory()).getOutput();

            assertThat(readLog(2)).contains("fetching a checkpoint").doesNotContain("cannot fetch");
            assertThat(client.read(STREAM, "merchant", "m1", ReadOptions.DEFAULTS.withPinnedNode(2))
                            .aggregates()
                            .getLong("count_5m"))
                    .isEqualTo(EVENT_COUNT);
            assertThat(client.append(STREAM, createEvent(0)).isDuplicate()).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PEER", "CHECKPOINT_TRANSFER"})
    void acceptsNodeOnlyWithCertificateOfItsHost(Hello.Role role) throws IOException {
        if (role == Hello.Role.PEER) {
            assertThatThrownBy(() -> sendNodeHello(connectTls(NODE_HOST), role))
                    .as("the certificate is accepted, but the real node 2 is connected")
                    .hasMessageContaining("another running process has node_id=2");
        } else {
            sendNodeHello(connectTls(NODE_HOST), role);
        }
        assertThatThrownBy(() -> sendNodeHello(connectTls(OTHER_HOST_NAME), role))
                .hasMessageContaining("claims to be node 2 on 127.0.0.1, but its certificate is for another host");
        assertThatThrownBy(() -> sendNodeHello(connectTls(null), role))
                .hasMessageContaining("presented no certificate");
        assertThatThrownBy(() -> sendNodeHello(connectPlaintext(), role)).hasMessageContaining("requires TLS");
    }

    // Both CAs have the same name, so the sender does present its certificate.
    @Test
    void refusesNodeWithCertificateOfAnotherCa() throws IOException {
        Path bothCas = Files.writeString(
                directory.resolve("both.pem"),
                Files.readString(authority.getCaFile()) + Files.readString(foreignAuthority.getCaFile()));
        TlsFiles files = new TlsFiles(
                foreignAuthority.getCertificateFile(NODE_HOST), foreignAuthority.getKeyFile(NODE_HOST), bothCas);
        NodeAddress target = new NodeAddress(1, "a", NODE_HOST, getFirstPort());
        try (NodeTls tls = new NodeTls(files, NODE_HOST)) {
            assertThatThrownBy(() -> sendNodeHello(tls.secureSocket(connectPlaintext(), target), Hello.Role.PEER))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void reportsPeerWhoseCertificateItRefuses() throws IOException {
        int port =
                VelocityClientBuilder.parseAddress(cluster.getNode(3).address()).getPort();
        cluster.killNode(3);
        try (VelocityClient client = buildClient(cluster.getServers(), cluster.createClientTls(), TIMEOUT);
                ServerSocket listener = authority
                        .createSslContext(OTHER_HOST_NAME)
                        .getServerSocketFactory()
                        .createServerSocket(port, 50, InetAddress.ofLiteral(NODE_HOST))) {
            Thread.startVirtualThread(() -> serveHandshakes(listener));
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> client.getStatus().problems().stream()
                                    .anyMatch(problem ->
                                            problem.startsWith("node 1 cannot connect to node 3, because TLS fails"))))
                    .isTrue();
            assertThat(readLog(1)).contains("cannot join node 3");
        } finally {
            runCommand("cluster start", cluster.getDirectory()).getOutput();
        }
    }

    @Test
    void importsFile() throws IOException {
        Path file = Files.writeString(directory.resolve("events.csv"), "id,card,merchant,amount\ni1,c1,imported,7\n");
        runCommand("import transactions " + file, cluster.getDirectory()).getOutput();
        try (VelocityClient client = buildClient(cluster.getServers(), cluster.createClientTls(), TIMEOUT)) {
            assertThat(client.read(STREAM, "merchant", "imported", ReadOptions.DEFAULTS)
                            .aggregates()
                            .getLong("spend_5m"))
                    .isEqualTo(7);
        }
    }

    @Test
    void tellsClientWhyItCannotConnect() {
        String server = cluster.getNode(1).address();
        assertConnectionFails(server, null, "the node requires TLS");
        assertConnectionFails(server, ClientTls.fromCaFile(foreignAuthority.getCaFile()), "TLS failed");
        // The certificate names the address only.
        assertConnectionFails("localhost:" + getFirstPort(), cluster.createClientTls(), "matching localhost");
    }

    @Test
    void refusesOlderTlsVersions() throws IOException {
        try (SSLSocket socket = connectTls(null)) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThatThrownBy(socket::startHandshake).isInstanceOf(SSLException.class);
        }
    }

    @Test
    void tellsPlaintextHttpCallerToUseHttps() throws IOException {
        URI uri = URI.create(cluster.getNode(1).httpUrl().replace("https:", "http:") + "/v1/status");
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        assertThat(connection.getResponseCode()).isEqualTo(400);
        assertThat(connection.getErrorStream()).asString(StandardCharsets.UTF_8).contains("use https://");
    }

    @Test
    void reloadsCertificateOnlyTogetherWithItsKey() throws IOException {
        Object original = getPresentedCertificate();
        Files.copy(
                authority.getCertificateFile(RENEWED_NAME), authority.getCertificateFile(NODE_HOST), REPLACE_EXISTING);
        assertThat(Polling.waitUntil(TIMEOUT, () -> readLog(1).contains("the key does not belong to the certificate")))
                .isTrue();
        assertThat(getPresentedCertificate()).isEqualTo(original);
        assertThat(Polling.waitUntil(TIMEOUT, TlsTest::reportsRejectedFiles)).isTrue();

        Files.copy(authority.getKeyFile(RENEWED_NAME), authority.getKeyFile(NODE_HOST), REPLACE_EXISTING);
        assertThat(Polling.waitUntil(TIMEOUT, () -> !getPresentedCertificate().equals(original)))
                .isTrue();
        assertThat(Polling.waitUntil(TIMEOUT, () -> !reportsRejectedFiles())).isTrue();
    }

    @Test
    void refusesToStartWithCertificateThatPeersWouldRefuse() {
        assertFilesRefused(authority, OTHER_HOST_NAME, "lacks the subject alternative name 127.0.0.1");
        assertFilesRefused(foreignAuthority, NODE_HOST, "PKIX path");
        assertFilesRefused(authority, "absent", "NoSuchFileException");
    }

    private static boolean reportsRejectedFiles() {
        try (VelocityClient client = buildClient(cluster.getServers(), cluster.createClientTls(), TIMEOUT)) {
            return client.getStatus().problems().stream()
                    .anyMatch(problem -> problem.contains("its tls files are invalid"));
        }
    }

    private static void serveHandshakes(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (SSLSocket socket = (SSLSocket) listener.accept()) {
                socket.startHandshake();
            } catch (IOException expected) {
                // The other side refuses the certificate, or the test has closed the listener.
            }
        }
    }

    private static void assertFilesRefused(LocalAuthority issuer, String name, String expectedMessage) {
        TlsFiles files = new TlsFiles(issuer.getCertificateFile(name), issuer.getKeyFile(name), authority.getCaFile());
        assertThatThrownBy(() -> new NodeTls(files, NODE_HOST))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("tls.certificate=", expectedMessage);
    }

    private static void assertConnectionFails(String server, ClientTls tls, String expectedMessage) {
        AtomicReference<String> message = new AtomicReference<>();
        try (VelocityClient client = buildClient(server, tls, Duration.ofMillis(50))) {
            Polling.waitUntil(TIMEOUT, () -> {
                message.set(client.readAsync(STREAM, "card", "c1")
                        .handle((_, failure) -> String.valueOf(failure))
                        .join());
                return message.get().contains(expectedMessage);
            });
        }
        assertThat(message.get()).contains(expectedMessage);
    }

    private static VelocityClient buildClient(String servers, ClientTls tls, Duration timeout) {
        return VelocityClient.builder()
                .servers(servers)
                .tls(tls)
                .timeout(timeout)
                .build();
    }

    private static Event createEvent(int number) {
        return Event.withId("e1")
                .with("card", "c" + number)
                .with("merchant", "m1")
                .with("amount", 1);
    }

    /** Claims to be node 2, with a shard index that the real one does not use. Throws unless node 1 accepts. */
    private static void sendNodeHello(Socket socket, Hello.Role role) throws IOException {
        NodeConfig config = NodeConfig.load(cluster.getNode(2).getConfigFile());
        MetadataState state = new MetadataFile(config.dataDirectory().resolve("metadata"))
                .readSnapshot()
                .state();
        NodeHello hello = new NodeHello(
                config, NodeIdentity.fromConfig(config).computeClusterFingerprint(), new ClusterView(state, config));
        try (socket) {
            socket.getOutputStream()
                    .write(hello.createFrame(
                                    new Hello(role, 1),
                                    1,
                                    processIds -> processIds.reserveBytes(role == Hello.Role.PEER ? 2 * Long.BYTES : 0))
                            .toByteArray());
            InputStream input = socket.getInputStream();
            int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
            NodeHello.requireAcceptance(new ByteReader(input.readNBytes(length)));
        }
    }

    private static Socket connectPlaintext() throws IOException {
        return new Socket(InetAddress.ofLiteral(NODE_HOST), getFirstPort());
    }

    private static SSLSocket connectTls(String certificateName) throws IOException {
        return (SSLSocket)
                authority.createSslContext(certificateName).getSocketFactory().createSocket(NODE_HOST, getFirstPort());
    }

    private static Object getPresentedCertificate() {
        try (SSLSocket socket = connectTls(null)) {
            return List.of(socket.getSession().getPeerCertificates());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int getFirstPort() {
        return cluster.getState().plan().basePort();
    }

    private static String readLog(int nodeId) {
        try {
            return Files.readString(cluster.getNode(nodeId).getLogFile());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
