package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.BackupVerifier;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists, verifies and prunes the backups in a directory or a bucket. It needs no cluster. */
public final class StoredBackups {
    private final BackupTarget target;

    /** {@code problems} has one message for each damaged or missing file. */
    public record Verification(List<String> ids, long fileCount, long byteCount, List<String> problems) {}

    /** {@code problems} explains why backups that were kept cannot be restored. */
    public record Pruning(List<String> deletedIds, long freedBytes, List<String> problems) {}

    public StoredBackups(Path root) {
        this(new DirectoryStore(root));
    }

    public StoredBackups(ObjectStore store) {
        target = new BackupTarget(store);
    }

    /** Returns the complete backups, oldest first, and reports those with a damaged catalog to {@code problemListener}. */
    public List<BackupSummary> listBackups(Consumer<String> problemListener) throws IOException {
        List<BackupSummary> backups = new ArrayList<>();
        for (String id : target.listIds()) {
            try {
                backups.add(BackupSummary.fromCatalog(target.readCatalog(id)));
            } catch (DamagedStoreException damage) {
                problemListener.accept(String.valueOf(damage.getMessage()));
            }
        }
        return backups;
    }

    /** Verifies the backup {@code id}, or all if it is null. */
    public Verification verifyBackups(@Nullable String id) throws IOException {
        List<String> ids = target.selectIds(id);
        BackupTarget.Verification result = target.verifyBackups(ids);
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
        target.selectIds(null);
        try (var _ = target.lockTarget()) {
            List<String> ids = target.listIds();
            var verifier = new BackupVerifier(target);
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
            return new Pruning(deletedIds, target.deleteBackups(deletedIds), problems);
        }
    }

    /** Opens the backup {@code id}, or the newest if it is null. */
    public NodeRestore openBackup(@Nullable String id) throws IOException {
        return new NodeRestore(target, target.readCatalog(target.selectIds(id).getLast()));
    }
}
