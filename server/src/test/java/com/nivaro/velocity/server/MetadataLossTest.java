package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted data loss that takes entries of the metadata group, or the disks that knew a partition's timeline. */
@Tag("extended")
final class MetadataLossTest {
    private static final String STREAM = "transactions";
    private static final int REVERSE_DECISION_ID = 3;
    private static final String COUNT = "        count_5m: {function: count, window: 5m}\n";

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private VelocityClient client;
    private String firstText;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        client = cluster.connectClient();
        firstText = Files.readString(directory.resolve("schema.yaml"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void givesARunningClientTheNamesOfTheVersionThatReplacesALostOne() throws IOException {
        cluster.stopNode(3);
        Schema lost = applySchema(1, addMaximum(firstText, "fee"));
        client.append(STREAM, createCharge("lost").with("fee", 1));
        cluster.stopAllNodes();
        cluster.startNode(3);
        for (int nodeId : List.of(1, 2)) {
            cluster.deleteData(nodeId, "");
            cluster.startNode(nodeId);
        }
        cluster.acceptDataLoss(client);
        InProcessCluster.waitUntil(
                "the client has dropped the lost version",
                () -> client.getSchema().version() == 1);

        Schema replacement = applySchema(1, addMaximum(firstText, "tip"));
        assertThat(replacement.getVersion()).isEqualTo(2);
        assertThat(replacement.getRevision()).isGreaterThan(lost.getRevision());
        cluster.stopAllNodes();
        cluster.startAllNodes();
        assertThat(client.append(STREAM, createCharge("new").with("tip", 7))
                        .aggregates()
                        .getValues())
                .containsEntry("max_tip", 7L)
                .doesNotContainKey("max_fee");
        assertThatThrownBy(() -> client.append(STREAM, createCharge("old").with("fee", 1)))
                .hasMessageContaining("fee");
        assertThat(client.getStatus().schemaVersion()).isEqualTo(2);
    }

    @Test
    void recoversAVersionThatOnlyPartitionsHave() throws Exception {
        Path metadataFile = directory.resolve("data-3/metadata");
        byte[] oldMetadata = Files.readAllBytes(metadataFile);
        applySchema(1, addMaximum(firstText, "fee"));
        String lostText = addMaximum(addMaximum(firstText, "fee"), "tax");
        applySchema(2, lostText);
        client.append(STREAM, createCharge("kept").with("fee", 5).with("tax", 6));
        client.read(STREAM, "card", "card", ReadOptions.DEFAULTS.withPinnedNode(3));
        client.checkpoint();
        cluster.stopAllNodes();
        cluster.deleteData(3, "wal");
        Files.write(metadataFile, oldMetadata);
        cluster.startNode(3);
        for (int nodeId : List.of(1, 2)) {
            cluster.deleteData(nodeId, "");
            cluster.startNode(nodeId);
        }
        cluster.acceptDataLoss(client);

        assertThatThrownBy(() -> applySchema(1, addMaximum(firstText, "tip")))
                .hasMessageContaining("the cluster has version=3");
        assertThatThrownBy(() -> applySchema(3, addMaximum(firstText, "tip")))
                .hasMessageContaining("field fee cannot be removed");
        Path backups = directory.resolve("backups");
        new BackupRun(client, backups, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
        assertThat(new StoredBackups(backups).openBackup(null).getSchemaText())
                .startsWith("# This is schema version 1. The backup has version 3")
                .endsWith(firstText);
        applySchema(3, addMaximum(lostText, "tip"));
        assertThat(client.append(STREAM, createCharge("new").with("tip", 7))
                        .aggregates()
                        .getValues())
                .containsAllEntriesOf(Map.of("max_fee", 5L, "max_tax", 6L, "max_tip", 7L));
    }

    @Test
    void startsAHigherTimelineThanOneThatNoReplicaRemembers() throws IOException {
        long previousTimeline = 0;
        for (int lossIndex = 0; lossIndex < 2; lossIndex++) {
            cluster.stopAllNodes();
            for (int nodeId : InProcessCluster.NODE_IDS) {
                cluster.deleteData(nodeId, "wal");
                cluster.deleteData(nodeId, "state");
                cluster.startNode(nodeId);
            }
            cluster.acceptDataLoss(client);
            long timeline =
                    client.append(STREAM, createCharge("charge")).position().epoch() / Timelines.EPOCHS_PER_TIMELINE;
            assertThat(timeline).isGreaterThan(previousTimeline);
            previousTimeline = timeline;
            InProcessCluster.waitUntil(
                    "the metadata has the timeline",
                    () -> client.getMetadata().serviceHistory().highestTimeline() >= timeline);
        }
    }

    @Test
    void refusesTheTokenOfALostWriteAndKeepsServingTheClientThatMadeIt() throws IOException {
        try (VelocityClient writer = VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(3) + ",127.0.0.1:" + cluster.getPort(1))
                .timeout(Duration.ofMinutes(1))
                .readYourWrites(true)
                .build()) {
            Token keptToken = writer.append(STREAM, createCharge("kept")).getToken();
            writer.read(STREAM, "card", "card", ReadOptions.DEFAULTS.withPinnedNode(3));
            cluster.stopNode(3);
            Token lostToken = writer.append(STREAM, createCharge("lost")).getToken();
            cluster.stopAllNodes();
            cluster.startNode(3);
            for (int nodeId : List.of(1, 2)) {
                cluster.deleteData(nodeId, "");
                cluster.startNode(nodeId);
            }
            cluster.acceptDataLoss(client);

            for (String keyName : List.of("card", "merchant")) {
                assertThatThrownBy(() ->
                                client.read(STREAM, keyName, keyName, ReadOptions.DEFAULTS.withMinPosition(lostToken)))
                        .hasMessageContaining("accept-data-loss");
                for (ReadOptions options : List.of(
                        ReadOptions.DEFAULTS.withMinPosition(keptToken),
                        ReadOptions.DEFAULTS.withMaxStalenessMillis(60_000))) {
                    assertThat(writer.read(STREAM, keyName, keyName, options)
                                    .aggregates()
                                    .getValues())
                            .containsEntry("count_5m", 1L);
                }
            }
        }
    }

    @Test
    void executesTheRequestsThatWaitForAnEmptyPartitionUnderTheNewestSchema() throws IOException {
        applySchema(
                1,
                firstText.replaceFirst(
                        Pattern.quote(COUNT), COUNT + "        largest: {function: max, field: amount, window: 5m}\n"));
        cluster.stopAllNodes();
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.deleteData(nodeId, "wal");
            cluster.deleteData(nodeId, "state");
            cluster.startNode(nodeId);
        }
        CompletableFuture<Void> recovery = CompletableFuture.runAsync(() -> cluster.acceptDataLoss(client));
        List<CompletableFuture<AppendResult>> appends = new ArrayList<>();
        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        // Some of these reach a new owner before it has committed its first entry.
        while (appends.isEmpty() || (!recovery.isDone() && appends.size() < 3000)) {
            appends.add(client.appendAsync(
                    STREAM,
                    Event.withId("charge")
                            .with("card", "card-" + appends.size())
                            .with("merchant", "merchant")
                            .with("amount", 1),
                    AppendOptions.DEFAULTS.withTimeout(Duration.ofMinutes(1))));
            reads.add(client.readAsync(
                    STREAM, "card", "card-" + reads.size(), ReadOptions.DEFAULTS.withTimeout(Duration.ofMinutes(1))));
            LockSupport.parkNanos(500_000);
        }
        recovery.join();
        assertThat(appends.stream()
                        .map(CompletableFuture::join)
                        .filter(result -> !result.aggregates().getValues().containsKey("largest"))
                        .count())
                .as("appends that were executed under schema version 1")
                .isZero();
        assertThat(reads.stream()
                        .map(CompletableFuture::join)
                        .filter(result -> !result.aggregates().getValues().containsKey("largest"))
                        .count())
                .as("reads that were answered under schema version 1")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheTokenOfALostWriteBesideANewerOffset(boolean isMerged) throws IOException {
        Token keptToken = client.append(STREAM, createCharge("kept")).getToken();
        client.read(STREAM, "card", "card", ReadOptions.DEFAULTS.withPinnedNode(3));
        cluster.stopNode(3);
        Token lostToken = client.append(STREAM, createCharge("lost")).getToken();
        acceptLossOfTwoDisks();

        try (VelocityClient writer = VelocityClient.builder()
                .servers("127.0.0.1:" + cluster.getPort(3))
                .timeout(Duration.ofMinutes(1))
                .readYourWrites(!isMerged)
                .connect()) {
            Token newToken = writer.append(STREAM, createCharge("new")).getToken();
            // With an offset of every partition, the merged token has more entries than there are partitions.
            for (int index = 0;
                    newToken.getOffsets().size() < writer.getLayout().getPartitionCount();
                    index++) {
                newToken = newToken.merge(writer.read(STREAM, "card", "card-" + index, ReadOptions.DEFAULTS)
                        .getToken());
            }
            ReadOptions stale = ReadOptions.DEFAULTS.withMaxStalenessMillis(60_000);
            ReadOptions lost = stale.withMinPosition(
                    isMerged ? Token.parse(lostToken.merge(newToken).toString()) : lostToken);
            ReadOptions kept = stale.withMinPosition(isMerged ? newToken.merge(keptToken) : keptToken);
            for (String keyName : List.of("card", "merchant")) {
                assertThatThrownBy(() -> writer.read(STREAM, keyName, keyName, lost))
                        .hasMessageContaining("accept-data-loss");
                assertThat(writer.read(STREAM, keyName, keyName, kept)
                                .aggregates()
                                .getValues())
                        .containsEntry("count_5m", 2L);
            }
        }
    }

    @Test
    void replaysTheKeptOutcomeOfADroppedDecisionWithoutItsBinding() throws IOException {
        // An outcome without a binding is what the loss of the binding's partition leaves.
        sendReversalStep(FrameType.DECIDE, "card");
        applySchema(1, firstText.replace("      reverse:", "      reverse_v2:"));
        client.read(STREAM, "card", "card", ReadOptions.DEFAULTS.withPinnedNode(3));
        acceptLossOfTwoDisks();

        assertThat(client.decide(
                                STREAM,
                                DecisionRequest.of("reverse", "reversal", "card")
                                        .withEventId("charge"))
                        .replayed())
                .isTrue();
        assertThatThrownBy(() -> client.decide(
                        STREAM, DecisionRequest.of("reverse", "new", "card").withEventId("charge")))
                .hasMessageContaining("has been dropped");
        assertThatThrownBy(() -> client.decide(
                        STREAM,
                        DecisionRequest.of("reverse_v2", "reversal", "other").withEventId("charge")))
                .hasMessageContaining("has an outcome for another stream or key");
    }

    @Test
    void bindsTheKeyOfADelayedDecisionAgain() throws IOException {
        cluster.stopNode(3);
        sendReversalStep(FrameType.BIND, "card");
        acceptLossOfTwoDisks();
        sendReversalStep(FrameType.DECIDE, "card");

        assertThatThrownBy(() -> sendReversalStep(FrameType.BIND, "other"))
                .hasMessageContaining("the idempotency key was used for another request");
    }

    /** See {@code journal/bugs/idempotency/decisions-across-a-data-loss.md}. */
    @Test
    void refusesADelayedDecisionWhoseLostBindingWasReplaced() throws IOException {
        String otherCard = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "card-" + index)
                .filter(card -> client.getLayout().findPartition(card)
                        != client.getLayout().findPartition("card"))
                .findFirst()
                .orElseThrow();
        cluster.stopNode(3);
        sendReversalStep(FrameType.BIND, "card");
        acceptLossOfTwoDisks();
        sendReversalStep(FrameType.BIND, otherCard);
        sendReversalStep(FrameType.DECIDE, otherCard);

        assertThat(catchThrowable(() -> sendReversalStep(FrameType.DECIDE, "card")))
                .as("the second step of a call from before the loss")
                .isNotNull();
    }

    @Test
    void refusesADelayedDecisionWhoseKeyIsBoundToAnotherCardOfItsPartition() throws IOException {
        String otherCard = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "card-" + index)
                .filter(card -> findCardPartition(card) == findCardPartition("card"))
                .findFirst()
                .orElseThrow();
        cluster.stopNode(3);
        sendReversalStep(FrameType.BIND, "card");
        acceptLossOfTwoDisks();
        sendReversalStep(FrameType.BIND, otherCard);

        assertThatThrownBy(() -> sendReversalStep(FrameType.DECIDE, "card"))
                .hasMessageContaining("the idempotency key was used for another request");
        sendReversalStep(FrameType.DECIDE, otherCard);
    }

