package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing stops scheduled backups, or hides that they have stopped. */
@Tag("extended")
final class BackupScheduleTest {
    @TempDir
    Path directory;

    @Test
    void continuesAfterTheErasureOfAnOutcomeWithTheKeyThatTheCommandLooksUp() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.client.append(STREAM, PaymentTraffic.createCharge(1));
            fixture.client.decide(
                    STREAM,
                    DecisionRequest.of("refund", "any", "card-1")
                            .withEventId("charge-1")
                            .with("amount", 1));
            fixture.client.erase(STREAM, "card-1");

            String id = fixture.takeBackup();
            assertThat(new StoredBackups(fixture.target).verifyBackups(null).ids())
                    .containsExactly(id);
        }
    }

    @Test
    void countsNoBaseOfAnArchiveAsTheScheduledBackup() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.takeBackup();
            InProcessCluster.waitUntil(
                    "the backup is recorded", () -> fixture.client.getMetadata().lastBackup() != null);
            LastBackup scheduled = fixture.client.getMetadata().lastBackup();
            try (var follower = new RunningFollower(fixture.cluster, directory.resolve("followed"))) {
                follower.waitForCut();
            }
            assertThat(fixture.client.getMetadata().lastBackup()).isNotNull().isEqualTo(scheduled);
        }
    }
}
