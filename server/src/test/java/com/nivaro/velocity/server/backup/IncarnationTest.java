package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.assertRefused;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.creation.EmptyNode;
import com.nivaro.velocity.server.creation.FounderDisk;
import com.nivaro.velocity.server.creation.NodeCalls;
import com.nivaro.velocity.server.creation.RestoredMap;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What clients keep through a restore or an accepted data loss: tokens, feed cursors, marks and connections. */
@Tag("extended")
final class IncarnationTest {
    @TempDir
    Path directory;

    @Test
    void startsANewIncarnationEachTimeOneBackupIsRestoredWithOneConfiguration() throws Exception {
        Path backups = directory.resolve("backups");
        FeedConsumer consumer = new FeedConsumer();
        String keptMark;
        String lostMark;
        try (var source = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "")) {
            source.startAllNodes();
            try (VelocityClient client = source.connectClient()) {
                refundCharges(client, 0, 20);
                keptMark = client.markHistory().getMark();
                new BackupRun(client, backups, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
                refundCharges(client, 20, 50);
                lostMark = client.markHistory().getMark();
                consumer.assertNextOutcomes(client, 0, 50);
            }
        }
        UUID configuredId = new StoredBackups(backups).openBackup(null).createClusterId();
        try (var cluster =
                new InProcessCluster(Files.createDirectory(directory.resolve("restored")), "", configuredId)) {
            cluster.disableFounding();
            // Node 1 starts empty by mistake, and is restored after the others have agreed on the incarnation.
            restoreNodes(cluster, backups, List.of(3, 2));
            startNodes(cluster, InProcessCluster.NODE_IDS);
            cluster.stopNode(1);
            cluster.deleteData(1, "");
            restoreNodes(cluster, backups, List.of(1));
            cluster.startAllNodes();
            try (VelocityClient firstClient = cluster.connectClient()) {
                firstClient.acceptRestore();
                Token token = refundCharges(firstClient, 100, 140);
                consumer.assertNextOutcomes(firstClient, 100, 140);
                String firstMark = firstClient.markHistory().getMark();

                cluster.stopAllNodes();
                for (int nodeId : InProcessCluster.NODE_IDS) {
                    cluster.deleteData(nodeId, "");
                    // On machines that have run this configuration, two zones would wait for the third.
                    cluster.deleteMarker(nodeId);
                }
                restoreNodes(cluster, backups, InProcessCluster.NODE_IDS);
                startNodes(cluster, List.of(3, 2));
                try (VelocityClient twoZoneClient = cluster.connectClient()) {
                    assertThat(twoZoneClient.findOutcome(STREAM, "refund", "refund-0"))
                            .isPresent();
                    twoZoneClient.append(STREAM, PaymentTraffic.createCharge(1000));
                }
                cluster.startAllNodes();
                try (VelocityClient client = cluster.connectClient()) {
                    client.acceptRestore();
                    refundCharges(client, 200, 260);
                    consumer.assertNextOutcomes(client, 200, 260);
                    assertRefused(
                            ErrorCode.INVALID_TOKEN,
                            () -> client.read(STREAM, "card", "card-0", ReadOptions.DEFAULTS.withMinPosition(token)));
                    Lineage lineage = client.markHistory();
                    assertThat(List.of(keptMark, lostMark, firstMark))
                            .allMatch(lineage::hasForkedSince)
                            .filteredOn(lineage::contains)
                            .containsExactly(keptMark);
                }
                assertRefused(ErrorCode.INCOMPATIBLE, () -> firstClient.read(STREAM, "card", "card-0"));
            }
        }
    }