    @Test
    void refusesADecisionThatWasCheckedBeforeAnotherCallSearchedForItsOutcome() throws IOException {
        acceptLossOfTwoDisks();
        sendReversalStep(FrameType.BIND, "other");
        ByteWriter request = new ByteWriter();
        int prefixOffset = FrameType.CHECKED_DECIDE.beginFrame(request);
        long checkedFenceCount = 0;
        request.writeVarLong(1)
                .writeVarLong(findCardPartition("card"))
                .writeVarLong(60_000)
                .writeVarLong(checkedFenceCount)
                .writeBytes(encodeReversal("card"))
                .endLengthPrefix(prefixOffset);

        // Node 3 has one shard. It redirects the request, or loses its result, only while it catches up or ownership
        // moves.
        try (Socket socket = RawConnection.openSocket(cluster.getPort(3), RawConnection.createClientHello())) {
            RawConnection.readFrame(socket);
            ByteReader response;
            int status;
            long deadlineNanos =
                    MonotonicClock.nanoTime() + Duration.ofMinutes(2).toNanos();
            do {
                assertThat(deadlineNanos - MonotonicClock.nanoTime())
                        .as("nanoseconds until the timeout for node 3 to own the partition")
                        .isPositive();
                socket.getOutputStream().write(request.toByteArray());
                response = RawConnection.readResponse(socket);
                status = response.readByte();
            } while (status == ErrorCode.NOT_OWNER.getWireCode() || status == ErrorCode.OUTCOME_UNKNOWN.getWireCode());

            assertThat(status).isEqualTo(ErrorCode.NO_QUORUM.getWireCode());
            assertThat(response.readString()).contains("data loss was accepted");
        }
    }

