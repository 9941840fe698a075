package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The conversion of a cluster whose metadata has feature level 1. {@code ReleasedDataTest} converts released data. */
@Tag("extended")
final class StoredLevelsTest {
    @TempDir
    Path directory;

    @AutoClose
    private InProcessCluster cluster;

    @BeforeEach
    void startClusterAtFirstLevel() throws IOException {
        cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n");
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(1, 1)));
        cluster.startAllNodes();
        InProcessCluster.NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, FeatureRange.CURRENT_BUILD));
    }

    @Test
    void convertsNothingWhileAnotherNodeRunsAtTheFirstLevel() throws IOException {
        cluster.stopNode(1);
        cluster.stopNode(2);
        Map<Path, String> files = cluster.describeFiles(1);

        assertThatThrownBy(() -> StoredLevels.convertData(cluster.loadConfig(1)))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith("nodes [3] still run at feature level 1");
        assertThat(cluster.describeFiles(1)).isEqualTo(files);
    }

    @Test
    void servesAtTheSecondLevelAndFinalizesTheNext() throws IOException {
        cluster.stopAllNodes();
        for (int nodeId : InProcessCluster.NODE_IDS) {
            StoredLevels.convertData(cluster.loadConfig(nodeId));
            Map<Path, String> files = cluster.describeFiles(nodeId);
            StoredLevels.convertData(cluster.loadConfig(nodeId));
            assertThat(cluster.describeFiles(nodeId))
                    .as("after a second conversion")
                    .isEqualTo(files);
            cluster.startNode(nodeId);
        }

        try (VelocityClient client = cluster.connectClient()) {
            MetadataState state = client.getMetadata();
            assertThat(state.featureLevels()).isEqualTo(FeatureLevels.createFinalized(FeatureRange.SECOND_LEVEL));
            assertThat(state.serviceHistory().restoreOrigin().hasNumberedDecisionIds())
                    .isTrue();
            var command = new MetadataCommand.FinalizeUpgrade(FeatureRange.THIRD_LEVEL);
            InProcessCluster.waitUntil(
                    "level 3 is active",
                    () -> catchThrowable(() -> client.submitMetadataCommand(command, false)) == null
                            && client.getMetadata().featureLevels().isLevelActive(FeatureRange.THIRD_LEVEL));
        }
    }

    @Test
    void takesNoBackupAtTheFirstLevel() {
        try (VelocityClient client = cluster.connectClient()) {
            var run =
                    new BackupRun(client, directory.resolve("backups"), new BackupRun.Options(null, 1L << 40, _ -> {}));

            assertThatThrownBy(run::takeBackup).hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE);
        }
    }
}
