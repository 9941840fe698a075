package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 1 and 2 return from snapshots that node 3 cannot tell from current disks. Only callers have seen later writes. */
@Tag("extended")
public class RolledBackDisksTest {
    private static final String STREAM = "transactions";
    private static final List<Integer> MAJORITY = List.of(1, 2);
    private static final ReadOptions STALE = ReadOptions.DEFAULTS.withMaxStaleness(Duration.ofMinutes(1));

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private Token keptToken;
    private String keptMark;

    @BeforeEach
    void takeSnapshots() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            keptToken = client.append(STREAM, createCharge("charge", "c1")).getToken();
            keptMark = client.markHistory().getMark();
        }
        cluster.stopNode(3);
        MAJORITY.forEach(cluster::stopNode);
        for (int nodeId : MAJORITY) {
            copyInPlace(directory.resolve("data-" + nodeId), directory.resolve("snapshot-" + nodeId));
            cluster.startNode(nodeId);
        }
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void stopsTheDecisionsOfAClientWhoseRefundIsLostUntilAnOperatorAcceptsThat() throws IOException {
        try (VelocityClient client = connectReadingOwnWrites()) {
            assertThat(client.decide(STREAM, createRefund("r1")).approved()).isTrue();
            rollDisksBack();

            assertThatThrownBy(() -> client.decide(STREAM, createRefund("r2")))
                    .hasMessageContaining("rollback of two disks");
            assertThatThrownBy(() -> client.read(STREAM, "card", "c1", STALE))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
            waitUntil(
                    "the status names the step",
                    () -> client.getStatus().toString().contains("restore accept"));

            assertThat(client.acceptRestore()).isPresent();
            client.read(STREAM, "card", "c1", STALE);
            assertThat(client.read(STREAM, "card", "c1", STALE).stale()).isTrue();
            cluster.stopAllNodes();
            cluster.startAllNodes();
            assertThat(client.decide(STREAM, createRefund("r2")).approved()).isTrue();
        }
    }

    @Test
    void refusesAnHttpWriteWithALostToken() throws IOException {
        Token lostToken;
        try (VelocityClient client = cluster.connectClient()) {
            lostToken = client.decide(STREAM, createRefund("r1")).getToken();
            sendRefund("r1", "?min_position=" + lostToken).requireOk();
        }
        rollDisksBack();

        sendRefund("r2", "?min_position=" + lostToken).requireProblem(400, "invalid_token", "is lost");
        assertThat(sendRefund("r2", "").body()).contains("rollback of two disks");

        try (VelocityClient client = cluster.connectClient()) {
            client.acceptRestore();
        }
        sendRefund("r2", "?min_position=" + lostToken).requireProblem(400, "invalid_token", "was given up");
        sendRefund("r2", "").requireOk();
    }

    @Test
    void refusesALostTokenBesideTheLaterWritesOfItsReader() throws IOException {
        Token lostToken;
        try (VelocityClient client = cluster.connectClient()) {
            lostToken = client.append(STREAM, createCharge("lost", "c1")).getToken();
        }
        rollDisksBack();
        // The lost history may have skipped further. The report of its offset makes the partition pass it.
        sendRefund("r1", "?min_position=" + lostToken).requireProblem(400, "invalid_token", "is lost");

        try (VelocityClient client = connectReadingOwnWrites()) {
            // A read of the merchant then names every partition.
            IntStream.range(0, 100).forEach(index -> client.append(STREAM, createCharge("later", "c" + index)));

            Map.of("card", "c1", "merchant", "m1").forEach((keyName, key) -> {
                assertThatThrownBy(() -> client.read(STREAM, keyName, key, STALE.withMinPosition(lostToken)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
                assertThat(client.read(STREAM, keyName, key, STALE.withMinPosition(keptToken))
                                .stale())
                        .isTrue();
            });
        }
    }

    @Test
    void refusesALostTokenThatIsGivenBesideALaterOneOrMergedWithIt() throws IOException {
        Token lostToken;
        try (VelocityClient client = cluster.connectClient()) {
            lostToken = client.append(STREAM, createCharge("lost", "c1")).getToken();
        }
        rollDisksBack();
        // The lost history may have skipped further. The report of its offset makes the partition pass it.
        sendRefund("r1", "?min_position=" + lostToken).requireProblem(400, "invalid_token", "is lost");

        try (VelocityClient client = cluster.connectClient();
                RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            Token laterToken =
                    client.append(STREAM, createCharge("later", "c1")).getToken();
            for (String path : List.of("card/c1", "merchant/m1")) {
                String target = "/v1/streams/transactions/keys/%s?timeout_ms=60000&min_position=".formatted(path);
                http.get(target + laterToken + "&min_position=" + keptToken).requireOk();
                http.get(target + keptToken.merge(laterToken)).requireOk();
                http.get(target + laterToken + "&min_position=" + lostToken).requireProblem(400, "invalid_token", "");
                // The two histories can have skipped alike.
                if (!lostToken.merge(laterToken).equals(laterToken)) {
                    http.get(target + lostToken.merge(laterToken)).requireProblem(400, "invalid_token", "");
                }
            }
            sendRefund("r1", "?min_position=%s&min_position=%s".formatted(laterToken, lostToken))
                    .requireProblem(400, "invalid_token", "is lost");
        }
    }

    @Test
    void reportsAForkSinceAMarkThatWasKept() throws IOException {
        try (VelocityClient client = cluster.connectClient()) {
            client.append(STREAM, createCharge("lost", "c1"));
        }
        rollDisksBack();

        try (VelocityClient client = cluster.connectClient()) {
            Lineage lineage = client.markHistory();
            assertThat(lineage.contains(keptMark)).isTrue();
            assertThat(lineage.hasForkedSince(keptMark)).isTrue();
            assertThat(client.markHistory().hasForkedSince(lineage.getMark())).isFalse();
        }
    }

    private VelocityClient connectReadingOwnWrites() {
        return VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(1))
                .timeout(Duration.ofSeconds(60))
                .readYourWrites(true)
                .connect();
    }

    private static Event createCharge(String id, String card) {
        return Event.withId(id).with("card", card).with("merchant", "m1").with("amount", 100);
    }

    private RawHttpConnection.Response sendRefund(String idempotencyKey, String query) throws IOException {
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(1))) {
            return http.post(
                    "/v1/streams/transactions/decisions/refund" + query + (query.isEmpty() ? "?" : "&")
                            + "timeout_ms=60000",
                    "{'key':'c1','event_id':'charge','parameters':{'amount':100}}",
                    "Idempotency-Key: " + idempotencyKey);
        }
    }

    private static DecisionRequest createRefund(String idempotencyKey) {
        return DecisionRequest.of("refund", idempotencyKey, "c1")
                .withEventId("charge")
                .with("amount", 100);
    }

    private void rollDisksBack() throws IOException {
        MAJORITY.forEach(cluster::stopNode);
        for (int nodeId : MAJORITY) {
            cluster.deleteMarker(nodeId);
            copyInPlace(directory.resolve("snapshot-" + nodeId), directory.resolve("data-" + nodeId));
        }
        cluster.startAllNodes();
    }

    /** Keeps the inodes and creation times of {@code target}, as a block-level snapshot does. */
    public static void copyInPlace(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        try (Stream<Path> paths = Files.walk(target)) {
            for (Path path : paths.toList().reversed()) {
                if (!Files.exists(source.resolve(target.relativize(path)))) {
                    Files.delete(path);
                }
            }
        }
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.write(copy, Files.readAllBytes(path));
                }
            }
        }
    }
}
