package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cut_time} and {@code lost_since} of backups that are taken while clocks are wrong. */
@Tag("extended")
final class CutTimeTest {
    private static final Duration CLOCK_OFFSET = Duration.ofHours(1);
    private static final Duration TOLERANCE = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void createClusterWithFastClocks() throws IOException {
        cluster = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "");
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setClockOffset(nodeId, CLOCK_OFFSET));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void usesClusterTimeWhileLogTimeIsAhead() throws Exception {
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            client.markHistory();
        }
        cluster.stopAllNodes();
        List.of(1, 2).forEach(nodeId -> cluster.setClockOffset(nodeId, Duration.ZERO));
        cluster.startAllNodes();

        Instant startTime = Instant.now();
        assertThat(takeBackup(true).cutTime()).isBetween(startTime.minus(TOLERANCE), Instant.now());
    }

    @Test
    void startsTheLostIntervalNoLaterThanTheCommandsClock() throws Exception {
        cluster.startAllNodes();
        Instant earliestTime = Instant.now().minus(TOLERANCE);
        assertThat(takeBackup(false).cutTime()).isAfter(earliestTime.plus(CLOCK_OFFSET));
        Instant endTime = Instant.now();

        assertThat(restoreBackup().getLostSince()).isBetween(earliestTime, endTime);
    }

    @Test
    void takesNoBackupWhileAllClocksDifferFromTheCommands() throws Exception {
        cluster.startAllNodes();

        assertThatThrownBy(() -> takeBackup(true)).hasMessageContaining("behind cluster time");
        assertThat(new StoredBackups(directory.resolve("backups")).listBackups(_ -> {}))
                .isEmpty();
    }

    private BackupSummary takeBackup(boolean checksClock) throws Exception {
        try (VelocityClient client =
                cluster.createClientBuilder().checkClock(checksClock).connect()) {
            InProcessCluster.waitUntil(
                    "every node knows cluster time",
                    () -> client.getStatus().nodes().stream()
                            .allMatch(node -> node.counters().containsKey("clock_offset_ms")));
            return new BackupRun(client, directory.resolve("backups"), new BackupRun.Options(null, 1L << 40, _ -> {}))
                    .takeBackup()
                    .backup();
        }
    }

    private NodeRestore restoreBackup() throws IOException {
        NodeRestore restore = new StoredBackups(directory.resolve("backups")).openBackup(null);
        try (var restored = new InProcessCluster(
                Files.createDirectory(directory.resolve("restored")), "", restore.createClusterId())) {
            restore.restoreNode(restored.loadConfig(1), _ -> {});
        }
        return restore;
    }
}
