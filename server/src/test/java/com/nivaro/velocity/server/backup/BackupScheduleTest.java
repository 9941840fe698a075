package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.protocol.BackupSchedules;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    void reportsAnOverdueTargetAfterABackupToAnotherUntilItsScheduleIsEnded() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            Path failing = directory.resolve("failing");
            takeBackup(fixture, directory.resolve("failing/."), Duration.ofSeconds(1));
            takeBackup(fixture, fixture.target, Duration.ofHours(1));
            InProcessCluster.waitForProblem(fixture.client, "after 1 s; run `velocity backup %s`".formatted(failing));

            takeBackup(fixture, fixture.target, Duration.ofDays(36_500));
            InProcessCluster.waitUntil(
                    "no backup is overdue", () -> fixture.client.getStatus().isHealthy());
        }
    }

    @Test
    void expectsNoSecondBackupInATargetThatHasOnlyOneWithTheDefaultLimit() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            takeBackup(fixture, directory.resolve("copy"), BackupRun.Options.DEFAULT_MAX_AGE);
            fixture.takeBackup();
            fixture.takeBackup();
            InProcessCluster.waitUntil(
                    "only the repeated target has a schedule",
                    () -> fixture.client.getMetadata().getSection(BackupSchedules.SECTION).schedules().stream()
                            .map(BackupSchedules.Schedule::target)
                            .toList()
                            .equals(List.of(fixture.target.toString())));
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

    private static void takeBackup(ArchiveFixture fixture, Path target, Duration maxAge) throws Exception {
        new BackupRun(fixture.client, target, new BackupRun.Options(null, 1L << 40, maxAge, _ -> {})).takeBackup();
    }
}
