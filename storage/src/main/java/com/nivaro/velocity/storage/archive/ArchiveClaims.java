package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.archive.ArchiveHeader.CutReference;
import com.nivaro.velocity.storage.archive.ArchiveHeader.End;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Entries;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Fence;
import com.nivaro.velocity.storage.archive.ArchiveLog.Claim;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Who may write after the newest object of an archive, and what the archive then still proves. It does no I/O. */
public final class ArchiveClaims {
    /**
     * What a cluster has logged about its archive.
     *
     * @param archiveId 0 if no partition expects an archive
     * @param isExpectedByAll whether every partition expects it
     * @param restoredFence the sequence number of the fence with which it was restored, or 0
     */
    public record Cluster(UUID clusterId, long archiveId, boolean isExpectedByAll, long restoredFence) {}

    private ArchiveClaims() {}

    /**
     * Returns the claim with which {@code cluster} continues its log, or starts one at {@code positions}.
     *
     * @param isCopy that of {@link TargetProof#isCopy}
     * @throws IllegalStateException if it must not use this archive
     */
    public static Claim createFollowerClaim(
            @Nullable ArchiveHeader newest, boolean isCopy, Cluster cluster, List<LogPosition> positions) {
        requireOwnArchive(newest, isCopy, cluster);
        if (newest == null) {
            return new Claim(CutReference.NONE, new Entries(cluster.clusterId, false, positions, null, null));
        }
        if (newest.body() instanceof Entries entries) {
            return new Claim(
                    cluster.isExpectedByAll
                            ? newest.latestCut()
                            : newest.latestCut().toIncomplete(),
                    new Entries(cluster.clusterId, entries.resumesDecisions(), entries.ends(), entries.base(), null),
                    isCopy);
        }
        boolean resumesDecisions = newest.body() instanceof Fence fence && fence.resumesDecisions();
        return new Claim(
                newest.latestCut(), new Entries(cluster.clusterId, resumesDecisions, positions, null, null), isCopy);
    }

    /** Returns null if {@code newest} is a fence for the same id, because all nodes of a restore share one. */
    public static @Nullable Claim createFence(ArchiveHeader newest, String restoredId, boolean isLatestCut) {
        if (newest.body() instanceof Fence fence && fence.restoredId().equals(restoredId)) {
            return null;
        }
        return new Claim(
                newest.latestCut().toIncomplete(),
                new Fence(restoredId, isLatestCut && newest.latestCut().isComplete()));
    }

    /** Returns null if the archive has been ended already. Throws like {@link #createFollowerClaim}. */
    public static @Nullable Claim createEnd(ArchiveHeader newest, boolean isCopy, Cluster cluster) {
        requireOwnArchive(newest, isCopy, cluster);
        return newest.body() instanceof End
                ? null
                : new Claim(newest.latestCut().toIncomplete(), new End(cluster.clusterId));
    }

    private static void requireOwnArchive(@Nullable ArchiveHeader newest, boolean isCopy, Cluster cluster) {
        if (cluster.archiveId != 0 && (newest == null || newest.archiveId() != cluster.archiveId)) {
            throw new IllegalStateException(
                    "the cluster has another archive; follow that one, or first end it with `velocity backup unfollow`");
        }
        if (newest == null) {
            return;
        }
        // The original would still prove its latest cut, which lacks the decisions that the copy acknowledges.
        if (isCopy && cluster.archiveId != 0) {
            throw new IllegalStateException(
                    "the target is a copy of the cluster's archive; follow the original, or first end it with"
                            + " `velocity backup unfollow ORIGINAL`, or with `velocity backup unfollow --force` if it is lost");
        }
        UUID ownerId = switch (newest.body()) {
            case Entries entries -> entries.clusterId();
            case End end -> end.clusterId();
            case Fence _ -> cluster.restoredFence == newest.sequence() ? cluster.clusterId : null;
        };
        if (!cluster.clusterId.equals(ownerId)) {
            throw new IllegalStateException(
                    ("the archive %s, so cluster_id=%s may not write to it. If this cluster is to go on all the same, run"
                                    + " `velocity backup unfollow --force`, and follow a new target")
                            .formatted(
                                    ownerId == null
                                            ? "has been fenced by a restore"
                                            : "belongs to cluster_id=" + ownerId,
                                    cluster.clusterId));
        }
    }
}
