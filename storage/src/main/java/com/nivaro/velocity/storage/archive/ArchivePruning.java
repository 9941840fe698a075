package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.util.List;

/** Deletes what no cut since a given time needs. The caller holds the target's lock. */
public final class ArchivePruning {
    private ArchivePruning() {}

    /** Keeps the newest cut at or before {@code timeMillis}, and all later ones. */
    public static void pruneArchive(BackupTarget target, long timeMillis) throws IOException {
        var log = new ArchiveLog(target.getStore());
        ArchiveHeader cut = log.findHeader(log.findCutUntil(timeMillis).sequence());
        if (cut != null && cut.body() instanceof ArchiveHeader.Entries entries && entries.base() != null) {
            long baseSequence = BackupCatalog.parseSequence(entries.base().id());
            List<String> obsoleteIds = target.listIds().stream()
                    .filter(id -> BackupCatalog.parseSequence(id) < baseSequence)
                    .toList();
            target.deleteBackups(obsoleteIds);
            log.deleteObjects(1, entries.base().firstSequence());
        } else {
            // That still deletes the files of interrupted backups.
            target.deleteBackups(List.of());
        }
    }
}
