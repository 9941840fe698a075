package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster, and no client, takes an erasure to the composite keys in other partitions. */
@Tag("extended")
final class ErasureForwardingTest {
    private static final String STREAM = "transactions";
    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: string, merchant: string}
                primary_key: card
                aggregates:
                  card: {count: {function: count, window: 1h}}
            """;
    private static final String COMPOSITE_KEY = """
                  pair: {count: {function: count, window: 1h}}
                composite_keys: {pair: [card, merchant]}
            """;
    private static final List<String> MERCHANTS =
            IntStream.range(0, 30).mapToObj(number -> "m" + number).toList();

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void hidesCompositeKeysAtOnceAfterOnlyTheFirstRequestAndThroughARestart() throws IOException {
        startCluster(SCHEMA + COMPOSITE_KEY, FeatureRange.FOURTH_LEVEL);
        for (String card : List.of("first", "second")) {
            try (VelocityClient client = cluster.connectClient()) {
                sendOnlyErasure(card, appendCharges(client, card));
                assertThat(countServedPairs(client, card)).isZero();
                assertThat(countServedPairs(client, "first")).isZero();
                assertThat(countServedPairs(client, "kept")).isEqualTo(MERCHANTS.size());
                waitUntilFinished(client);
                client.checkpoint();
            }
            cluster.stopAllNodes();
            cluster.startAllNodes();
        }
    }

    @Test
    void finishesAnInterruptedErasureOfTheThirdLevelAfterTheUpgrade() throws IOException {
        startCluster(SCHEMA + COMPOSITE_KEY, FeatureRange.THIRD_LEVEL);
        try (VelocityClient client = cluster.connectClient()) {
            sendOnlyErasure("interrupted", appendCharges(client, "interrupted"));
            client.erase(STREAM, "complete");
            assertThat(countServedPairs(client, "interrupted")).isPositive();
            assertThat(countServedPairs(client, "complete")).isZero();
        }
        cluster.stopAllNodes();
        NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, FeatureRange.CURRENT_BUILD));
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            var command = new MetadataCommand.FinalizeUpgrade(FeatureRange.FOURTH_LEVEL);
            waitUntil(
                    "level 4 is active",
                    () -> catchThrowable(() -> client.submitMetadataCommand(command, false)) == null
                            && client.getMetadata().featureLevels().isLevelActive(FeatureRange.FOURTH_LEVEL));
            waitUntil("the erasure is finished", () -> countServedPairs(client, "interrupted") == 0);
        }
    }

    @Test
    void sendsEarlierErasuresToACompositeKeyThatIsAddedLater() throws IOException {
        startCluster(SCHEMA, FeatureRange.FOURTH_LEVEL);
        try (VelocityClient client = cluster.connectClient()) {
            // The backlog of each partition takes several commands.
            IntStream.range(0, 3_000)
                    .mapToObj(number -> client.eraseAsync(STREAM, "card-" + number, null))
                    .toList()
                    .forEach(CompletableFuture::join);
            client.submitMetadataCommand(
                    new MetadataCommand.ApplySchema(
                            1, "schema", new SchemaSource(SCHEMA + COMPOSITE_KEY, true), Set.of()),
                    false);
            waitUntil("the composite key serves", () -> {
                client.refreshSchema(Duration.ofMinutes(1));
                return catchThrowable(() -> countServedPairs(client, "kept")) == null;
            });
            for (String card : List.of("card-0", "card-1500", "card-2999")) {
                waitUntil("the key is erased everywhere", () -> countServedPairs(client, card) == 0);
            }
            waitUntilFinished(client);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.THIRD_LEVEL, FeatureRange.FOURTH_LEVEL})
    void hidesTheFirstAndLastValuesOfOtherKeysThatAreTheErasedKey(int level) throws IOException {
        String aggregates =
                "{count: {function: count, window: 1h}, first: {function: first, field: card, window: 1h}, last: {function: last, field: card, window: 1h}}";
        startCluster(SCHEMA + "      merchant: " + aggregates + "\n", level);
        try (VelocityClient client = cluster.connectClient()) {
            long time = System.currentTimeMillis();
            for (String merchant : MERCHANTS) {
                Event charge = Event.withId(merchant).with("merchant", merchant);
                client.append(STREAM, charge.with("card", "kept").withTime(time - 1));
                client.append(STREAM, charge.with("card", "erased").withTime(time));
            }

            client.erase(STREAM, "erased");

            for (String merchant : MERCHANTS) {
                Aggregates values = client.read(STREAM, "merchant", merchant).aggregates();
                assertThat(values.getLong("count")).isEqualTo(2);
                assertThat(values.getString("first")).isEqualTo("kept");
                assertThat(values.getString("last")).isNull();
            }
        }
    }

    private void startCluster(String schema, int level) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), schema);
        NODE_IDS.forEach(
                nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(FeatureRange.THIRD_LEVEL, level)));
        cluster.startAllNodes();
    }

    /** Returns the partition of {@code card}. */
    private static int appendCharges(VelocityClient client, String card) {
        return MERCHANTS.stream()
                .map(merchant -> client.append(
                        STREAM, Event.withId(merchant).with("card", card).with("merchant", merchant)))
                .toList()
                .getFirst()
                .position()
                .partition();
    }

    /** Acts like a client that is killed after its first request. Node 3 has one shard, which holds every partition. */
    private void sendOnlyErasure(String card, int partition) {
        ByteWriter frames = RawConnection.createClientHello();
        int prefixOffset = FrameType.ERASE.beginFrame(frames);
        PackedText.write(
                frames.writeVarLong(1)
                        .writeVarLong(partition)
                        .writeVarLong(60_000)
                        .writeVarLong(0),
                card);
        frames.endLengthPrefix(prefixOffset);
        waitUntil("the erasure is acknowledged", () -> {
            try (Socket socket = RawConnection.openSocket(cluster.getPort(3), frames)) {
                RawConnection.readFrame(socket);
                return RawConnection.readResponse(socket).readByte() == Responses.STATUS_OK;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private static long countServedPairs(VelocityClient client, String card) {
        return MERCHANTS.stream()
                .filter(merchant -> {
                    try {
                        client.read(STREAM, "pair", card + "," + merchant);
                        return true;
                    } catch (VelocityException refusal) {
                        if (refusal.getCode() != ErrorCode.ERASED) {
                            throw refusal;
                        }
                        return false;
                    }
                })
                .count();
    }

    private static void waitUntilFinished(VelocityClient client) {
        waitUntil(
                "status reports no unfinished erasure",
                () -> client.getStatus().nodes().stream()
                        .allMatch(node -> node.reachable()
                                && !node.counters().containsKey(ShardStatus.UNFINISHED_ERASURE_COUNT)));
    }
}
