package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.RawConnection.readResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write that waits on its way to a node, or in its socket, at a time for which {@code PauseDetector} reports no pause. */
@Tag("extended")
class UnreadWriteTest {
    private static final int TIMEOUT_MILLIS = 1_000;

    /** Their responses exceed the socket buffers, so the node reads no further request until the client reads. */
    private static final int STATUS_REQUEST_COUNT = 20_000;

    /** On a loaded machine, a pause can make the node refuse one attempt, or close its connection. */
    private static final int ATTEMPT_COUNT = 10;

    @Test
    void logsNoWriteThatTimedOutInTheSocket(@TempDir Path directory) throws IOException, InterruptedException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            String card = startCluster(cluster, directory);
            for (int attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
                try (Socket socket =
                        RawConnection.openSocket(cluster.getPort(1), encodeRequests("e" + attempt, card))) {
                    assertNotLoggedAfterTimeout(socket);
                } catch (SocketException | MalformedDataException closedByNode) {
                    if (attempt == ATTEMPT_COUNT) {
                        throw closedByNode;
                    }
                }
            }
        }
    }

    @Test
    void countsTheTimeoutFromTheSendTimeThatTheClientStates(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            String card = startCluster(cluster, directory);

            try (Socket socket = RawConnection.openSocket(cluster.getPort(1), RawConnection.createClientHello());
                    VelocityClient client = cluster.connectClient()) {
                ByteReader clock = RawConnection.readAnyFrame(socket);
                assertThat(FrameType.read(clock)).isEqualTo(FrameType.CLOCK);
                long expiredNanos = clock.readLong() - TimeUnit.MINUTES.toNanos(1);

                for (int partition : new int[] {0, UnroutedRequest.ANY_REPLICA}) {
                    assertThat(sendAppend(socket, expiredNanos, partition, "late", card))
                            .as("the status for partition=%s", partition)
                            .isEqualTo(ErrorCode.OVERLOADED.getWireCode());
                }
                InProcessCluster.waitUntil(
                        "a current write is accepted on the same connection",
                        () -> sendAppend(socket, MonotonicClock.nanoTime(), 0, "current", card) == Responses.STATUS_OK);

                assertThat(client.append("charges", Event.withId("late").with("card", card))
                                .isDuplicate())
                        .isFalse();
            }
        }
    }

    /** Returns the status of the response. */
    private static int sendAppend(Socket socket, long sendNanos, int partition, String eventId, String card) {
        ByteWriter output = new ByteWriter();
        ClockFrames.writeFrame(output, sendNanos);
        try {
            socket.getOutputStream()
                    .write(writeAppend(output, partition, eventId, card).toByteArray());
            ByteReader frame = RawConnection.readFrame(socket);
            while (FrameType.read(frame) != FrameType.RESPONSE) {
                frame = RawConnection.readFrame(socket);
            }
            frame.readVarLong();
            return frame.readByte();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a card of partition 0, once that accepts writes. */
    private static String startCluster(InProcessCluster cluster, Path directory) throws IOException {
        Files.writeString(
                directory.resolve("schema.yaml"), "streams: {charges: {fields: {card: string}, primary_key: card}}");
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            String card = IntStream.range(0, 1000)
                    .mapToObj(index -> "card-" + index)
                    .filter(key -> client.getLayout().findPartition(key) == 0)
                    .findFirst()
                    .orElseThrow();
            client.append("charges", Event.withId("first").with("card", card));
            return card;
        }
    }

    private static void assertNotLoggedAfterTimeout(Socket socket) throws IOException, InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + TIMEOUT_MILLIS;
        Thread.sleep(2 * TIMEOUT_MILLIS);
        RawConnection.readFrame(socket);
        for (int index = 0; index < STATUS_REQUEST_COUNT; index++) {
            readResponse(socket);
        }
        ByteReader response = readResponse(socket);
        if (response.readByte() == Responses.STATUS_OK) {
            Position.read(response, 0);
            assertThat(response.readVarLong()).as("the log time of the write").isLessThanOrEqualTo(deadlineMillis);
        }
    }

    private static ByteWriter encodeRequests(String eventId, String card) {
        ByteWriter output = RawConnection.createClientHello();
        for (int index = 0; index < STATUS_REQUEST_COUNT; index++) {
            output.endLengthPrefix(RequestHeader.beginRequest(output, FrameType.STATUS, 1, 0, TIMEOUT_MILLIS));
        }
        return writeAppend(output, 0, eventId, card);
    }

    private static ByteWriter writeAppend(ByteWriter output, int partition, String eventId, String card) {
        int prefixOffset = RequestHeader.beginRequest(output, FrameType.APPEND, 1, partition, TIMEOUT_MILLIS);
        PackedText.write(output.writeVarLong(0).writeByte(0), eventId);
        PackedText.write(output, card);
        output.endLengthPrefix(prefixOffset);
        return output;
    }
}
