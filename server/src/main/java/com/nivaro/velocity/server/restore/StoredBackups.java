package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.storage.backup.BackupDirectory;
import com.nivaro.velocity.storage.backup.BackupVerifier;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists, verifies and prunes the backups in a directory. It needs no cluster. */
public final class StoredBackups {
    private final BackupDirectory directory;

    /** {@code problems} has one message for each damaged or missing file. */
    public record Verification(List<String> ids, long fileCount, long byteCount, List<String> problems) {}

    /** {@code problems} explains why backups that were kept cannot be restored. */
    public record Pruning(List<String> deletedIds, long freedBytes, List<String> problems) {}

    public StoredBackups(Path root) {
        directory = new BackupDirectory(root);
    }

    /** Returns the complete backups, oldest first, and reports those with a damaged catalog to {@code problemListener}. */
    public List<BackupSummary> listBackups(Consumer<String> problemListener) throws IOException {
        List<BackupSummary> backups = new ArrayList<>();
        for (String id : directory.listIds()) {
            try {
                backups.add(BackupSummary.fromCatalog(directory.readCatalog(id)));
            } catch (DamagedStoreException damage) {
                problemListener.accept(String.valueOf(damage.getMessage()));
            }
        }
        return backups;
    }

    /** Verifies the backup {@code id}, or all if it is null. */
    public Verification verifyBackups(@Nullable String id) throws IOException {
        List<String> ids = directory.selectIds(id);
        BackupDirectory.Verification result = directory.verifyBackups(ids);
        return new Verification(ids, result.fileCount(), result.byteCount(), result.problems());
    }

    /**
     * Deletes the files of interrupted backups, and each backup that has {@code keptCount} newer ones which pass
     * verification.
     */
    public Pruning pruneBackups(int keptCount) throws IOException {
        if (keptCount < 1) {
            throw new IllegalArgumentException("keep=%s must be at least 1".formatted(keptCount));
        }
        // Checked first, so that locking creates nothing in a directory that was named by mistake.
        directory.selectIds(null);
        try (var _ = directory.lockDirectory()) {
            List<String> ids = directory.listIds();
            var verifier = new BackupVerifier(directory);
            List<String> problems = new ArrayList<>();
            int firstKeptIndex = ids.size() > keptCount ? ids.size() : 0;
            for (int intactCount = 0; firstKeptIndex > 0 && intactCount < keptCount; ) {
                String id = ids.get(--firstKeptIndex);
                List<String> found = verifier.findProblems(id);
                if (found.isEmpty()) {
                    intactCount++;
                } else {
                    problems.add(
                            "backup id=%s cannot be restored, and does not count: %s".formatted(id, found.getFirst()));
                }
            }
            List<String> deletedIds = ids.subList(0, firstKeptIndex);
            return new Pruning(deletedIds, directory.deleteBackups(deletedIds), problems);
        }
    }

    /** Opens the backup {@code id}, or the newest if it is null. */
    public NodeRestore openBackup(@Nullable String id) throws IOException {
        return new NodeRestore(
                directory, directory.readCatalog(directory.selectIds(id).getLast()));
    }
}
