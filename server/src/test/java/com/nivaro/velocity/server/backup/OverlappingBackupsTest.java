package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OverlappingBackupsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void keepsTheNewestCutUnlessItIsInTheFuture(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                long cutMillis = System.currentTimeMillis() - HOUR_MILLIS;
                var unscheduled = new LastBackup(cutMillis, 0);
                var newest = new LastBackup(cutMillis, 5 * HOUR_MILLIS);
                assertRecorded(client, unscheduled, unscheduled);
                assertRecorded(client, new LastBackup(cutMillis - 1, newest.maxAgeMillis()), newest);
                assertRecorded(client, new LastBackup(cutMillis - 2, 0), newest);
                assertRecorded(client, new LastBackup(cutMillis - 3, HOUR_MILLIS), newest);

                var future = new LastBackup(cutMillis + 24 * HOUR_MILLIS, HOUR_MILLIS);
                assertRecorded(client, future, future);
                assertRecorded(client, newest, newest);
            }
        }
    }

    @Test
    @ExpectedToFail(message = "the limit of the last scheduled backup")
    void takesTheLimitOfAScheduledBackupThatAnUnscheduledOneOvertakes() {
        LastBackup recorded = new LastBackup(3, 0).mergeRecord(new LastBackup(1, 26 * HOUR_MILLIS), 4);

        assertThat(new LastBackup(2, HOUR_MILLIS).mergeRecord(recorded, 5))
                .as("the limit of the last scheduled backup")
                .isEqualTo(new LastBackup(3, HOUR_MILLIS));
    }

    private static void assertRecorded(VelocityClient client, LastBackup reported, LastBackup expected) {
        assertThat(client.submitMetadataCommand(new MetadataCommand.RecordBackup(reported), false)
                        .lastBackup())
                .isEqualTo(expected);
    }
}
