package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createCharge;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createRefund;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts of {@code backup verify}, and a follower whose base has lost a file. */
@Tag("extended")
final class VerificationTest {
    private static final Duration MAX_LAG = Duration.ofMinutes(5);

    @TempDir
    Path directory;

    @Test
    void reportsTheMissingBaseOfTheLatestCutWhichTheNextFollowerReplacesBeforeARefund() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.client.append(STREAM, createCharge(1));
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                follower.waitForCut();
                fixture.archiveAllDecisions();
                waitUntil("the new schema has a base", () -> countBases(follower) == 2);
                follower.waitForCut();
                follower.waitForCut();
            }
            String baseId = new BackupTarget(fixture.target).listIds().getLast();
            Path catalog = fixture.target.resolve(baseId + ".backup");
            Files.delete(catalog);
            var backups = new StoredBackups(fixture.target);
            assertThat(backups.verifyBackups(null).problems()).containsExactly(catalog + " is missing");

            try (var _ = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                assertThat(fixture.client.decide(STREAM, createRefund(1, 1)).approved())
                        .isTrue();
            }
            StoredBackups.Verification verification = backups.verifyBackups(null);
            assertThat(verification.problems()).isEmpty();
            assertThat(verification.warnings()).singleElement().asString().contains(baseId);
            assertRefundIsRestored(fixture);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog", "file", "object"})
    void replacesABaseThatLosesAFileWhileTheFollowerRuns(String lostKind) throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.archiveAllDecisions();
            fixture.client.append(STREAM, createCharge(1));
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                follower.waitForCut();
                var target = new BackupTarget(fixture.target);
                String id = target.listIds().getLast();
                String storedName = target.readCatalog(id)
                        .filesByPartition()
                        .getFirst()
                        .getFirst()
                        .getStoredName();
                var log = new ArchiveLog(target.getStore());
                Path file = switch (lostKind) {
                    case "catalog" -> fixture.target.resolve(id + ".backup");
                    case "file" -> fixture.target.resolve("files/partition-0/" + storedName);
                    default -> Path.of(log.formatLocation(log.listObjects().lastKey()));
                };
                follower.waitForCut();
                Files.delete(file);
                waitUntil(
                        "the follower reports the file",
                        () -> follower.messages.stream().anyMatch(message -> message.startsWith(file + " is missing")));
                assertThat(fixture.client.decide(STREAM, createRefund(1, 1)).approved())
                        .isTrue();
            }
            assertRefundIsRestored(fixture);
        }
    }

    @Test
    void replacesABaseWhoseLogIsDamagedAfterARestartAndReportsAMissingEnd() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            var log = new ArchiveLog(new DirectoryStore(fixture.target));
            Path damaged;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                follower.waitForCut();
                damaged = Path.of(log.formatLocation(log.listObjects().lastKey()));
                follower.waitForCut();
            }
            Files.write(damaged, new byte[10]);
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                waitUntil("the base is replaced", () -> countBases(follower) == 1);
                follower.waitForCut();
                follower.waitForCut();
            }

            long lastSequence = ErasureWatermark.readWatermark(log.store()).lastSequence();
            for (long sequence : log.listObjects().tailMap(lastSequence).keySet()) {
                Files.delete(Path.of(log.formatLocation(sequence)));
            }
            assertThat(new StoredBackups(fixture.target).verifyBackups(null).problems())
                    .containsExactlyInAnyOrder(
                            damaged + " fails its checksum", log.formatLocation(lastSequence) + " is missing");
        }
    }

    @Test
    @ExpectedToFail(message = "the acknowledged refund can be restored")
    void acknowledgesNoRefundOnABaseWithChangedBytes() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.archiveAllDecisions();
            fixture.client.append(STREAM, createCharge(1));
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                follower.waitForCut();
            }
            var target = new BackupTarget(fixture.target);
            for (BackupFile file : BackupTarget.listStateFiles(
                    target.readCatalog(target.listIds().getLast()), 0)) {
                Files.write(Path.of(target.formatLocation(0, file)), new byte[(int) file.byteCount()]);
            }
            try (var _ = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                assertThat(fixture.client.decide(STREAM, createRefund(1, 1)).approved())
                        .isTrue();
            }

            assertThat(new StoredBackups(fixture.target)
                            .verifyBackups(target.listIds().getLast())
                            .problems())
                    .as("the acknowledged refund can be restored")
                    .isEmpty();
        }
    }

    @Test
    void acceptsACopyThatEndsBeforeItsWatermark() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            Path copy = directory.resolve("copy");
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG)) {
                for (int count = 0; count < 4; count++) {
                    follower.waitForCut();
                }
            }
            try (Stream<Path> paths = Files.walk(fixture.target)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, copy.resolve(fixture.target.relativize(path)));
                }
            }
            var log = new ArchiveLog(new DirectoryStore(copy));
            long lastSequence = ErasureWatermark.readWatermark(log.store()).lastSequence();
            for (long sequence : log.listObjects().tailMap(lastSequence).keySet()) {
                Files.delete(Path.of(log.formatLocation(sequence)));
            }

            assertThat(new StoredBackups(copy).verifyBackups(null).problems()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"files/", "log/"})
    void omitsWhatTheFollowerPrunesMeanwhile(String pausedPrefix) throws Exception {
        try (var fixture = new ArchiveFixture(directory);
                var follower = new RunningFollower(fixture.cluster, fixture.target, Duration.ZERO, MAX_LAG, 1)) {
            follower.waitForCut();
            var isFirstRead = new AtomicBoolean(true);
            var hasPruned = new CompletableFuture<Boolean>();
            var backups = new StoredBackups(ObservedStore.createStore(fixture.target, name -> {
                if (name.startsWith(pausedPrefix)) {
                    if (isFirstRead.getAndSet(false)) {
                        try (follower) {
                            long baseCount = countBases(follower);
                            waitUntil("the follower has pruned", () -> countBases(follower) >= baseCount + 5);
                        } finally {
                            hasPruned.complete(true);
                        }
                    }
                    hasPruned.join();
                }
            }));

            StoredBackups.Verification verification = backups.verifyBackups(null);
            assertThat(verification.problems()).isEmpty();
            assertThat(verification.ids()).isEqualTo(new BackupTarget(fixture.target).listIds());
        }
    }

    @Test
    void givesNoVerdictAndPrunesNothingAfterAnErrorThatIsNoDamage() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            List<String> ids = List.of(fixture.takeBackup(), fixture.takeBackup(), fixture.takeBackup());
            for (String failingName : List.of("/manifest.", ids.getLast())) {
                var backups = new StoredBackups(ObservedStore.createStore(fixture.target, name -> {
                    if (name.contains(failingName)) {
                        throw new ObjectStoreException("status=503 code=SlowDown", null);
                    }
                }));
                assertThatThrownBy(() -> backups.verifyBackups(null)).hasMessageContaining("SlowDown");
                assertThatThrownBy(() -> backups.verifyBackups(ids.getLast())).hasMessageContaining("SlowDown");
                assertThatThrownBy(() -> backups.pruneBackups(1)).hasMessageContaining("SlowDown");
                assertThat(new BackupTarget(fixture.target).listIds()).isEqualTo(ids);
            }
        }
    }

    private static long countBases(RunningFollower follower) {
        return follower.messages.stream()
                .filter(message -> message.startsWith("base id="))
                .count();
    }

    private static void assertRefundIsRestored(ArchiveFixture fixture) throws IOException {
        try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.NONE);
                VelocityClient client = restored.connectClient()) {
            client.acceptRestore();
            assertThat(client.decide(STREAM, createRefund(1, 1)).replayed()).isTrue();
        }
    }
}
