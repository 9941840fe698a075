package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveClaims;
import com.nivaro.velocity.storage.archive.ArchiveCut;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.TargetProof;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which state a restore takes: that of {@code id}, the newest at or before {@code until}, or else the newest.
 *
 * @param precondition is checked before anything is written to the target
 */
public record RestoreSelection(
        @Nullable String id, @Nullable Instant until, Fencing fencing, Precondition precondition) {
    /** An archive counts as stopped if it gets no object for the first time, nor until its latest cut has the second age. That only guards against a mistake. */
    private static final long MIN_QUIET_MILLIS = 2000;

    private static final long MIN_CUT_AGE_MILLIS = 8000;

    /** What a restore does to an archive. */
    public enum Fencing {
        NONE,
        /** Refuses an archive that is still being written. The fence waits until a node's restore has passed all checks. */
        IF_STOPPED,
        /** Fences at once, because the latest cut and the {@code cluster_id} are known only then. */
        ALWAYS
    }

    /** Throws if the restore's configuration does not meet {@code requirements}. */
    public interface Precondition {
        void checkConfiguration(RestoreRequirements requirements) throws IOException;
    }

    public RestoreSelection(@Nullable String id, @Nullable Instant until, Fencing fencing) {
        this(id, until, fencing, _ -> {});
    }

    public RestoreSelection {
        if (id != null && until != null) {
            throw new IllegalArgumentException("give only one of --id and --until");
        }
    }

    RestorePoint selectPoint(BackupTarget target) throws IOException {
        var log = new ArchiveLog(target.getStore());
        ArchiveHeader newest = log.findNewest();
        // An error in the selection or the configuration must not leave a fence.
        RestorePoint point = newest == null ? selectBackup(target) : selectInArchive(target, newest);
        precondition.checkConfiguration(
                new RestoreRequirements(point.catalog(), newest != null && fencing == Fencing.ALWAYS));
        if (newest == null || fencing == Fencing.NONE) {
            return point;
        }
        if (fencing == Fencing.IF_STOPPED) {
            ArchiveHeader last = newest.body() instanceof ArchiveHeader.Entries ? requireStopped(log, newest) : newest;
            RestorePoint lastPoint = last.equals(newest) ? point : selectInArchive(target, last);
            ArchiveLog.Claim claim = createFence(last, lastPoint);
            return lastPoint.withPlannedFence(claim == null ? last : claim.createHeader(last));
        }
        // The latest cut is that of the object directly before the fence. It is read only afterwards, so that a running
        // follower can be overtaken.
        boolean takesLatest = id == null && until == null;
        ArchiveHeader fence = writeFence(log, newest, current -> {
            ArchiveHeader last = Objects.requireNonNullElse(current, newest);
            return takesLatest
                    ? ArchiveClaims.createFence(
                            last,
                            BackupCatalog.formatId(
                                    Instant.ofEpochMilli(last.latestCut().timeMillis()),
                                    last.latestCut().sequence()),
                            true)
                    : createFence(last, point);
        });
        return (takesLatest ? selectInArchive(target, fence) : point).withFence(fence);
    }

    /** Returns {@code point} with its written fence. That must have the planned number, which is part of the {@code cluster_id}. */
    static RestorePoint writePlannedFence(BackupTarget target, RestorePoint point) throws IOException {
        if (!point.isFencePlanned()) {
            return point;
        }
        long plannedSequence = Objects.requireNonNull(point.fence()).sequence();
        var log = new ArchiveLog(target.getStore());
        return point.withFence(writeFence(log, log.findNewest(), current -> {
            ArchiveLog.Claim claim = current == null ? null : createFence(current, point);
            if (current == null || current.sequence() + (claim == null ? 0 : 1) != plannedSequence) {
                throw new IOException(
                        "another command has written to %s during the restore, which has not fenced it".formatted(log));
            }
            return claim;
        }));
    }

    private static ArchiveLog.@Nullable Claim createFence(ArchiveHeader last, RestorePoint point) {
        return ArchiveClaims.createFence(
                last,
                point.catalog().getId(),
                point.log() != null
                        && point.log().lastSequence() == last.latestCut().sequence());
    }

    private static ArchiveHeader writeFence(ArchiveLog log, @Nullable ArchiveHeader seen, ArchiveLog.ClaimRule rule)
            throws IOException {
        ArchiveHeader fence = log.claimLog(seen, rule);
        if (seen == null || seen.sequence() != fence.sequence()) {
            // The restored feed shows the whole cut, even if its follower was killed before it could report that.
            var _ = log.replaceUnusedNonce(fence, "");
        }
        var proof = new TargetProof(log.store());
        if (proof.isCopy()) {
            // The restored cluster continues these files.
            var _ = proof.adoptTarget();
        }
        return fence;
    }

    private RestorePoint selectBackup(BackupTarget target) throws IOException {
        for (String candidateId : target.selectIds(id).reversed()) {
            BackupCatalog catalog = target.readCatalog(candidateId);
            if (until == null || computeLatestCutMillis(catalog) <= until.toEpochMilli()) {
                return new RestorePoint(catalog, null);
            }
        }
        throw new IOException(
                "%s holds no backup from until=%s or earlier; see `velocity backup list`".formatted(target, until));
    }

    /** Disputed cluster time is only a lower bound, so the command's clock can show that the cut was later. */
    private static long computeLatestCutMillis(BackupCatalog catalog) {
        long cutMillis = catalog.cutTime().toEpochMilli();
        long commandMillis = BackupSettings.decode(catalog.settings()).commandTimeMillis();
        return commandMillis == Long.MAX_VALUE ? cutMillis : ArchiveCut.selectLaterTime(cutMillis, commandMillis);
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

    /** Returns the newest object, which another node of this restore may have written meanwhile. */
    private static ArchiveHeader requireStopped(ArchiveLog log, ArchiveHeader newest) throws IOException {
        try {
            Thread.sleep(Math.clamp(
                    newest.latestCut().timeMillis() + MIN_CUT_AGE_MILLIS - System.currentTimeMillis(),
                    MIN_QUIET_MILLIS,
                    MIN_CUT_AGE_MILLIS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the command was interrupted");
        }
        ArchiveHeader last = Objects.requireNonNullElse(log.findNewest(), newest);
        if (last.sequence() > newest.sequence() && last.body() instanceof ArchiveHeader.Entries) {
            throw new IOException(
                    ("a running cluster still writes to %s. Give --no-fence to restore a copy, or --fence-running to"
                                    + " replace that cluster. A further node of that cluster needs no restore; start it empty")
                            .formatted(log));
        }
        return last;
    }
}