    @Test
    void restoresALostBindingWhenItsOutcomeReplays() throws IOException {
        sendReversalStep(FrameType.DECIDE, "card");
        client.read(STREAM, "card", "card", ReadOptions.DEFAULTS.withPinnedNode(3));
        acceptLossOfTwoDisks();
        assertThat(client.findOutcome(STREAM, "reverse", "reversal")).isPresent();

        DecisionRequest retry =
                DecisionRequest.of("reverse", "reversal", "card").withEventId("charge");
        assertThat(client.decide(STREAM, retry).replayed()).isTrue();
        // Only a stored binding gives this message.
        assertThatThrownBy(() -> sendReversalStep(FrameType.BIND, "other"))
                .hasMessageContaining("the idempotency key was used for another request");
    }

    /** The two steps leave the state of a survivor whose uncommitted binding has replaced a lost one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefersAKeptOutcomeToABindingForAnotherCard(boolean isSamePartition) throws IOException {
        String otherCard = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "card-" + index)
                .filter(card -> (findCardPartition(card) == findCardPartition("card")) == isSamePartition)
                .findFirst()
                .orElseThrow();
        // Node 3 then has every commit.
        cluster.stopNode(2);
        sendReversalStep(FrameType.BIND, otherCard);
        sendReversalStep(FrameType.DECIDE, "card");
        acceptLossOfTwoDisks();

        assertThatThrownBy(() -> client.decide(
                        STREAM,
                        DecisionRequest.of("reverse", "reversal", otherCard).withEventId("charge")))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.IDENTITY_CONFLICT));
        assertThat(client.decide(
                                STREAM,
                                DecisionRequest.of("reverse", "reversal", "card")
                                        .withEventId("charge"))
                        .replayed())
                .isTrue();
    }

    private int findCardPartition(String card) {
        return client.read(STREAM, "card", card).position().partition();
    }

    /** Continues from what node 3 has. */
    private void acceptLossOfTwoDisks() throws IOException {
        cluster.stopAllNodes();
        cluster.startNode(3);
        for (int nodeId : List.of(1, 2)) {
            cluster.deleteData(nodeId, "");
            cluster.startNode(nodeId);
        }
        cluster.acceptDataLoss(client);
    }

