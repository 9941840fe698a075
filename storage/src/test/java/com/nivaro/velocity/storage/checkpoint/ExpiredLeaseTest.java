package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupSnapshot;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests of a backup or prune that take effect after another command has taken the lock over. */
final class ExpiredLeaseTest {
    private static final int RECORD_COUNT = 1_000;

    @TempDir
    Path directory;

    private LeasedStore store;
    private BackupTarget reader;
    private StoreFixture olderSource;
    private StoreFixture newerSource;
    private long sequence;

    @BeforeEach
    void createStores() throws IOException {
        store = new LeasedStore(Files.createDirectory(directory.resolve("backups")));
        reader = new BackupTarget(store);
        olderSource = new StoreFixture(directory.resolve("older"), RECORD_COUNT);
        olderSource.writeCheckpointsThrough(2);
        newerSource = new StoreFixture(directory.resolve("newer"), RECORD_COUNT);
        newerSource.writeCheckpointsThrough(3);
    }

    @AfterEach
    void closeStores() throws IOException {
        olderSource.close();
        newerSource.close();
    }

    @Test
    void doesNotReuseAFileThatAPausedPruneDeletes() throws IOException {
        BackupCatalog first = takeBackup(olderSource);
        takeBackup(newerSource);
        store.delayNextRequest("files/.*", () -> takeBackup(olderSource));

        assertThatThrownBy(() -> deleteBackups(first.getId())).hasMessageContaining("taken over");

        assertAllIntact(2);
        try (var restored = new StoreFixture(directory.resolve("restored"), RECORD_COUNT)) {
            reader.restoreCheckpoint(reader.readCatalog(reader.listIds().getLast()), 0, restored.store);
            restored.assertStateAt(2);
        }
    }

    @Test
    void doesNotRewriteANameThatACompletePruneHasDeleted() throws IOException {
        BackupCatalog previous = takeBackup(olderSource);
        for (StoreFixture source : List.of(newerSource, olderSource, newerSource, olderSource)) {
            BackupCatalog next = takeBackup(source);
            deleteBackups(previous.getId());
            store.repeatDeletions();
            assertAllIntact(1);
            previous = next;
        }
    }

    @Test
    void failsABackupWhoseFilesArePrunedBeforeItsCatalogIsWritten() throws IOException {
        takeBackup(newerSource);
        store.delayNextRequest(".*\\.backup", this::deleteBackups);

        assertThatThrownBy(() -> takeBackup(olderSource)).hasMessageContaining("taken over");

        assertThat(reader.hasRetiredFiles(reader.listIds().getFirst())).isFalse();
        String lateId = reader.listIds().getLast();
        assertThat(reader.hasRetiredFiles(lateId)).isTrue();
        // A prune that retains the late catalog must not make its names current again.
        deleteBackups(reader.listIds().getFirst());
        BackupCatalog next = takeBackup(olderSource);
        store.repeatDeletions();
        assertThat(reader.verifyBackups(List.of(next.getId())).problems()).isEmpty();
    }

    @Test
    void ignoresTheDelayedGenerationOfAPausedPrune() throws IOException {
        BackupCatalog first = takeBackup(olderSource);
        BackupCatalog second = takeBackup(newerSource);
        store.delayNextRequest("generations/1", () -> {
            takeBackup(olderSource);
            deleteBackups(second.getId());
        });

        assertThatThrownBy(() -> deleteBackups(first.getId())).hasMessageContaining("generation=1");

        takeBackup(newerSource);
        store.repeatDeletions();
        assertAllIntact(2);
    }

    @Test
    void reusesRetainedFilesAndThoseOfAnInterruptedBackup() throws IOException {
        BackupCatalog first = takeBackup(olderSource);
        BackupCatalog retained = takeBackup(newerSource);
        deleteBackups(first.getId());
        BackupCatalog interrupted = takeBackup(olderSource);
        store.deleteObject(interrupted.getId() + ".backup");
        store.delayNextRequest("files/.*", () -> {
            throw new IOException("unexpected upload");
        });

        assertThat(getFiles(takeBackup(newerSource))).hasSameElementsAs(getFiles(retained));
        assertThat(getFiles(takeBackup(olderSource))).hasSameElementsAs(getFiles(interrupted));
    }

    @Test
    void repairsARetainedBackupByCopyingItsMissingFilesAgain() throws IOException {
        BackupCatalog first = takeBackup(olderSource);
        BackupCatalog retained = takeBackup(newerSource);
        deleteBackups(first.getId());
        for (BackupFile file : getFiles(retained)) {
            store.deleteObject("files/partition-0/" + file.getStoredName());
        }

        takeBackup(newerSource);

        assertAllIntact(2);
    }

    private static List<BackupFile> getFiles(BackupCatalog catalog) {
        return catalog.filesByPartition().getFirst();
    }

    private void assertAllIntact(int expectedBackupCount) throws IOException {
        assertThat(reader.listIds()).hasSize(expectedBackupCount);
        assertThat(reader.verifyBackups(reader.listIds()).problems()).isEmpty();
    }

    private BackupCatalog takeBackup(StoreFixture source) throws IOException {
        return BackupTransfers.copySnapshot(
                new BackupSnapshot(source.store, 0), new BackupTarget(store), ++sequence, Instant.EPOCH);
    }

    private void deleteBackups(String... ids) throws IOException {
        var target = new BackupTarget(store);
        try (var _ = target.lockTarget()) {
            target.deleteBackups(List.of(ids));
        }
    }
}
