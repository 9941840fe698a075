package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class SchemaOfCutTest {
    @Test
    void leavesOutAVersionThatIsAppliedDuringTheCopy(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(Files.createDirectory(directory.resolve("cluster")), "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                try (var traffic = new PaymentTraffic(client)) {
                    traffic.waitForRefunds(20);
                }
                String textAtCut = client.getMetadata().schemas().getLast().text();
                long byteCount = new BackupRun(
                                client, directory.resolve("sized"), new BackupRun.Options(null, 1L << 40, _ -> {}))
                        .takeBackup()
                        .backup()
                        .byteCount();
                AtomicBoolean hasChanged = new AtomicBoolean();
                // At this rate the copy is still running at its first progress message.
                var options = new BackupRun.Options(null, byteCount / 12, message -> {
                    if (message.contains("MiB") && !hasChanged.getAndSet(true)) {
                        addRetention(client, textAtCut);
                    }
                });
                Path target = directory.resolve("backups");
                new BackupRun(client, target, options).takeBackup();

                assertThat(hasChanged).isTrue();
                assertThat(new StoredBackups(target).openBackup(null).getSchemaText())
                        .isEqualTo(textAtCut);
            }
        }
    }

    private static void addRetention(VelocityClient client, String text) {
        var source = new SchemaSource(text.replace("    primary_key:", "    retention: 90d\n    primary_key:"), false);
        client.submitMetadataCommand(
                new MetadataCommand.ApplySchema(1, "schema", source, Set.of(SchemaRisk.EVENT_LOSS)), false);
    }
}