    private static byte[] encodeReversal(String card) {
        ByteWriter body = new ByteWriter().writeVarLong(0).writeVarLong(REVERSE_DECISION_ID);
        PackedText.write(body, "reversal");
        PackedText.write(body, card);
        PackedText.write(body.writeBoolean(true), "charge");
        return body.toByteArray();
    }

    private void sendReversalStep(FrameType type, String card) {
        long deadlineNanos = MonotonicClock.nanoTime() + Duration.ofMinutes(1).toNanos();
        new RequestRouter(client)
                .routeRequest(type, new ByteReader(encodeReversal(card)), 0, NodeAddress.NO_NODE, deadlineNanos)
                .join();
    }

    /** Returns once the client and every partition have the version. */
    private Schema applySchema(int baseVersion, String text) {
        var command = new MetadataCommand.ApplySchema(baseVersion, "schema", new SchemaSource(text, false), Set.of());
        Schema schema =
                Schema.parseHistory(client.submitMetadataCommand(command, false).schemas());
        InProcessCluster.waitUntil(
                "every partition has the version",
                () -> client.getSchemaProgress().stream()
                        .allMatch(partition -> partition.readiness().revision() >= schema.getRevision()));
        return schema;
    }

    private static String addMaximum(String text, String fieldName) {
        return text.replace(
                        "    mutable_fields:",
                        "      %s: {type: int, optional: true}\n    mutable_fields:".formatted(fieldName))
                .replaceFirst(
                        Pattern.quote(COUNT),
                        COUNT
                                + "        max_%s: {function: max, field: %s, window: 5m}\n"
                                        .formatted(fieldName, fieldName));
    }

    private static Event createCharge(String id) {
        return Event.withId(id)
                .with("card", "card")
                .with("merchant", "merchant")
                .with("amount", 1);
    }
}
