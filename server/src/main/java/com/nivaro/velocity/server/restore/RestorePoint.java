package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveCut;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore reads: a backup, or a cut of an archive.
 *
 * @param catalog of a cut, the files of its base with the cut's own time, schemas and sequence number
 * @param log null for a backup
 * @param fence null unless the restore fences an archive
 * @param isFencePlanned whether {@code fence} is yet to be written
 */
record RestorePoint(
        BackupCatalog catalog,
        @Nullable LogRange log,
        @Nullable ArchiveHeader fence,
        boolean isFencePlanned) {
    RestorePoint(BackupCatalog catalog, @Nullable LogRange log) {
        this(catalog, log, null, false);
    }

    /** The objects that continue the base, and where the cut ends in each partition. */
    record LogRange(long firstSequence, long lastSequence, List<BackupEntries.Bounds> boundsByPartition) {}

    /** {@code description} names the cut in the message if the archive does not have it. */
    static RestorePoint readCut(BackupTarget target, long sequence, String description) throws IOException {
        ArchiveHeader header = new ArchiveLog(target.getStore()).findHeader(sequence);
        if (header == null
                || !(header.body() instanceof ArchiveHeader.Entries entries)
                || entries.cut() == null
                || entries.base() == null
                || !target.listIds().contains(entries.base().id())) {
            throw new IOException("%s holds no %s; see `velocity backup list`".formatted(target, description));
        }
        ArchiveCut cut = entries.cut();
        BackupCatalog base = target.readCatalog(entries.base().id());
        BackupSettings settings = BackupSettings.decode(base.settings()).withCommandTime(cut.commandTimeMillis());
        return new RestorePoint(
                new BackupCatalog(
                        base.clusterId(),
                        sequence,
                        Instant.ofEpochMilli(cut.timeMillis()),
                        (cut.schemas().isEmpty() ? settings : settings.withSchemas(cut.schemas())).encode(),
                        base.filesByPartition()),
                new LogRange(entries.base().firstSequence(), sequence, cut.boundsByPartition()));
    }

    RestorePoint withFence(ArchiveHeader header) {
        return new RestorePoint(catalog, log, header, false);
    }

    RestorePoint withPlannedFence(ArchiveHeader header) {
        return new RestorePoint(catalog, log, header, true);
    }
}
