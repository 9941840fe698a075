package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup command of release 0.2.0 adds nothing to the settings that a node sends. */
@Tag("extended")
final class SentSettingsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void sendsTheFeatureLevelAndTheRuleOfDecisionIds(@TempDir Path directory, @TempDir Path target) throws Exception {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            var ticket = new BackupTicket(1, 1);
            try (VelocityClient client = cluster.connectClient()) {
                client.readClusterTimeAsync(TIMEOUT).join();
                for (BackupStep step : BackupStep.values()) {
                    client.runBackupStepAsync(ticket, step, List.of(1, 1), TIMEOUT)
                            .join();
                }
            }
            var node = new NodeAddress(1, "a", "127.0.0.1", cluster.getPort(1));
            var download = new BackupDownload(
                    ticket,
                    List.of(node, node),
                    new BackupTarget(target),
                    new BackupRun.Options(null, 1L << 30, _ -> {}),
                    new BackupSources());

            BackupSettings settings = BackupSettings.decode(
                    download.downloadFiles(TIMEOUT, () -> {}).getFirst().settings());

            assertThat(settings.origin().isOfFirstLevel()).isFalse();
            assertThat(settings.origin().hasNumberedDecisionIds()).isFalse();
        }
    }
}
