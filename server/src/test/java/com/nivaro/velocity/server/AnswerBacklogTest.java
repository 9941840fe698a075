package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.Responses;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection asks for 72 MB of answers at once, and reads them later than the node can produce them. */
@Tag("extended")
class AnswerBacklogTest {
    private static final int REQUEST_COUNT = 300;
    private static final int DELAYED_RESPONSE_COUNT = 50;
    private static final int MAX_ATTEMPT_COUNT = 60;

    private static InProcessCluster cluster;
    private static int partition;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(
                directory.resolve("schema.yaml"),
                """
                streams:
                  charges:
                    fields: {card: string, note: {type: string, optional: true}}
                    primary_key: card
                    aggregates:
                      card:
                """
                        + IntStream.rangeClosed(1, 16)
                                .mapToObj(days -> "        note_%s: {function: last, field: note, window: %sd}\n"
                                        .formatted(days, days))
                                .collect(Collectors.joining()));
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            Event event = Event.withId("large").with("card", "card").with("note", "x".repeat(15_000));
            partition = client.append("charges", event).position().partition();
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void answersEveryRead() throws IOException, InterruptedException {
        assertThat(sendRequests(FrameType.READ_AGGREGATES, 0, (body, _) -> {
                    ReadBounds.write(body, 0, 0, new long[] {0});
                    PackedText.write(body.writeVarLong(0).writeVarLong(0).writeByte(0), "card");
                }))
                .containsOnly(Responses.STATUS_OK);
    }

    /** With the delay, the client reads one flush for longer than it may read nothing. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void respondsToEveryWrite(int readDelayMillis) throws IOException, InterruptedException {
        List<Integer> loggedStatuses = List.of(Responses.STATUS_OK, ErrorCode.OUTCOME_UNKNOWN.getWireCode());
        List<Integer> statuses;
        int attemptCount = 0;
        // A follower that is not current yet refuses to forward.
        do {
            statuses = sendRequests(FrameType.APPEND, readDelayMillis, (body, index) -> {
                PackedText.write(body.writeVarLong(0).writeByte(0), "e" + readDelayMillis + "-" + index);
                PackedText.write(body, "card");
            });
        } while (!loggedStatuses.containsAll(statuses) && ++attemptCount < MAX_ATTEMPT_COUNT);
        assertThat(statuses).isSubsetOf(loggedStatuses);
    }

    /** Returns the statuses, and throws if the node closes the connection. The only shard of node 3 has every partition. */
    private static List<Integer> sendRequests(
            FrameType type, int readDelayMillis, ObjIntConsumer<ByteWriter> bodyEncoder)
            throws IOException, InterruptedException {
        ByteWriter output = RawConnection.createClientHello();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            int prefixOffset = type.beginFrame(output);
            bodyEncoder.accept(
                    output.writeVarLong(index + 1).writeVarLong(partition).writeVarLong(60_000), index);
            output.endLengthPrefix(prefixOffset);
        }
        try (Socket socket = RawConnection.openSocket(cluster.getPort(3), output)) {
            Thread.sleep(1_000);
            RawConnection.readFrame(socket);
            List<Integer> statuses = new ArrayList<>();
            while (statuses.size() < REQUEST_COUNT) {
                statuses.add(RawConnection.readResponse(socket).readByte());
                Thread.sleep(statuses.size() <= DELAYED_RESPONSE_COUNT ? readDelayMillis : 0);
            }
            return statuses;
        }
    }
}
