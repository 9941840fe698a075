package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.RawConnection.createClientHello;
import static com.nivaro.velocity.server.RawConnection.readFrame;
import static com.nivaro.velocity.server.RawConnection.readResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.network.peer.NodeHello;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The binary port of one node, whose peers are not running. */
final class ConnectionTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startNode(1);
    }

    @AfterAll
    static void stopNode() throws IOException {
        cluster.close();
    }

    @Test
    void answersRequestThatIsPipelinedBehindHello() throws IOException {
        ByteWriter output = createClientHello();
        writeRequest(output, FrameType.PING);
        try (Socket socket = connect(output)) {
            ByteReader welcome = readFrame(socket);
            assertThat(FrameType.read(welcome)).isEqualTo(FrameType.WELCOME);
            assertThat(Welcome.read(welcome).shardCount()).isEqualTo(2);
            assertThat(readResponse(socket).readByte()).isEqualTo(Responses.STATUS_OK);
        }
    }

    /** A slower machine answers fewer requests in a time slice, so the bound holds at any speed. */
    @Test
    void runsTheShardBetweenPipelinedRequests() throws IOException {
        int requestCount = 5_000;
        ByteWriter output = createClientHello();
        for (int index = 0; index < requestCount; index++) {
            writeRequest(output, FrameType.STATUS);
        }
        Map<Long, Integer> answerCountByIteration = new HashMap<>();
        try (Socket socket = connect(output)) {
            readFrame(socket);
            for (int index = 0; index < requestCount; index++) {
                ByteReader response = readResponse(socket);
                assertThat(response.readByte()).isEqualTo(Responses.STATUS_OK);
                answerCountByIteration.merge(
                        ShardStatus.read(response).counters().get("loop_iteration_count"), 1, Integer::sum);
            }
        }
        assertThat(Collections.max(answerCountByIteration.values())).isLessThan(1_000);
    }

    @Test
    void tellsTlsClientThatNodeUsesPlaintext() throws NoSuchAlgorithmException {
        try (VelocityClient client = VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .tls(SSLContext.getDefault()::createSSLEngine)
                .timeout(Duration.ofMillis(50))
                .build()) {
            InProcessCluster.waitUntil(
                    "the error names the cause",
                    () -> client.readAsync("transactions", "card", "c1")
                            .handle((_, failure) -> String.valueOf(failure))
                            .join()
                            .contains("the other side does not use TLS"));
        }
    }

    @Test
    void reassemblesFramesThatArriveByteByByte() throws IOException {
        ByteWriter output = createClientHello();
        writeRequest(output, FrameType.STATUS);
        try (Socket socket = connect(new ByteWriter())) {
            for (byte value : output.toByteArray()) {
                socket.getOutputStream().write(value);
                LockSupport.parkNanos(200_000);
            }
            readFrame(socket);
            ByteReader response = readResponse(socket);
            assertThat(response.readByte()).isEqualTo(Responses.STATUS_OK);
            assertThat(ShardStatus.read(response).counters())
                    .containsKeys("wal_disk_bytes", "wal_fsync_count", "state_disk_bytes", "process_cpu_nanos");
        }
    }

    @Test
    void refusesAnotherProtocol() throws IOException {
        try (Socket socket = connect(new ByteWriter().writeString("GET / HTTP/1.1\r\n\r\n"))) {
            assertThat(readResponse(socket).readByte()).isEqualTo(ErrorCode.INVALID_INPUT.getWireCode());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void closesConnectionThatAnnouncesOversizedFrame() throws IOException {
        try (Socket socket = connect(createClientHello())) {
            readFrame(socket);
            socket.getOutputStream()
                    .write(new ByteWriter()
                            .writeInt(Limits.MAX_REQUEST_FRAME_BYTES + 1)
                            .toByteArray());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void refusesPeerOfAnotherCluster() throws IOException {
        NodeHello foreign = new NodeHello(NodeConfig.load(cluster.getConfigFile(2)), new byte[32]);
        try (Socket socket = connect(foreign.createFrame(new Hello(Hello.Role.PEER, 0), 1))) {
            ByteReader answer = readFrame(socket);
            assertThatThrownBy(() -> NodeHello.requireAcceptance(answer)).hasMessageContaining("differ in cluster_id");
        }
    }

    @Test
    void refusesPeerThatExpectsAnotherNode() throws IOException {
        NodeConfig config = NodeConfig.load(cluster.getConfigFile(2));
        NodeHello hello = new NodeHello(config, NodeIdentity.fromConfig(config).computeClusterFingerprint());
        try (Socket socket = connect(hello.createFrame(new Hello(Hello.Role.PEER, 0), 3))) {
            ByteReader answer = readFrame(socket);
            assertThatThrownBy(() -> NodeHello.requireAcceptance(answer)).hasMessageContaining("expected node 3");
        }
    }

    @Test
    void survivesRandomRequestBodies() throws IOException {
        Random random = new Random(7);
        List<FrameType> types =
                List.of(FrameType.APPEND, FrameType.DECIDE, FrameType.READ_AGGREGATES, FrameType.READ_EVENT);
        ByteWriter output = createClientHello();
        int requestCount = 2000;
        for (int requestId = 1; requestId <= requestCount; requestId++) {
            int prefixOffset = types.get(random.nextInt(types.size())).beginFrame(output);
            output.writeVarLong(requestId).writeVarLong(random.nextInt(8)).writeVarLong(1);
            for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
                output.writeByte(random.nextBoolean() ? random.nextInt(3) : random.nextInt(256));
            }
            output.endLengthPrefix(prefixOffset);
        }
        try (Socket socket = connect(output)) {
            readFrame(socket);
            for (int count = 0; count < requestCount; count++) {
                assertThat(readResponse(socket).readByte()).isNotEqualTo(Responses.STATUS_OK);
            }
        }
    }

    @Test
    void closesClientThatStopsReading() throws IOException {
        ByteWriter requests = new ByteWriter();
        for (int count = 0; count < 1000; count++) {
            writeRequest(requests, FrameType.STATUS);
        }
        try (Socket socket = connect(createClientHello())) {
            assertThatThrownBy(() -> {
                        while (socket.isConnected()) {
                            socket.getOutputStream().write(requests.toByteArray());
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void refusesSecondNodeOnSameDataDirectory() {
        assertThatThrownBy(() -> Node.start(cluster.getConfigFile(1)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("in use by another node");
    }

    @Test
    void releasesResourcesWhenPortIsTaken() throws IOException {
        try (ServerSocket occupant = new ServerSocket(cluster.getPort(2), 1, InetAddress.getLoopbackAddress())) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> Node.start(cluster.getConfigFile(2)))
                        .hasMessageContainingAll("cannot listen on", String.valueOf(occupant.getLocalPort()));
            }
        }
    }

    private static void writeRequest(ByteWriter writer, FrameType type) {
        int prefixOffset = type.beginFrame(writer);
        writer.writeVarLong(1).writeVarLong(0).writeVarLong(60_000).endLengthPrefix(prefixOffset);
    }

    private static Socket connect(ByteWriter firstBytes) throws IOException {
        return RawConnection.openSocket(cluster.getPort(1), firstBytes);
    }
}
