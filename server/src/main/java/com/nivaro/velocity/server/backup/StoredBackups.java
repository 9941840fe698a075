package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.storage.backup.BackupDirectory;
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

    public record Pruning(List<String> deletedIds, long freedBytes) {}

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

    /** Deletes all but the newest {@code keptCount} backups, and the files of interrupted ones. */
    public Pruning pruneBackups(int keptCount) throws IOException {
        if (keptCount < 1) {
            throw new IllegalArgumentException("keep=%d must be at least 1".formatted(keptCount));
        }
        // Checked first, so that locking creates nothing in a directory that was named by mistake.
        directory.selectIds(null);
        try (var _ = directory.lockDirectory()) {
            List<String> ids = directory.listIds();
            List<String> deletedIds = ids.subList(0, Math.max(0, ids.size() - keptCount));
            return new Pruning(deletedIds, directory.deleteBackups(deletedIds));
        }
    }

    /** Opens the backup {@code id}, or the newest if it is null. */
    public NodeRestore openBackup(@Nullable String id) throws IOException {
        return new NodeRestore(
                directory, directory.readCatalog(directory.selectIds(id).getLast()));
    }
}
