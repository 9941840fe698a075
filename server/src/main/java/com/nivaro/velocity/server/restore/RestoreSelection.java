package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.storage.archive.ArchiveClaims;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Which state a restore takes: that of {@code id}, the newest at or before {@code until}, or else the newest. */
public record RestoreSelection(
        @Nullable String id, @Nullable Instant until, Fencing fencing) {
    /** An archive counts as stopped if it gets no object for the first time, nor until its latest cut has the second age. That only guards against a mistake. */
    private static final long MIN_QUIET_MILLIS = 2000;

    private static final long MIN_CUT_AGE_MILLIS = 8000;

    /** What a restore does to an archive. */
    public enum Fencing {
        NONE,
        /** Refuses an archive that is still being written. */
        IF_STOPPED,
        ALWAYS
    }

    public RestoreSelection {
        if (id != null && until != null) {
            throw new IllegalArgumentException("give only one of --id and --until");
        }
    }

    RestorePoint selectPoint(BackupTarget target) throws IOException {
        var log = new ArchiveLog(target.getStore());
        ArchiveHeader newest = log.findNewest();
        if (newest == null) {
            return selectBackup(target);
        }
        // An error in the selection must not leave a fence.
        RestorePoint point = selectInArchive(target, newest);
        if (fencing == Fencing.NONE) {
            return point;
        }
        if (fencing == Fencing.IF_STOPPED && newest.body() instanceof ArchiveHeader.Entries) {
            requireStopped(log, newest);
        }
        ArchiveHeader fence = log.claimLog(current -> {
            ArchiveHeader last = current == null ? newest : current;
            // The latest cut is that of the object directly before the fence. It is read only afterwards, so that a
            // running follower can be overtaken.
            if (id == null && until == null) {
                return ArchiveClaims.createFence(
                        last,
                        BackupCatalog.formatId(
                                Instant.ofEpochMilli(last.latestCut().timeMillis()),
                                last.latestCut().sequence()),
                        true);
            }
            return ArchiveClaims.createFence(
                    last,
                    point.catalog().getId(),
                    point.log() != null
                            && point.log().lastSequence() == last.latestCut().sequence());
        });
        return (id == null && until == null ? selectInArchive(target, fence) : point).withFence(fence);
    }

    private RestorePoint selectBackup(BackupTarget target) throws IOException {
        for (String candidateId : target.selectIds(id).reversed()) {
            BackupCatalog catalog = target.readCatalog(candidateId);
            if (until == null || !catalog.cutTime().isAfter(until)) {
                return new RestorePoint(catalog, null, null);
            }
        }
        throw new IOException(
                "%s holds no backup from until=%s or earlier; see `velocity backup list`".formatted(target, until));
    }

    private RestorePoint selectInArchive(BackupTarget target, ArchiveHeader newest) throws IOException {
        if (until != null) {
            long sequence = new ArchiveLog(target.getStore())
                    .findCutUntil(until.toEpochMilli())
                    .sequence();
            return RestorePoint.readCut(target, sequence, "cut from until=%s or earlier".formatted(until));
        }
        if (id == null) {
            return RestorePoint.readCut(target, newest.latestCut().sequence(), "cut yet");
        }
        if (target.listIds().contains(id)) {
            return selectBackup(target);
        }
        RestorePoint point =
                RestorePoint.readCut(target, BackupCatalog.parseSequence(id), "backup or cut with id=" + id);
        return point.catalog().getId().equals(id) ? point : selectBackup(target);
    }

    private static void requireStopped(ArchiveLog log, ArchiveHeader newest) throws IOException {
        try {
            Thread.sleep(Math.clamp(
                    newest.latestCut().timeMillis() + MIN_CUT_AGE_MILLIS - System.currentTimeMillis(),
                    MIN_QUIET_MILLIS,
                    MIN_CUT_AGE_MILLIS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the command was interrupted");
        }
        if (log.listObjects().lastKey() > newest.sequence()) {
            throw new IOException(
                    ("a running cluster still writes to %s. Give --no-fence to restore a copy, or --fence-running to"
                                    + " replace that cluster. A further node of that cluster needs no restore; start it empty")
                            .formatted(log));
        }
    }
}
