package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupSnapshot;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups of one store, without a cluster. */
final class StoredBackupTest {
    private static final int RECORD_COUNT = 1_000;
    private static final Instant NOW = Instant.parse("2027-01-08T12:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"manifest, 20", "segment-.*, 20", "segment-.*, -3", "index-.*, 2", "index-.*, -3", "window-2, 6"})
    void findsDamageInAnyFileByScrubbing(String nameRegex, long offset) throws IOException {
        try (StoreFixture fixture = createStore()) {
            var pacer = new Pacer(Long.MAX_VALUE);
            fixture.store.getVerifier().verifyFiles(pacer);
            Path file = fixture.findLargestFile(nameRegex);
            StoreFixture.flipByte(file, Math.floorMod(offset, Files.size(file)));

            assertThatThrownBy(() -> fixture.store.getVerifier().verifyFiles(pacer))
                    .isInstanceOf(DamagedStoreException.class);
        }
    }

    @Test
    void restoresTheCommittedPartOfFilesThatGrowDuringTheBackup() throws IOException {
        try (StoreFixture fixture = createStore();
                var restored = new StoreFixture(directory.resolve("restored"), RECORD_COUNT)) {
            var snapshot = new BackupSnapshot(fixture.store, 0);
            fixture.writeCheckpointsThrough(4);
            BackupCatalog catalog = copySnapshot(snapshot, 1, NOW);

            getTarget().restoreCheckpoint(catalog, 0, restored.store);

            restored.assertStateAt(2);
            restored.writeCheckpointsThrough(3);
            restored.reopenStore();
            restored.assertStateAt(3);
        }
    }

    @Test
    void sharesUnchangedFilesAndKeepsThemWhenAnEarlierBackupIsDeleted() throws IOException {
        try (StoreFixture fixture = createStore();
                var restored = new StoreFixture(directory.resolve("restored"), RECORD_COUNT)) {
            BackupCatalog first = takeBackup(fixture, 1, NOW);
            assertThat(takeBackup(fixture, 2, NOW).filesByPartition().getFirst())
                    .hasSameElementsAs(first.filesByPartition().getFirst());
            fixture.writeCheckpointsThrough(3);
            BackupCatalog last = takeBackup(fixture, 3, NOW);

            assertThat(getTarget().deleteBackups(getTarget().listIds().subList(0, 2)))
                    .isBetween(1L, first.getByteCount() - 1);

            assertThat(getTarget().verifyBackups(List.of(last.getId())).problems())
                    .isEmpty();
            getTarget().restoreCheckpoint(last, 0, restored.store);
            restored.assertStateAt(3);
        }
    }

    @ParameterizedTest
    @CsvSource({"segment-.*", "index-.*", "window-2"})
    void refusesToBackUpADamagedFileAndReportsItToTheSource(String nameRegex) throws IOException {
        try (StoreFixture fixture = createStore()) {
            StoreFixture.flipByte(fixture.findLargestFile(nameRegex), 6);
            assertThatThrownBy(() -> takeBackup(fixture, 1, NOW)).isInstanceOf(DamagedStoreException.class);
            assertThat(fixture.store.hasDamage()).isTrue();
            assertThat(getTarget().listIds()).isEmpty();
        }
    }

    @Test
    void findsAManifestThatWasDamagedBeforeItsChecksumWasComputed() throws IOException {
        try (StoreFixture fixture = createStore()) {
            BackupCatalog intact = takeBackup(fixture, 1, NOW);
            List<BackupFile> files = new ArrayList<>(intact.filesByPartition().getFirst());
            BackupFile manifest = files.stream()
                    .filter(file -> file.name().equals("manifest"))
                    .findAny()
                    .orElseThrow();
            Path filesDirectory = directory.resolve("backups/files/partition-0");
            byte[] content = Files.readAllBytes(filesDirectory.resolve(manifest.getStoredName()));
            content[20] ^= 1;
            var damaged =
                    new BackupFile(manifest.name(), content.length, 0, Hashes.computeCrc32c(content, content.length));
            Files.write(filesDirectory.resolve(damaged.getStoredName()), content);
            files.set(files.indexOf(manifest), damaged);
            getTarget().commitBackup(new BackupCatalog(intact.clusterId(), 2, NOW, new byte[0], List.of(files)));

            assertThat(getTarget().verifyBackups(getTarget().listIds()).problems())
                    .singleElement()
                    .asString()
                    .contains("Z-2 cannot be opened");
        }
    }

    @Test
    void ordersABackupAfterAcceptedDataLossLastAlthoughItsLogIsShorter() throws IOException {
        try (StoreFixture beforeLoss = createStore();
                var afterLoss = new StoreFixture(directory.resolve("lagging"), RECORD_COUNT)) {
            try (var records = new RecordGeneration(1)) {
                afterLoss.store.writeCheckpoint(
                        new RecoveryPoint(1, Timelines.EPOCHS_PER_TIMELINE, new byte[0]),
                        new CheckpointCut(records, List.of(), 1, 1, () -> new byte[1]));
            }
            String olderId = takeBackup(beforeLoss, 0, NOW).getId();
            String newerId = takeBackup(afterLoss, 0, NOW.plusSeconds(1)).getId();
            assertThat(getTarget().listIds()).containsExactly(olderId, newerId);
        }
    }

    @Test
    void ordersBackupsBySequenceAndThoseWithoutOneByLogIndex() throws IOException {
        try (StoreFixture fixture = createStore()) {
            List<String> ids = new ArrayList<>();
            for (long sequence : new long[] {0, 0, 9, 10}) {
                fixture.writeCheckpointsThrough(fixture.getIndex() + 1);
                ids.add(takeBackup(fixture, sequence, NOW.minusSeconds(ids.size()))
                        .getId());
            }
            assertThat(getTarget().listIds()).isEqualTo(ids);
            assertThat(getTarget().findNextSequence()).isEqualTo(11);
        }
    }

    @Test
    void grantsOtherUsersNoAccess() throws IOException {
        try (StoreFixture fixture = createStore()) {
            takeBackup(fixture, 1, NOW);
        }
        try (Stream<Path> paths = Files.walk(directory.resolve("backups"))) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as(path.toString())
                        .endsWith("------");
            }
        }
    }

    private StoreFixture createStore() throws IOException {
        var fixture = new StoreFixture(directory.resolve("state"), RECORD_COUNT);
        fixture.writeCheckpointsThrough(2);
        return fixture;
    }

    private BackupTarget getTarget() {
        return new BackupTarget(directory.resolve("backups"));
    }

    private BackupCatalog takeBackup(StoreFixture fixture, long sequence, Instant cutTime) throws IOException {
        return copySnapshot(new BackupSnapshot(fixture.store, 0), sequence, cutTime);
    }

    private BackupCatalog copySnapshot(BackupSnapshot snapshot, long sequence, Instant cutTime) throws IOException {
        return BackupTransfers.copySnapshot(snapshot, getTarget(), sequence, cutTime);
    }
}
