package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                LastBackup merged = newest.withMaxAgeCutTime(cutMillis - 1);
                assertRecorded(client, new LastBackup(cutMillis - 1, newest.maxAgeMillis()), merged);
                assertRecorded(client, new LastBackup(cutMillis - 2, 0), merged);
                assertRecorded(client, new LastBackup(cutMillis - 3, HOUR_MILLIS), merged);

                var future = new LastBackup(cutMillis + 24 * HOUR_MILLIS, HOUR_MILLIS);
                assertRecorded(client, future, future);
                assertRecorded(client, newest, newest);
            }
        }
    }

    @Test
    void takesTheLimitOfAScheduledBackupThatAnUnscheduledOneOvertakes() {
        LastBackup recorded = new LastBackup(3, 0).mergeRecord(new LastBackup(1, 26 * HOUR_MILLIS), 4);

        assertThat(new LastBackup(2, HOUR_MILLIS).mergeRecord(recorded, 5))
                .as("the limit of the last scheduled backup")
                .isEqualTo(new LastBackup(3, HOUR_MILLIS, 2));
    }

    @Test
    void replacesALimitThatWasInheritedFromAFastClock() {
        LastBackup recorded = new LastBackup(3, 0).mergeRecord(new LastBackup(100, 26 * HOUR_MILLIS), 4);

        assertThat(new LastBackup(4, HOUR_MILLIS).mergeRecord(recorded, 101)).isEqualTo(new LastBackup(4, HOUR_MILLIS));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void storesTheCutTimeOfTheLimit(int level, @TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n")) {
            List.of(1, 2, 3).forEach(nodeId -> cluster.setSupportedLevels(nodeId, new FeatureRange(level, level)));
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                for (LastBackup backup : List.of(new LastBackup(1, 26 * HOUR_MILLIS), new LastBackup(3, 0))) {
                    client.submitMetadataCommand(new MetadataCommand.RecordBackup(backup), false);
                }
                assertRecorded(client, new LastBackup(2, HOUR_MILLIS), new LastBackup(3, HOUR_MILLIS, 2));
            }
        }
    }

    private static void assertRecorded(VelocityClient client, LastBackup reported, LastBackup expected) {
        assertThat(client.submitMetadataCommand(new MetadataCommand.RecordBackup(reported), false)
                        .lastBackup())
                .isEqualTo(expected);
    }
}
