package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.RawConnection.readResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write that waits in a node's socket at a time for which {@code PauseDetector} reports no pause. */
@Tag("extended")
class UnreadWriteTest {
    private static final int TIMEOUT_MILLIS = 1_000;

    /** Their responses exceed the socket buffers, so the node reads no further request until the client reads. */
    private static final int STATUS_REQUEST_COUNT = 20_000;

    /** On a loaded machine, a pause can make the node refuse one attempt, or close its connection. */
    private static final int ATTEMPT_COUNT = 10;

    @Test
    @ExpectedToFail(message = "the log time of the write")
    void logsNoWriteThatTimedOutInTheSocket(@TempDir Path directory) throws IOException, InterruptedException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Files.writeString(
                    directory.resolve("schema.yaml"),
                    "streams: {charges: {fields: {card: string}, primary_key: card}}");
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                String card = IntStream.range(0, 1000)
                        .mapToObj(index -> "card-" + index)
                        .filter(key -> client.getLayout().findPartition(key) == 0)
                        .findFirst()
                        .orElseThrow();
                client.append("charges", Event.withId("first").with("card", card));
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
            output.endLengthPrefix(beginRequest(output, FrameType.STATUS));
        }
        int prefixOffset = beginRequest(output, FrameType.APPEND);
        PackedText.write(output.writeVarLong(0).writeByte(0), eventId);
        PackedText.write(output, card);
        output.endLengthPrefix(prefixOffset);
        return output;
    }

    private static int beginRequest(ByteWriter output, FrameType type) {
        int prefixOffset = type.beginFrame(output);
        output.writeVarLong(1).writeVarLong(0).writeVarLong(TIMEOUT_MILLIS);
        return prefixOffset;
    }
}
