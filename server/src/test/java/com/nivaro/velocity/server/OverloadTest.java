package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.RawConnection.createClientHello;
import static com.nivaro.velocity.server.RawConnection.readFrame;
import static com.nivaro.velocity.server.RawConnection.readResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Too many connections and requests at shard 0 of a node whose peers are not running, so that every read waits. */
@Tag("extended")
final class OverloadTest {
    private static final int MAX_PENDING_REQUESTS = EngineOptions.DEFAULTS.maxPendingRequests();
    private static final long MAX_BUFFER_BYTES = 64 << 20;

    private static InProcessCluster cluster;
    private static VelocityClient client;
    private static long baseConnectionCount;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startNode(1);
        client = cluster.connectClient();
        // This client and the HTTP gateway's each connect to two shards.
        baseConnectionCount = 4;
        waitUntil("both clients connect", () -> getCounter("client_connection_count") == baseConnectionCount);
    }

    @AfterAll
    static void stopNode() throws IOException {
        client.close();
        cluster.close();
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        waitUntil(
                "the node frees every connection",
                () -> getCounter("client_connection_count") == baseConnectionCount
                        && getCounter("client_buffer_bytes") < 32 << 10);
    }

    @Test
    void refusesReadsBeyondThePendingLimitUntilTheirClientDisconnects() throws IOException {
        String card = findKeyOfPartitionZero();
        ByteWriter query = new ByteWriter().writeByte(0).writeByte(0).writeByte(0);
        PackedText.write(query, card);
        Socket socket = sendReads(FrameType.READ_AGGREGATES, query, MAX_PENDING_REQUESTS + 1);
        assertThat(readResponse(socket).readByte()).isEqualTo(ErrorCode.OVERLOADED.getWireCode());
        assertThat(readResponse(socket).readByte()).as("the ping").isEqualTo(Responses.STATUS_OK);

        assertThat(readOverHttp(card).getResponseCode())
                .as("another connection's read waits")
                .isEqualTo(503);
        for (int index = 0; index < 16; index++) {
            Socket otherSocket = sendReads(FrameType.READ_AGGREGATES, query, MAX_PENDING_REQUESTS / 128 + 1);
            assertThat(readResponse(otherSocket).readByte()).isEqualTo(ErrorCode.OVERLOADED.getWireCode());
            assertThat(readResponse(otherSocket).readByte())
                    .as("the ping, after exactly one refusal")
                    .isEqualTo(Responses.STATUS_OK);
        }
        HttpURLConnection refused = readOverHttp(card);
        assertThat(refused.getResponseCode()).isEqualTo(429);
        assertThat(refused.getHeaderField("Retry-After")).isEqualTo("1");

        closeSockets();
        assertThat(readOverHttp(card).getResponseCode()).as("no_quorum").isEqualTo(503);
    }

    @Test
    void countsEachRecordOfAFeedReadAgainstThePendingLimit() throws IOException {
        ByteWriter query = new ByteWriter().writeByte(0).writeByte(0).writeVarLong(Limits.MAX_OUTCOME_FEED_COUNT);
        Socket socket =
                sendReads(FrameType.READ_OUTCOME_FEED, query, MAX_PENDING_REQUESTS / Limits.MAX_OUTCOME_FEED_COUNT + 1);
        assertThat(readResponse(socket).readByte()).isEqualTo(ErrorCode.OVERLOADED.getWireCode());
    }

    @Test
    void refusesMoreMinimumPositionsThanPartitions() throws IOException {
        ByteWriter output = createClientHello();
        int prefixOffset = beginRequest(output, FrameType.READ_OUTCOME_FEED);
        output.writeVarLong(0).writeVarLong(30_000).writeBytes(new byte[60_002]);
        output.writeVarLong(1).endLengthPrefix(prefixOffset);
        Socket socket = openSocket(output);
        readFrame(socket);
        assertThat(readResponse(socket).readByte()).isEqualTo(ErrorCode.INVALID_TOKEN.getWireCode());
    }

    @Test
    void keepsThousandsOfIdleConnectionsSmallThroughAReconnectStorm() throws IOException {
        assumeEnoughFileDescriptors();
        ByteWriter largeRequest = createClientHello();
        int prefixOffset = beginRequest(largeRequest, FrameType.PING);
        largeRequest.writeBytes(new byte[20_000]).endLengthPrefix(prefixOffset);
        for (int index = 0; index < 2000; index++) {
            Socket idleSocket = openSocket(largeRequest);
            try (Socket resetSocket = RawConnection.openSocket(cluster.getPort(1), createClientHello())) {
                resetSocket.setSoLinger(true, 0);
            }
            readFrame(idleSocket);
        }
        waitUntil(
                "only idle connections remain, with 4 KiB each",
                () -> getCounter("client_connection_count") == baseConnectionCount + 2000
                        && getCounter("client_buffer_bytes") < 2000 * 4096);
    }

    @Test
    void closesConnectionsWhoseUnfinishedFramesExceedTheBufferLimit() throws IOException {
        assumeEnoughFileDescriptors();
        byte[] unfinishedFrame = new ByteWriter()
                .writeInt(Limits.MAX_REQUEST_FRAME_BYTES)
                .writeBytes(new byte[Limits.MAX_REQUEST_FRAME_BYTES - 1])
                .toByteArray();
        for (int index = 0; index < 1200; index++) {
            readFrame(openSocket(createClientHello()));
        }
        sendToAllSockets(unfinishedFrame);
        waitUntilTheBufferLimitHolds(MAX_BUFFER_BYTES / Limits.MAX_REQUEST_FRAME_BYTES);
    }

    @Test
    void closesClientsWhoseUnreadResponsesTogetherExceedTheBufferLimit() throws IOException {
        ByteWriter requests = new ByteWriter();
        for (int count = 0; count < 20_000; count++) {
            requests.endLengthPrefix(beginRequest(requests, FrameType.STATUS));
        }
        for (int index = 0; index < 24; index++) {
            readFrame(openSocket(createClientHello()));
        }
        sendToAllSockets(requests.toByteArray());
        waitUntilTheBufferLimitHolds(sockets.size() - 1);
    }

    @Test
    void dropsTheOldestOfTooManyConnectionsWithoutHello() throws IOException {
        assumeEnoughFileDescriptors();
        for (int index = 0; index < 1100; index++) {
            openSocket(new ByteWriter());
        }
        ByteReader welcome = readFrame(openSocket(createClientHello()));
        assertThat(FrameType.read(welcome)).isEqualTo(FrameType.WELCOME);
        // The node closed it before it sent that WELCOME, long before the timeout for HELLO.
        sockets.getFirst().setSoTimeout(1000);
        assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    }

    private Socket openSocket(ByteWriter firstBytes) throws IOException {
        sockets.add(RawConnection.openSocket(cluster.getPort(1), firstBytes));
        return sockets.getLast();
    }

    /** Sends {@code count} default reads and then a ping. */
    private Socket sendReads(FrameType type, ByteWriter query, int count) throws IOException {
        ByteWriter output = createClientHello();
        for (int index = 0; index < count; index++) {
            int prefixOffset = beginRequest(output, type);
            output.writeVarLong(0).writeVarLong(0).writeBytes(query.toByteArray());
            output.endLengthPrefix(prefixOffset);
        }
        output.endLengthPrefix(beginRequest(output, FrameType.PING));
        Socket socket = openSocket(output);
        readFrame(socket);
        return socket;
    }

    private void sendToAllSockets(byte[] bytes) throws IOException {
        for (Socket socket : sockets) {
            try {
                socket.getOutputStream().write(bytes);
            } catch (IOException closedByNode) {
                socket.close();
            }
        }
    }

    private static void waitUntilTheBufferLimitHolds(long maxConnectionCount) {
        waitUntil("the node closes connections", () -> {
            assertThat(getCounter("client_buffer_bytes")).isLessThan(MAX_BUFFER_BYTES + (1 << 20));
            return getCounter("client_connection_count") <= baseConnectionCount + maxConnectionCount;
        });
    }

    private static int beginRequest(ByteWriter writer, FrameType type) {
        int prefixOffset = type.beginFrame(writer);
        writer.writeVarLong(1).writeVarLong(0).writeVarLong(Limits.MAX_TIMEOUT_MILLIS);
        return prefixOffset;
    }

    private static HttpURLConnection readOverHttp(String card) throws IOException {
        URI uri = URI.create("http://127.0.0.1:%s/v1/streams/transactions/keys/card/%s?timeout_ms=500"
                .formatted(cluster.getHttpPort(1), card));
        return (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    }

    private static String findKeyOfPartitionZero() {
        return IntStream.range(0, 1000)
                .mapToObj(index -> "card-" + index)
                .filter(key -> client.getLayout().findPartition(key) == 0)
                .findFirst()
                .orElseThrow();
    }

    /** A flooded shard can be silent for long enough that the client reconnects, so this retries. */
    private static long getCounter(String name) {
        Map<String, Long> counters = new HashMap<>();
        waitUntil("the node reports its status", () -> {
            counters.putAll(client.getStatus().nodes().getFirst().counters());
            return !counters.isEmpty();
        });
        return counters.get(name);
    }

    private static void assumeEnoughFileDescriptors() {
        assumeTrue(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() >= 8192);
    }
}
