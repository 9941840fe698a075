package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.creation.EmptyNode;
import com.nivaro.velocity.server.creation.FounderDisk;
import com.nivaro.velocity.server.creation.NodeCalls;
import com.nivaro.velocity.server.creation.RestoreReply;
import com.nivaro.velocity.server.creation.RestoredMap;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.wal.MarkerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that stop while three restored nodes agree on the cluster's id. */
@Tag("extended")
final class RestoredStartTest {
    private final Map<Integer, ExecutorService> startThreads = new HashMap<>();
    private InProcessCluster cluster;

    @BeforeEach
    void restoreNodes(@TempDir Path directory) throws Exception {
        Path backups = directory.resolve("backups");
        try (var source = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "")) {
            source.startAllNodes();
            try (VelocityClient client = source.connectClient()) {
                client.append(STREAM, PaymentTraffic.createCharge(1));
                client.decide(STREAM, PaymentTraffic.createRefund(1, 1));
                new BackupRun(client, backups, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
            }
        }
        cluster = new InProcessCluster(
                Files.createDirectory(directory.resolve("restored")),
                "",
                new StoredBackups(backups).openBackup(null).createClusterId());
        cluster.disableFounding();
        for (int nodeId : InProcessCluster.NODE_IDS) {
            new StoredBackups(backups).openBackup(null).restoreNode(cluster.loadConfig(nodeId), _ -> {});
        }
    }

    @AfterEach
    void stopNodes() throws IOException {
        List.copyOf(startThreads.keySet()).forEach(this::interruptStart);
        cluster.close();
    }

    @Test
    void keepsTheDiskOfANodeThatRestartsBetweenItsGrantAndTheFirstMap() throws Exception {
        startWaitingNode(2);
        winLocksAndStop(1, true);
        interruptStart(2);

        cluster.startNode(1);
        cluster.startNode(2);
        assertBackupIsServed();
    }

    @Test
    void namesTheStoppedHolderOfALockOnEveryNodeAndContinuesWhenItReturns() throws Exception {
        Future<?> secondStart = startWaitingNode(2);
        winLocksAndStop(1, false);
        Future<?> thirdStart = startWaitingNode(3);
        for (int nodeId : List.of(2, 3)) {
            InProcessCluster.waitUntil(
                    "node %s names node 1".formatted(nodeId),
                    () -> fetchProblem(nodeId).matches(".*waits for node 1,.*Start node 1.*new cluster_id"));
        }

        cluster.startNode(1);
        secondStart.get(1, TimeUnit.MINUTES);
        thirdStart.get(1, TimeUnit.MINUTES);
        assertBackupIsServed();
    }

    /** Without the lock, nodes 2 and 3 start after node 1 has been absent for 10 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsTwoZonesWhileTheHolderOfALockIsStopped(boolean storesMap) throws Exception {
        Future<?> secondStart = startWaitingNode(2);
        winLocksAndStop(1, storesMap);
        Future<?> thirdStart = startWaitingNode(3);

        assertThat(secondStart).as("the start of two restored zones").succeedsWithin(Duration.ofMinutes(1));
        thirdStart.get(1, TimeUnit.MINUTES);
        assertOutcomeIsRestored();
        assertBackupIsServed();
    }

    @Test
    void namesAPeerWithOtherConfiguredNodes() throws IOException {
        Path configFile = cluster.getConfigFile(3);
        Files.writeString(configFile, Files.readString(configFile).replace("{id: 1,", "{id: 4,"));
        assertThat(List.of(startWaitingNode(2), startWaitingNode(3))).noneMatch(Future::isDone);

        InProcessCluster.waitUntil(
                "node 2 names node 3", () -> fetchProblem(2).contains("differ in the node ids, zones"));
    }

    /** A link to itself makes {@code stat} fail. */
    @Test
    void refusesToStartIfTheExistenceOfAnUnfinishedRestoreIsUnknown() throws IOException {
        Path marker = cluster.loadConfig(1).dataDirectory().resolve("restore-incomplete");
        Files.createSymbolicLink(marker, marker);

        assertThat(catchThrowable(() -> NodeRestore.requireNoPartialRestore(marker.getParent())))
                .hasMessageContaining("restore-incomplete");
    }

    @Test
    void doesNotTakeAnUnreadableMarkerForThatOfANodeThatHasNeverRun() throws IOException {
        NodeConfig config = cluster.loadConfig(1);
        Path marker = MarkerFile.getPath(config.layout().getClusterId(), 1);
        Files.createSymbolicLink(marker, marker);

        try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            assertThat(catchThrowable(new FounderDisk(config, data)::hasMarker))
                    .hasMessageContaining(marker.toString());
        }
    }

    @Test
    void releasesTheLocksOfARestartedHolderToANodeWithALowerId() throws Exception {
        Future<?> thirdStart = startWaitingNode(3);
        winLocksAndStop(2, false);

        for (Future<?> start : List.of(thirdStart, startWaitingNode(1), startInBackground(2))) {
            start.get(1, TimeUnit.MINUTES);
        }
        assertBackupIsServed();
    }

    @Test
    void advisesARestoreThatCreatesTheMissingMarker() throws IOException {
        cluster.deleteMarker(2);
        // The first start creates a file for its lock, which must not count as the marker in the second.
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThat(startWaitingNode(2)).isNotDone();
            assertThat(fetchProblem(2)).contains("each with the user and the /dev/shm of its node");
            interruptStart(2);
        }
    }

    private void assertBackupIsServed() throws IOException {
        cluster.startAllNodes();
        assertOutcomeIsRestored();
    }

    private void assertOutcomeIsRestored() {
        try (VelocityClient client = cluster.connectClient()) {
            assertThat(client.findOutcome(STREAM, "refund", "refund-1")).isPresent();
        }
    }

    /** Runs one round of {@code nodeId}. Lower nodes count as empty, so that it need not wait for their absence. */
    private void winLocksAndStop(int nodeId, boolean storesMap) throws IOException {
        NodeConfig config = cluster.loadConfig(nodeId);
        try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            EmptyNode winner = new EmptyNode(new FounderDisk(config, data), createCalls(config));
            MetadataState state = new RestoredMap(config)
                    .findWinningProposal((node, step) ->
                            node.id() < nodeId ? RestoreReply.NOT_RESTORED : winner.sendRestoreStep(node, step));
            assertThat(state).isNotNull();
            if (storesMap) {
                winner.adoptState(state);
            }
        }
    }

    private Future<?> startWaitingNode(int nodeId) {
        Future<?> start = startInBackground(nodeId);
        InProcessCluster.waitUntil("the node waits", () -> fetchProblem(nodeId).contains("waits"));
        return start;
    }

    private Future<?> startInBackground(int nodeId) {
        return startThreads
                .computeIfAbsent(nodeId, _ -> Executors.newSingleThreadExecutor())
                .submit(() -> {
                    cluster.startNode(nodeId);
                    return nodeId;
                });
    }

    private void interruptStart(int nodeId) {
        try (ExecutorService thread = startThreads.remove(nodeId)) {
            thread.shutdownNow();
        }
    }

    private String fetchProblem(int nodeId) {
        NodeConfig config = cluster.loadConfig(nodeId % 3 + 1);
        return String.valueOf(catchThrowable(
                () -> createCalls(config).fetchState(config.layout().getNode(nodeId))));
    }

    private static NodeCalls createCalls(NodeConfig config) {
        return new NodeCalls(
                new NodeHello(config, NodeIdentity.fromConfig(config).computeClusterFingerprint()), null);
    }
}
