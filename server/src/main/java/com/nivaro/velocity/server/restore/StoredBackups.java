package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.BackupVerifier;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists, verifies and prunes the backups in a directory or a bucket. It needs no cluster. */
public final class StoredBackups {
    private final BackupTarget target;

    /**
     * The result of a verification.
     *
     * @param problems has one message for each damaged or missing file
     * @param warnings names the earlier cuts of an archive whose base has been deleted
     */
    public record Verification(
            List<String> ids, long fileCount, long byteCount, List<String> problems, List<String> warnings) {}

    /** {@code problems} explains why backups that were kept cannot be restored, or why deleted content is still stored. */
    public record Pruning(List<String> deletedIds, long freedBytes, List<String> problems) {}

    public StoredBackups(Path root) {
        this(new DirectoryStore(root));
    }

    public StoredBackups(ObjectStore store) {
        target = new BackupTarget(store);
    }

    /** Returns the complete backups, oldest first, and then an archive's latest cut. Reports those with a damaged catalog to {@code problemListener}. */
    public List<BackupSummary> listBackups(Consumer<String> problemListener) throws IOException {
        List<BackupSummary> backups = new ArrayList<>();
        for (String id : target.listIds()) {
            try {
                backups.add(BackupSummary.fromCatalog(target.readCatalog(id)));
            } catch (DamagedStoreException damage) {
                problemListener.accept(String.valueOf(damage.getMessage()));
            }
        }
        ArchiveHeader newest = new ArchiveLog(target.getStore()).findNewest();
        if (newest != null && newest.latestCut().sequence() > 0) {
            backups.add(BackupSummary.fromCatalog(
                    RestorePoint.readCut(target, newest.latestCut().sequence(), "latest cut")
                            .catalog()));
        }
        return backups;
    }

    /**
     * Verifies the backup {@code id}, or all and an archive's log if it is null. Throws if it can prove neither that they
     * can be restored nor that a file is damaged.
     */
    public Verification verifyBackups(@Nullable String id) throws IOException {
        if (id == null) {
            return new TargetVerification(target).verifyTarget();
        }
        List<String> ids = target.selectIds(id);
        BackupTarget.Verification result = target.verifyBackups(ids);
        return new Verification(ids, result.fileCount(), result.byteCount(), result.problems(), List.of());
    }

    /**
     * Deletes the files of interrupted backups, and each backup that has {@code keptCount} newer ones which pass
     * verification. Deletes nothing after an error that is no damage.
     */
    public Pruning pruneBackups(int keptCount) throws IOException {
        if (keptCount < 1) {
            throw new IllegalArgumentException("keep=%s must be at least 1".formatted(keptCount));
        }
        // Checked first, so that locking creates nothing in a directory that was named by mistake.
        target.selectIds(null);
        new ArchiveLog(target.getStore()).requireEmpty();
        try (var _ = target.lockTarget()) {
            List<String> ids = target.listIds();
            var verifier = new BackupVerifier(target);
            List<String> problems = new ArrayList<>();
            int firstKeptIndex = ids.size() > keptCount ? ids.size() : 0;
            for (int intactCount = 0; firstKeptIndex > 0 && intactCount < keptCount; ) {
                String id = ids.get(--firstKeptIndex);
                List<String> found =
                        Objects.requireNonNullElse(verifier.findProblems(id), List.of("its catalog is missing"));
                if (found.isEmpty() && target.hasRetiredFiles(id)) {
                    problems.add("backup id=%s has files that an earlier prune may still delete, and does not count"
                            .formatted(id));
                } else if (found.isEmpty()) {
                    intactCount++;
                } else {
                    problems.add(
                            "backup id=%s cannot be restored, and does not count: %s".formatted(id, found.getFirst()));
                }
            }
            List<String> deletedIds = ids.subList(0, firstKeptIndex);
            long freedBytes = target.deleteBackups(deletedIds);
            Optional.ofNullable(target.getStore().takeDeletionWarning()).ifPresent(problems::add);
            return new Pruning(deletedIds, freedBytes, problems);
        }
    }

    /** Opens the backup or cut {@code id}, or the newest if it is null. It fences no archive. */
    public NodeRestore openBackup(@Nullable String id) throws IOException {
        return openSelection(new RestoreSelection(id, null, RestoreSelection.Fencing.NONE));
    }

    public NodeRestore openSelection(RestoreSelection selection) throws IOException {
        return new NodeRestore(target, selection.selectPoint(target));
    }
}
