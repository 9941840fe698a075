package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Six nodes with real files. The card's partition is on nodes 1 to 3, and the merchant's on nodes 4 to 6. */
@Tag("extended")
final class OutboxBacklogTest {
    /** About 28 MB of deltas, which take seconds to drain, so the backup's checkpoint still has most of them. */
    private static final int EVENT_COUNT = 100_000;

    private static final int BATCH_COUNT = 1000;

    @Test
    void keepsABacklogOnDiskThroughARestartATransferAndARestore(@TempDir Path directory) throws Exception {
        Path target = directory.resolve("backups");
        String merchant;
        try (var cluster = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "")) {
            cluster.startSixNodes();
            ClusterLayout layout = cluster.loadConfig(1).layout();
            merchant = findKey(layout, "m".repeat(240), 4);
            cluster.stopNode(4);
            cluster.stopNode(5);
            try (VelocityClient client = cluster.connectClient()) {
                appendEvents(client, findKey(layout, "card-", 1), merchant);
                InProcessCluster.waitUntil("the backlog is reported", () -> hasProblem(client, "wait on disk"));
                for (int nodeId : InProcessCluster.NODE_IDS) {
                    cluster.stopNode(nodeId);
                    cluster.deleteData(nodeId, "state");
                    cluster.startNode(nodeId);
                    InProcessCluster.waitUntil(
                            "the copy is complete", () -> countOutboxBytes(client, nodeId) > 25_000_000);
                }
                int cardPartition = layout.findPartition(findKey(layout, "card-", 1));
                assertThat(client.readSchemaRevisionAsync(cardPartition, 1, Duration.ofMinutes(1))
                                .join())
                        .as("the revision that a backup checks, while no deltas are delivered")
                        .isEqualTo(Schema.parseHistory(client.getMetadata().schemas())
                                .getRevision());
                cluster.startNode(4);
                cluster.startNode(5);
                new BackupRun(client, target, new BackupRun.Options(null, 1L << 40, _ -> {})).takeBackup();
                assertTotals(client, merchant);
                InProcessCluster.waitUntil("the backlog is trimmed", () -> countOutboxBytes(client, 1) == 0);
            }
        }
        NodeRestore restore = new StoredBackups(target).openBackup(null);
        Path restoredDirectory = Files.createDirectory(directory.resolve("restored"));
        try (var restored = new InProcessCluster(restoredDirectory, "", restore.createClusterId())) {
            Files.copy(
                    directory.resolve("source/secret"),
                    restoredDirectory.resolve("secret"),
                    StandardCopyOption.REPLACE_EXISTING);
            for (int nodeId : InProcessCluster.NODE_IDS) {
                restore.restoreNode(NodeConfig.load(restored.getConfigFile(nodeId)), _ -> {});
            }
            restored.startAllNodes();
            try (VelocityClient client = restored.connectClient()) {
                assertTotals(client, merchant);
            }
        }
    }

    private static String findKey(ClusterLayout layout, String prefix, int nodeId) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + index)
                .filter(key -> layout.hasReplica(layout.findPartition(key), nodeId))
                .findFirst()
                .orElseThrow();
    }

    private static void appendEvents(VelocityClient client, String card, String merchant) {
        for (int start = 0; start < EVENT_COUNT; start += BATCH_COUNT) {
            IntStream.range(start, start + BATCH_COUNT)
                    .mapToObj(number -> client.appendAsync(
                            STREAM,
                            Event.withId("e" + number)
                                    .with("card", card)
                                    .with("merchant", merchant)
                                    .with("amount", 3)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static boolean hasProblem(VelocityClient client, String text) {
        return client.getStatus().problems().stream().anyMatch(problem -> problem.contains(text));
    }

    private static long countOutboxBytes(VelocityClient client, int nodeId) {
        return client.getStatus().nodes().get(nodeId - 1).counters().getOrDefault("outbox_bytes", -1L);
    }

    private static void assertTotals(VelocityClient client, String merchant) {
        var aggregates = client.read(STREAM, "merchant", merchant).aggregates();
        assertThat(List.of(aggregates.getLong("count_5m"), aggregates.getLong("spend_5m")))
                .containsExactly((long) EVENT_COUNT, 3L * EVENT_COUNT);
    }
}