    @Test
    void startsRestoredNodesWhoseSchemaFilesDiffer() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            cluster.disableFounding();
            String schemaText = Files.readString(restored.resolve("schema.yaml"));
            Files.writeString(restored.resolve("other.yaml"), schemaText.replace(STREAM + ":", "other_stream:"));
            Path configFile = cluster.getConfigFile(1);
            Files.writeString(configFile, Files.readString(configFile).replace("schema.yaml", "other.yaml"));
            restoreNodes(cluster, backups, List.of(1, 2));
            startNodes(cluster, List.of(1, 2));
            try (VelocityClient client = cluster.connectClient()) {
                assertThat(client.getMetadata().schemas().getLast().text()).isEqualTo(schemaText);
                new FeedConsumer().assertNextOutcomes(client, 0, 20);
            }
        }
    }

    @Test
    void foundsAnIncarnationWithTwoZonesAfterAFailedRestoreIsRepeated() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            // A directory at this path fails the creation of the first segment, as a full disk does.
            Path segmentFile = restored.resolve("data-2/wal/zeroing.tmp");
            assertThatThrownBy(() -> new StoredBackups(backups)
                            .openBackup(null)
                            .restoreNode(
                                    cluster.loadConfig(2),
                                    _ -> assertThatCode(() -> Files.createDirectories(segmentFile.resolve("child")))
                                            .doesNotThrowAnyException()))
                    .hasMessageContaining(segmentFile.toString());

            restoreNodes(cluster, backups, List.of(1, 2));
            assertThat(canFoundIncarnation(cluster, List.of(1, 2))).isTrue();
        }
    }

    @Test
    void foundsNoIncarnationUntilOneOfTwoEmptyNodesIsRestored() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            restoreNodes(cluster, backups, List.of(1));
            assertThat(canFoundIncarnation(cluster, InProcessCluster.NODE_IDS)).isFalse();

            cluster.deleteData(2, "");
            restoreNodes(cluster, backups, List.of(2));
            assertThat(canFoundIncarnation(cluster, InProcessCluster.NODE_IDS)).isTrue();
        }
    }

    @Test
    void foundsNoSecondIncarnationWithANodeThatHasNeverStarted() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        UUID configuredId = new StoredBackups(backups).openBackup(null).createClusterId();
        try (var cluster = new InProcessCluster(restored, "", configuredId)) {
            Path oldDisk = runWithoutFirstNode(cluster, backups, restored);
            SoftAssertions softly = new SoftAssertions();

            cluster.deleteData(2, "");
            Files.move(oldDisk, restored.resolve("data-2"));
            softly.assertThat(canFoundIncarnation(cluster, List.of(1, 2)))
                    .as("with an old disk")
                    .isFalse();

            for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
                cluster.deleteData(2, "");
                restoreNodes(cluster, backups, List.of(2));
                softly.assertThat(canFoundIncarnation(cluster, List.of(1, 2)))
                        .as("after %s more restores", restoreCount)
                        .isFalse();
            }

            cluster.deleteData(3, "");
            restoreNodes(cluster, backups, List.of(3));
            softly.assertThat(canFoundIncarnation(cluster, InProcessCluster.NODE_IDS))
                    .as("with all nodes")
                    .isTrue();
            softly.assertAll();
        }
    }

    @Test
    void foundsNoSecondIncarnationWithAnOldDiskAfterAReboot() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            Path oldDisk = runWithoutFirstNode(cluster, backups, restored);
            cluster.deleteData(2, "");
            Files.move(oldDisk, restored.resolve("data-2"));
            cluster.deleteMarker(2);
            assertThat(canFoundIncarnation(cluster, List.of(1, 2)))
                    .as("with an old disk and no marker")
                    .isFalse();
        }
    }

    @Test
    void foundsAnIncarnationWithTwoWholeZonesOrAfterARebootWithAllNodes() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            List<Integer> nodeIds = cluster.configureSixNodes();
            restoreNodes(cluster, backups, nodeIds);
            assertThat(canFoundIncarnation(cluster, List.of(1, 2, 3, 4))).isFalse();
            assertThat(canFoundIncarnation(cluster, List.of(1, 2, 4, 5))).isTrue();

            cluster.deleteMarker(2);
            assertThat(canFoundIncarnation(cluster, List.of(1, 2, 4, 5))).isFalse();
            assertThat(canFoundIncarnation(cluster, nodeIds)).isTrue();
        }
    }

    @Test
    void countsNodesThatAreRestoredAgainAsLostAlthoughTheOnlyMapIsOutdated() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            cluster.disableFounding();
            restoreNodes(cluster, backups, InProcessCluster.NODE_IDS);
            // All nodes agree on the first map, and node 3 ends before it starts a replica.
            MetadataState firstState = agreeOnFirstState(cluster, InProcessCluster.NODE_IDS);
            for (int nodeId : InProcessCluster.NODE_IDS) {
                adoptFirstState(cluster.loadConfig(nodeId), firstState);
            }
            startNodes(cluster, List.of(1, 2));
            try (VelocityClient client = cluster.connectClient()) {
                client.append(STREAM, PaymentTraffic.createCharge(1000));
                cluster.stopAllNodes();
                for (int nodeId : List.of(1, 2)) {
                    cluster.deleteData(nodeId, "");
                    cluster.deleteMarker(nodeId);
                }
                restoreNodes(cluster, backups, List.of(1, 2));
                cluster.startNode(3);
                startNodes(cluster, List.of(1, 2));

                InProcessCluster.waitUntil("the partitions wait for an operator", () -> {
                    List<ClusterStatus.Partition> partitions =
                            client.getStatus().partitions();
                    assertThat(partitions)
                            .as("the partitions, which lack an acknowledged event")
                            .allMatch(partition -> partition.ownerNodeId() == NodeAddress.NO_NODE);
                    return partitions.stream().allMatch(IncarnationTest::reportsPossibleLoss);
                });
            }
        }
    }

    private static void adoptFirstState(NodeConfig config, MetadataState state) throws IOException {
        try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            createEmptyNode(config, data).adoptState(state);
        }
    }

    private static EmptyNode createEmptyNode(NodeConfig config, DataDirectory data) throws IOException {
        return new EmptyNode(new FounderDisk(config, data), new NodeCalls(new NodeHello(config, new byte[0]), null));
    }

    private static boolean reportsPossibleLoss(ClusterStatus.Partition partition) {
        return partition.replicas().stream()
                .anyMatch(replica -> replica.problem().contains("acknowledged writes may be lost"));
    }

    @Test
    void keepsTheWritesOfTwoRestoredZonesThroughACleanRebootAndAPowerLoss() throws Exception {
        Path backups = createBackup();
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (var cluster = new InProcessCluster(
                restored, "", new StoredBackups(backups).openBackup(null).createClusterId())) {
            cluster.disableFounding();
            restoreNodes(cluster, backups, InProcessCluster.NODE_IDS);
            startNodes(cluster, List.of(1, 2));
            try (VelocityClient client = cluster.connectClient()) {
                client.acceptRestore();
                for (int nodeId : List.of(1, 2)) {
                    refundCharges(client, 20 * nodeId, 20 * nodeId + 20);
                    client.markHistory();
                    client.getSchema();
                    cluster.stopNode(nodeId);
                    cluster.deleteMarker(nodeId);
                    cluster.startNode(nodeId);
                }
                new FeedConsumer().assertNextOutcomes(client, 0, 60);

                cluster.stopAllNodes();
                cluster.deleteMarker(1);
                cluster.deleteMarker(2);
                startNodes(cluster, InProcessCluster.NODE_IDS);
                InProcessCluster.waitUntil(
                        "the partitions wait for an operator",
                        () -> client.getStatus().partitions().stream().allMatch(IncarnationTest::reportsPossibleLoss));
                cluster.acceptDataLoss(client);
                new FeedConsumer().assertNextOutcomes(client, 0, 60);
            }
        }
    }

    /** Restores all nodes, starts and stops nodes 2 and 3, and returns the disk that node 2 had before its start. */
    private Path runWithoutFirstNode(InProcessCluster cluster, Path backups, Path restored) throws Exception {
        cluster.disableFounding();
        restoreNodes(cluster, backups, List.of(2));
        Path oldDisk = Files.move(restored.resolve("data-2"), restored.resolve("old-disk"));
        restoreNodes(cluster, backups, InProcessCluster.NODE_IDS);
        assertThat(canFoundIncarnation(cluster, List.of(1, 2))).isTrue();
        startNodes(cluster, List.of(2, 3));
        cluster.stopAllNodes();
        return oldDisk;
    }

    /** Runs one round of node 1, in which only {@code waitingNodeIds} answer. */
    private static boolean canFoundIncarnation(InProcessCluster cluster, List<Integer> waitingNodeIds)
            throws IOException {
        return agreeOnFirstState(cluster, waitingNodeIds) != null;
    }

    private static MetadataState agreeOnFirstState(InProcessCluster cluster, List<Integer> waitingNodeIds)
            throws IOException {
        return new RestoredMap(cluster.loadConfig(1)).findWinningProposal((node, step) -> {
            if (!waitingNodeIds.contains(node.id())) {
                throw new VelocityException(ErrorCode.NO_QUORUM, "node %s does not answer".formatted(node.id()));
            }
            NodeConfig config = cluster.loadConfig(node.id());
            try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
                return createEmptyNode(config, data).sendRestoreStep(node, step);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    @Test
    void refusesDecisionsOfAnUnacceptedRestoreAfterAllReplicasWereLost() throws Exception {
        Path backups = createBackup();
        UUID configuredId = new StoredBackups(backups).openBackup(null).createClusterId();
        try (var cluster =
                new InProcessCluster(Files.createDirectory(directory.resolve("restored")), "", configuredId)) {
            cluster.disableFounding();
            List<Integer> nodeIds = cluster.configureSixNodes();
            restoreNodes(cluster, backups, nodeIds);
            startNodes(cluster, nodeIds);
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                List<Integer> lostIds = nodeIds.stream()
                        .filter(nodeId -> !client.getLayout().hasReplica(ClusterLayout.METADATA_PARTITION, nodeId))
                        .toList();
                for (int nodeId : lostIds) {
                    cluster.stopNode(nodeId);
                    cluster.deleteData(nodeId, "");
                }
                startNodes(cluster, lostIds);
                InProcessCluster.waitUntil("every partition serves", () -> {
                    lostIds.forEach(nodeId -> client.acceptDataLossAsync(nodeId)
                            .exceptionally(_ -> null)
                            .join());
                    return client.getStatus().partitions().stream()
                            .allMatch(partition -> partition.ownerNodeId() != NodeAddress.NO_NODE);
                });
                for (int number = 0; number < 20; number++) {
                    var refund = PaymentTraffic.createRefund(number, number + 1);
                    assertRefused(ErrorCode.RESTORE_NOT_ACCEPTED, () -> client.decide(STREAM, refund));
                }

                assertThat(client.acceptRestore()).isPresent();
                refundCharges(client, 100, 120);
            }
        }
    }

    @Test
    void countsAReplicaSetAsLostIfItIsRestoredAgainWhileItsIncarnationRuns() throws Exception {
        loseOneReplicaSet((client, keptOutcomes) -> assertThat(keptOutcomes).allMatch(outcome -> {
            int number = parseRefundNumber(outcome);
            return client.decide(STREAM, PaymentTraffic.createRefund(number, number + 1))
                    .replayed();
        }));
    }

    @Test
    void refusesAKeptOutcomesKeyForAnotherCardAfterItsBindingWasLost() throws Exception {
        loseOneReplicaSet((client, keptOutcomes) -> assertThat(keptOutcomes)
                .map(IncarnationTest::parseRefundNumber)
                .filteredOn(number ->
                        catchThrowable(() -> client.decide(STREAM, PaymentTraffic.createRefund(number, number + 2)))
                                == null)
                .as("the keys that took effect for a second card")
                .isEmpty());
    }

    private Path createBackup() throws Exception {
        Path backups = directory.resolve("backups");
        try (var source = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "")) {
            source.startAllNodes();
            try (VelocityClient client = source.connectClient()) {
                refundCharges(client, 0, 20);
                new BackupRun(client, backups, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
            }
        }
        return backups;
    }

    private static int parseRefundNumber(DecisionResult outcome) {
        return Integer.parseInt(outcome.idempotencyKey().substring("refund-".length()));
    }

    /** Repeats the command only while it is refused because {@code nodeId} has no link to a running peer yet. */
    private static void acceptDataLossOnceConnected(VelocityClient client, int nodeId) {
        InProcessCluster.waitUntil("the command succeeds", () -> {
            Throwable refusal = catchThrowable(() -> client.acceptDataLoss(nodeId));
            if (refusal != null) {
                assertThat(refusal).hasMessageContaining("node %s gets no input from them", nodeId);
            }
            return refusal == null;
        });
    }

    /** {@code finalCheck} gets the outcomes that the other replica set has kept. */
    private void loseOneReplicaSet(BiConsumer<VelocityClient, List<DecisionResult>> finalCheck) throws Exception {
        Path backups = createBackup();
        UUID configuredId = new StoredBackups(backups).openBackup(null).createClusterId();
        try (var cluster =
                new InProcessCluster(Files.createDirectory(directory.resolve("restored")), "", configuredId)) {
            cluster.disableFounding();
            List<Integer> nodeIds = cluster.configureSixNodes();
            restoreNodes(cluster, backups, nodeIds);
            startNodes(cluster, nodeIds);
            try (VelocityClient client = cluster.connectClient()) {
                FeedConsumer consumer = new FeedConsumer();
                client.acceptRestore();
                refundCharges(client, 20, 60);
                consumer.assertNextOutcomes(client, 0, 60);
                List<Integer> restoredIds = nodeIds.stream()
                        .filter(nodeId -> !client.getLayout().hasReplica(ClusterLayout.METADATA_PARTITION, nodeId))
                        .toList();
                InProcessCluster.waitUntil(
                        "every partition is known to have served",
                        () -> client.getMetadata()
                                .serviceHistory()
                                .unservedPartitions()
                                .isEmpty());
                for (int nodeId : restoredIds) {
                    cluster.stopNode(nodeId);
                    cluster.deleteData(nodeId, "");
                }
                restoreNodes(cluster, backups, restoredIds);
                startNodes(cluster, restoredIds);

                InProcessCluster.waitUntil(
                        "the replica set waits for an operator",
                        () -> client.getStatus().partitions().stream().anyMatch(IncarnationTest::reportsPossibleLoss));
                InProcessCluster.waitUntil(
                        "the client has reconnected",
                        () -> client.getStatus().nodes().stream().allMatch(ClusterStatus.Node::reachable));
                restoredIds.forEach(nodeId -> acceptDataLossOnceConnected(client, nodeId));
                // Some of the kept outcomes have lost their bindings.
                List<DecisionResult> keptOutcomes = new ArrayList<>();
                OutcomePage page = null;
                do {
                    page = client.readOutcomes(STREAM, page == null ? null : page.cursor(), 100, ReadOptions.DEFAULTS);
                } while (keptOutcomes.addAll(page.outcomes()));
                assertThat(keptOutcomes)
                        .hasSizeGreaterThan(20)
                        .allMatch(outcome -> client.findOutcome(STREAM, "refund", outcome.idempotencyKey())
                                .isPresent());
                client.acceptRestore();
                refundCharges(client, 100, 160);
                consumer.assertNextOutcomes(client, 100, 160);
                for (int number = 0; number < 20; number++) {
                    assertThat(client.findOutcome(STREAM, "refund", "refund-" + number))
                            .isPresent();
                }
                finalCheck.accept(client, keptOutcomes);
            }
        }
    }

    @Test
    void continuesTheFeedWhereAnAcceptedDataLossHasForkedIt() throws Exception {
        FeedConsumer consumer = new FeedConsumer();
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                refundCharges(client, 0, 20);
                String keptMark = client.markHistory().getMark();
                client.readOutcomes(STREAM, null, 1, ReadOptions.DEFAULTS.withPinnedNode(3));
                cluster.stopNode(3);
                refundCharges(client, 20, 50);
                String lostMark = client.markHistory().getMark();
                consumer.assertNextOutcomes(client, 0, 50);

                cluster.stopAllNodes();
                cluster.startNode(3);
                for (int nodeId : List.of(1, 2)) {
                    cluster.deleteData(nodeId, "");
                    cluster.startNode(nodeId);
                }
                cluster.acceptDataLoss(client);
                consumer.assertNextOutcomes(client, 0, 0);
                refundCharges(client, 100, 160);
                client.checkpoint();
                cluster.stopAllNodes();
                cluster.startAllNodes();
                consumer.assertNextOutcomes(client, 100, 160);
                Lineage lineage = client.markHistory();
                assertThat(List.of(keptMark, lostMark))
                        .allMatch(lineage::hasForkedSince)
                        .filteredOn(lineage::contains)
                        .containsExactly(keptMark);
            }
        }
    }

    private static final class FeedConsumer {
        private @Nullable String cursor;

        void assertNextOutcomes(VelocityClient client, int firstNumber, int endNumber) {
            List<String> keys = new ArrayList<>();
            OutcomePage page;
            do {
                page = client.readOutcomes(STREAM, cursor, 7, ReadOptions.DEFAULTS);
                page.outcomes().forEach(outcome -> keys.add(outcome.idempotencyKey()));
                cursor = page.cursor();
            } while (!page.outcomes().isEmpty());
            assertThat(keys)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(firstNumber, endNumber)
                            .mapToObj(number -> "refund-" + number)
                            .toList());
        }
    }

    private static Token refundCharges(VelocityClient client, int firstNumber, int endNumber) {
        return IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> {
                    client.append(STREAM, PaymentTraffic.createCharge(number + 1));
                    return client.decide(STREAM, PaymentTraffic.createRefund(number, number + 1))
                            .getToken();
                })
                .reduce(Token::merge)
                .orElseThrow();
    }

    /** Opens the backup for each node, as separate commands do. */
    private static void restoreNodes(InProcessCluster cluster, Path backups, List<Integer> restoredNodeIds)
            throws Exception {
        for (int nodeId : restoredNodeIds) {
            new StoredBackups(backups)
                    .openBackup(null)
                    .restoreNode(NodeConfig.load(cluster.getConfigFile(nodeId)), _ -> {});
        }
    }

    /** Starts the nodes in parallel, because each waits for the others. */
    private static void startNodes(InProcessCluster cluster, List<Integer> nodeIds) throws Exception {
        try (ExecutorService pool = Executors.newCachedThreadPool()) {
            ParallelTasks.requireSuccess(pool.invokeAll(
                    nodeIds.stream()
                            .<Callable<Integer>>map(nodeId -> () -> {
                                cluster.startNode(nodeId);
                                return nodeId;
                            })
                            .toList(),
                    1,
                    TimeUnit.MINUTES));
        }
    }
}
