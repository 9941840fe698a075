package com.nivaro.velocity.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.config.TlsFiles;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.testkit.cluster.LocalAuthority;
import com.nivaro.velocity.testkit.os.Programs;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node accepts from the nodes that it connects to. The host name is never resolved. */
@Tag("extended")
final class NodeCertificateTest {
    private static final String PEER_HOST = "node2.velocity.test";

    @TempDir
    static Path directory;

    private static LocalAuthority authority;

    @BeforeAll
    static void issueCertificates() {
        authority = new LocalAuthority(directory.resolve("tls"));
        authority.issueCertificate("own", "127.0.0.1");
        generateKeyPair("exact", "-dname", "CN=exact", "-ext", "san=dns:" + PEER_HOST);
        generateKeyPair("wildcard", "-dname", "CN=wildcard", "-ext", "san=dns:*.velocity.test");
        generateKeyPair("common-name", "-dname", "CN=" + PEER_HOST);
        generateKeyPair("short", "-dname", "CN=short", "-ext", "san=ip:127.0.0.1", "-validity", "10");
        authority.issueCertificate("short", "127.0.0.1");
    }

    @Test
    void acceptsCertificateThatNamesTheHost() throws Exception {
        connectEngine("exact");
        connectSocket("exact");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wildcard", "common-name"})
    void refusesCertificateThatIdentifiesNoNode(String name) {
        assertThatThrownBy(() -> connectEngine(name)).rootCause().hasMessageContaining("does not identify a node");
        assertThatThrownBy(() -> connectSocket(name)).rootCause().hasMessageContaining("does not identify a node");
    }

    @Test
    void knowsWhenItsCertificateExpires() {
        try (NodeTls tls = createNodeTls("short")) {
            assertThat(tls.getRemainingValidity()).isBetween(Duration.ofDays(9), Duration.ofDays(10));
        }
    }

    @Test
    void reportsTheExpiryOfItsIssuerBesideAnotherCaWithTheSameSubject() throws IOException {
        var expiring = new LocalAuthority(Files.createDirectory(directory.resolve("expiring")));
        runKeytool(expiring, "ca", "-genkeypair -keyalg EC -dname CN=velocity-local-ca -ext bc:c -validity 10");
        runKeytool(
                expiring,
                "ca",
                "-exportcert -rfc",
                "-file",
                expiring.getCaFile().toString());
        expiring.issueCertificate("node", "127.0.0.1");
        Path caFile = Files.writeString(
                directory.resolve("both.pem"),
                Files.readString(expiring.getCaFile()) + Files.readString(authority.getCaFile()));

        var files = new TlsFiles(expiring.getCertificateFile("node"), expiring.getKeyFile("node"), caFile);
        try (NodeTls tls = new NodeTls(files, "127.0.0.1")) {
            assertThat(tls.getRemainingValidity()).isBetween(Duration.ofDays(9), Duration.ofDays(10));
        }
    }

    @Test
    void rejectsAKeyWithWhichNoHandshakeSucceeds() throws IOException {
        for (String curve : List.of("secp384r1", "secp521r1")) {
            generateKeyPair(curve, "-groupname", curve, "-dname", "CN=node", "-ext", "san=ip:127.0.0.1");
            authority.issueCertificate(curve, "127.0.0.1");
        }
        installCertificate("own");
        try (NodeTls tls = createNodeTls("installed")) {
            installCertificate("secp384r1");
            tls.reloadFiles();
            assertThat(tls.hasRejectedFiles()).isFalse();

            installCertificate("secp521r1");
            tls.reloadFiles();
            assertThat(tls.hasRejectedFiles()).isTrue();
        }
        assertThatThrownBy(() -> createNodeTls("installed")).hasMessageContainingAll("tls.key", "handshake", "P-384");
    }

    @Test
    void rejectsAnRsaKeyThatOpenSslCallersRefuse() throws IOException {
        for (String bitCount : List.of("1024", "2048")) {
            String operation = "-genkeypair -keyalg RSA -signer ca -dname CN=node -ext san=ip:127.0.0.1";
            runKeytool(authority, "rsa-" + bitCount, operation, "-keysize", bitCount);
            authority.issueCertificate("rsa-" + bitCount, "127.0.0.1");
        }
        installCertificate("rsa-2048");
        try (NodeTls tls = createNodeTls("installed")) {
            installCertificate("rsa-1024");
            tls.reloadFiles();
            assertThat(tls.hasRejectedFiles()).isTrue();
        }
        assertThatThrownBy(() -> createNodeTls("installed"))
                .hasMessageContainingAll("tls.certificate", "1024 bits", "at least 2048");
    }

    @ParameterizedTest
    @CsvSource({"1024, SHA256withRSA, at least 2048", "2048, SHA1withRSA, SHA1withRSA"})
    void rejectsAnIssuerOrSignatureThatOpenSslCallersRefuse(
            String bitCount, String signature, String expectedText, @TempDir Path issuerDirectory) throws IOException {
        var issuer = new LocalAuthority(issuerDirectory);
        runKeytool(issuer, "ca", "-genkeypair -keyalg RSA -dname CN=weak -ext bc:c", "-keysize", bitCount);
        runKeytool(issuer, "ca", "-exportcert -rfc", "-file", issuer.getCaFile().toString());
        String operation = "-genkeypair -keyalg EC -signer ca -dname CN=node -ext san=ip:127.0.0.1";
        runKeytool(issuer, "node", operation, "-sigalg", signature);
        issuer.issueCertificate("node", "127.0.0.1");
        Path caFile = Files.writeString(
                issuerDirectory.resolve("both.pem"),
                Files.readString(issuer.getCaFile()) + Files.readString(authority.getCaFile()));

        var weakFiles = new TlsFiles(issuer.getCertificateFile("node"), issuer.getKeyFile("node"), caFile);
        assertThatThrownBy(() -> new NodeTls(weakFiles, "127.0.0.1").close())
                .hasMessageContainingAll("tls.certificate", expectedText);
        var otherFiles = new TlsFiles(authority.getCertificateFile("own"), authority.getKeyFile("own"), caFile);
        try (NodeTls tls = new NodeTls(otherFiles, "127.0.0.1")) {
            assertThat(tls.hasRejectedFiles()).isFalse();
        }
    }

    @Test
    void needsOneStrongPathToARoot(@TempDir Path setupDirectory) throws IOException {
        String script = """
                cd "$0"
                create() { name=$1; shift; openssl req -x509 -noenc -out "$name.pem" "$@"; }
                create root -newkey rsa:2048 -keyout root.key -subj /CN=root
                create issuer -newkey rsa:2048 -keyout issuer.key -subj /CN=issuer -CA root.pem -CAkey root.key
                create retired -key issuer.key -subj /CN=issuer -CA root.pem -CAkey root.key -sha1
                NODE="-subj /CN=node -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
                NODE="$NODE -CA issuer.pem -CAkey issuer.key -sigopt rsa_padding_mode:pss"
                create node -newkey rsa:2048 -keyout node.key $NODE
                create weak-node -key node.key $NODE -sha1
                cat retired.pem issuer.pem root.pem > both.pem
                cat retired.pem root.pem > weak.pem
                """;
        Programs.runProgram("sh", "-ec", script, setupDirectory.toString());
        BiFunction<String, String, NodeTls> createTls = (certificateName, caName) -> new NodeTls(
                new TlsFiles(
                        setupDirectory.resolve(certificateName),
                        setupDirectory.resolve("node.key"),
                        setupDirectory.resolve(caName)),
                "127.0.0.1");

        try (NodeTls tls = createTls.apply("node.pem", "both.pem")) {
            assertThat(tls.hasRejectedFiles()).isFalse();
        }
        assertThatThrownBy(() -> createTls.apply("node.pem", "weak.pem").close())
                .hasMessageContaining("CN=issuer is signed with SHA1withRSA");
        assertThatThrownBy(() -> createTls.apply("weak-node.pem", "both.pem").close())
                .hasMessageContaining("CN=node is signed with SHA-1");
    }

    @Test
    void ordersItsChainAndNamesACertificateOutsideIt(@TempDir Path setupDirectory) throws IOException {
        String script = """
                cd "$0"
                create() { name=$1; shift; openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 \\
                    -keyout "$name.key" -out "$name.pem" -subj "/CN=$name" "$@"; }
                create root
                create other
                create issuer -CA root.pem -CAkey root.key
                create node -CA issuer.pem -CAkey issuer.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1
                cat node.pem node.pem issuer.pem > repeated.pem
                cat node.pem root.pem issuer.pem > misordered.pem
                cat root.pem issuer.pem node.pem > reversed.pem
                cat node.pem other.pem issuer.pem > unrelated.pem
                """;
        Programs.runProgram("sh", "-ec", script, setupDirectory.toString());
        Function<String, NodeTls> createTls = name -> new NodeTls(
                new TlsFiles(
                        setupDirectory.resolve(name),
                        setupDirectory.resolve("node.key"),
                        setupDirectory.resolve("root.pem")),
                "127.0.0.1");

        for (String name : List.of("repeated.pem", "misordered.pem", "reversed.pem")) {
            try (NodeTls tls = createTls.apply(name)) {
                assertThat(tls.hasRejectedFiles()).as(name).isFalse();
            }
        }
        assertThatThrownBy(() -> createTls.apply("unrelated.pem").close())
                .hasMessageContainingAll("tls.certificate", "CN=other is not in the chain of CN=node");
    }

    /** Python verifies strictly by default from 3.13 on. */
    @Test
    void theManualCreatesCertificatesThatPassStrictVerification(@TempDir Path setupDirectory) throws IOException {
        String commands = Files.readAllLines(Path.of("../docs/operate/installation.md")).stream()
                .dropWhile(line -> !line.startsWith("NEW_KEY="))
                .takeWhile(line -> !line.startsWith("```"))
                .collect(Collectors.joining("\n"));
        String script = String.join(
                "\n",
                "cd \"$0\" && touch schema.yaml cluster-secret credentials node.yaml",
                commands,
                "openssl verify -x509_strict -purpose sslserver -CAfile ca.pem node-1/node.pem");

        assertThat(Programs.runProgram("sh", "-ec", script, setupDirectory.toString()))
                .contains("node-1/node.pem: OK");
    }

    private static void installCertificate(String name) throws IOException {
        Files.copy(authority.getCertificateFile(name), authority.getCertificateFile("installed"), REPLACE_EXISTING);
        Files.copy(authority.getKeyFile(name), authority.getKeyFile("installed"), REPLACE_EXISTING);
    }

    @Test
    void reportsTheExpiryOfTheRootBehindATrustedIntermediateCa() throws IOException {
        var issuer = new LocalAuthority(Files.createDirectory(directory.resolve("intermediate")));
        Path rootFile = issuer.getCertificateFile("root");
        runKeytool(issuer, "root", "-genkeypair -keyalg EC -dname CN=root -ext bc:c -validity 10");
        runKeytool(issuer, "ca", "-genkeypair -keyalg EC -dname CN=intermediate -ext bc:c -validity 365 -signer root");
        runKeytool(issuer, "root", "-exportcert -rfc", "-file", rootFile.toString());
        runKeytool(issuer, "ca", "-exportcert -rfc", "-file", issuer.getCaFile().toString());
        issuer.issueCertificate("node", "127.0.0.1");
        Path caFile = Files.writeString(
                directory.resolve("chain.pem"), Files.readString(issuer.getCaFile()) + Files.readString(rootFile));

        var files = new TlsFiles(issuer.getCertificateFile("node"), issuer.getKeyFile("node"), caFile);
        try (NodeTls tls = new NodeTls(files, "127.0.0.1")) {
            assertThat(tls.getRemainingValidity()).isBetween(Duration.ofDays(9), Duration.ofDays(10));
        }
    }

    /** As replication and the clients inside a node do. */
    private static void connectEngine(String peerCertificateName) {
        SSLEngine serverEngine = authority.createSslContext(peerCertificateName).createSSLEngine();
        serverEngine.setUseClientMode(false);
        try (NodeTls tls = createNodeTls("own")) {
            SslHandler handler = TlsHandlers.createClientHandler(tls.createEngine(PEER_HOST, 1));
            EmbeddedChannel client = new EmbeddedChannel(handler);
            EmbeddedChannel server = new EmbeddedChannel(new SslHandler(serverEngine));
            while (!client.outboundMessages().isEmpty()
                    || !server.outboundMessages().isEmpty()) {
                EmbeddedChannel sender = client.outboundMessages().isEmpty() ? server : client;
                (sender.equals(client) ? server : client).writeInbound(sender.<Object>readOutbound());
            }
            assertThat(handler.handshakeFuture().isSuccess()).isTrue();
        }
    }

    /** As checkpoint transfers do. */
    private static void connectSocket(String peerCertificateName) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (NodeTls tls = createNodeTls("own");
                ServerSocket listener = authority
                        .createSslContext(peerCertificateName)
                        .getServerSocketFactory()
                        .createServerSocket(0, 1, loopback);
                Socket socket = new Socket(loopback, listener.getLocalPort());
                SSLSocket accepted = (SSLSocket) listener.accept()) {
            Thread.startVirtualThread(accepted::getSession);
            tls.secureSocket(socket, new NodeAddress(2, "b", PEER_HOST, listener.getLocalPort()))
                    .close();
        }
    }

    private static NodeTls createNodeTls(String name) {
        return new NodeTls(
                new TlsFiles(authority.getCertificateFile(name), authority.getKeyFile(name), authority.getCaFile()),
                "127.0.0.1");
    }

    private static void generateKeyPair(String alias, String... options) {
        runKeytool(authority, alias, "-genkeypair -keyalg EC -signer ca", options);
    }

    private static void runKeytool(LocalAuthority issuer, String alias, String operation, String... options) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                issuer.directory().resolve("authority.p12").toString(),
                "-alias",
                alias));
        command.addAll(List.of((operation + " -storepass velocity").split(" ")));
        command.addAll(List.of(options));
        Programs.runProgram(command.toArray(String[]::new));
    }
}
