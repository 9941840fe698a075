package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The client sends the bytes that release 0.3.0 sent for the same calls, and decodes that release's answers. */
final class RequestBytesTest extends FakeClusterFixture {
    private static final Path RECORDING = Path.of("../compatibility/0.3.0/requests.txt");
    private static final HexFormat HEX = HexFormat.of();
    private static final long TIME = 1_800_000_000_000L;

    @Test
    void sendsTheRecordedHello() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            long startMillis = System.currentTimeMillis();
            VelocityClient connecting = VelocityClient.builder()
                    .servers("127.0.0.1:" + listener.getLocalPort())
                    .build();
            try (Socket socket = listener.accept()) {
                int length = new ByteReader(socket.getInputStream().readNBytes(Integer.BYTES)).readInt();
                ByteReader frame = new ByteReader(socket.getInputStream().readNBytes(length));
                assertThat(HEX.formatHex(frame.readBytes(11))).isEqualTo("0156454c59014300000101");
                assertThat(frame.readLong())
                        .as("the wall clock, which a node of 0.3.0 ignores")
                        .isBetween(startMillis, System.currentTimeMillis());
                frame.requireEnd();
            } finally {
                connecting.close(Duration.ZERO);
            }
        }
    }

    @Test
    void sendsTheRecordedRequestsAndDecodesTheirAnswers() throws IOException {
        List<String> lines = Files.readAllLines(RECORDING);
        Queue<String> remainingLines = new ConcurrentLinkedQueue<>(lines);
        List<String> exchanges = new CopyOnWriteArrayList<>();
        Map<String, byte[]> readAnswers = new ConcurrentHashMap<>();
        cluster.handler = request -> {
            boolean isRead = request.type().name().startsWith("READ_");
            ByteReader body = new ByteReader(request.body());
            if (isRead) {
                ReadBounds.skip(body);
            }
            byte[] query = body.readBytes(body.getRemaining());
            Supplier<byte[]> nextAnswer = () -> {
                String answer = remainingLines.remove().split(" ", -1)[2];
                exchanges.add(String.join(" ", request.type().name(), HEX.formatHex(query), answer));
                return HEX.parseHex(answer);
            };
            if (isRead) {
                // The client hedges a slow read, with the same id and bytes.
                byte[] answer = readAnswers.computeIfAbsent(
                        request.id() + " " + HEX.formatHex(query), attempt -> nextAnswer.get());
                request.answerRead(writer -> writer.writeBytes(answer));
            } else {
                request.answer(writer -> writer.writeBytes(nextAnswer.get()));
            }
        };

        assertAppends();
        assertDecisions();

        assertThat(exchanges).isEqualTo(lines);
    }

    private void assertAppends() {
        AppendResult first = client.append(STREAM, FakeCluster.createEvent());
        assertThat(first.aggregates().toMap()).isEqualTo(Map.of("count", 1L, "spend", 12L));
        assertThat(first.asOf()).isEqualTo(TIME);
        assertThat(first.isDuplicate()).isFalse();
        assertThat(client.append(STREAM, FakeCluster.createEvent()).originalPosition())
                .isEqualTo(first.position());

        AppendOptions excluding = AppendOptions.DEFAULTS.withExcludeCurrent(true);
        Event timed = createCharge("e2", 30).withTime(TIME - 5).with("note", "caf\u00e9");
        Event declined =
                createCharge("00000000-0000-0001-0000-000000000002", 500).withDecision("decline");
        Event approved = createCharge("e4", 7).withTime(TIME).withDecision("decline");
        for (boolean isRepetition : List.of(false, true)) {
            AppendResult plain = client.append(STREAM, timed, excluding);
            assertThat(plain.isDuplicate()).isEqualTo(isRepetition);
            assertThat(plain.aggregates().getLong("spend")).isEqualTo(12);
            assertThat(client.append(STREAM, declined).decision())
                    .extracting("approved", "reason", "replayed", "eventId")
                    .containsExactly(false, "too_large", isRepetition, declined.getId());
            assertThat(client.append(STREAM, approved, excluding).decision())
                    .extracting("approved", "decision", "replayed", "key", "time")
                    .containsExactly(true, "decline", isRepetition, "4000", TIME);
        }
    }

    private void assertDecisions() {
        DecisionRequest refund =
                DecisionRequest.of("refund", "r1", "4000").withEventId("e1").with("amount", 5);
        DecisionResult first = client.decide(STREAM, refund);
        assertThat(first)
                .extracting("approved", "replayed", "idempotencyKey", "key", "eventId", "parameters", "values")
                .containsExactly(true, false, "r1", "4000", "e1", Map.of("amount", 5L), Map.of("refunded", 5L));
        assertThat(first.decisionId()).hasToString("82f3e9c6-95dc-6b8d-1b11-818d5701919e");
        DecisionResult replayed = client.decide(STREAM, refund);
        assertThat(replayed.replayed()).isTrue();
        assertThat(replayed.position()).isEqualTo(first.position());
        assertThat(client.findOutcome(STREAM, "refund", "r1").orElseThrow())
                .usingRecursiveComparison()
                .ignoringFields("position.partition")
                .isEqualTo(replayed);
    }

    private static Event createCharge(String id, long amount) {
        return Event.withId(id).with("card", "4000").with("amount", amount);
    }
}
