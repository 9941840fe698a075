package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import com.nivaro.velocity.raft.message.Message.Append;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's side of replication within one epoch. It sends at most one acknowledgement per poll. If it is a quorum
 * together with the owner, it commits what both have synced, a round trip before the owner could report that.
 */
public final class FollowerRole implements Role {
    private final ReplicaContext context;
    private final RaftLog log;
    private final BooleanSupplier canTruncate;
    private long session;
    private long matchIndex;

    /** Entries up to here are in this log and durable on the owner, and so commit once they are durable here. */
    private long committableIndex;

    private boolean isQuorumWithOwner;
    private long ownerRound;
    private long ownerCommitIndex;

    /** When the owner had last committed further, or everything that it has synced. */
    private long commitProgressNanos;

    private long acknowledgedIndex;
    private boolean isAnswerDue;
    private boolean wasPaused;
    private boolean hasDiverged;
    private boolean needsUnloadableCheckpoint;
    private @Nullable LogPosition rejectionHint;

    public FollowerRole(ReplicaContext context) {
        this.context = context;
        log = context.log;
        canTruncate = context.discardGuard::tryAllowDiscard;
    }

    /** Returns whether the owner's log contradicts an entry that was committed here, as after accepted data loss. */
    public boolean hasDiverged() {
        return hasDiverged;
    }

    public boolean needsUnloadableCheckpoint() {
        return needsUnloadableCheckpoint;
    }

    /** Forgets how far the log matches the owner's, because it was changed by other means. */
    public void forgetMatch() {
        matchIndex = 0;
        committableIndex = 0;
    }

    public boolean isQuorumWithOwner() {
        return isQuorumWithOwner;
    }

    @Override
    public void advanceCommitIndex() {
        log.advanceCommitIndex(Math.min(committableIndex, log.getDurableIndex()));
    }

    public void receiveAppend(int ownerNodeId, Append append) {
        if (append.session() > session) {
            session = append.session();
            rejectionHint = null;
        }
        ownerRound = Math.max(ownerRound, append.ownerRound());
        if (append.commitIndex() > ownerCommitIndex || append.commitIndex() >= append.durableIndex()) {
            commitProgressNanos = context.activeNanos;
        }
        ownerCommitIndex = Math.max(ownerCommitIndex, append.commitIndex());
        isAnswerDue |= append.hasFlag(Append.URGENT);
        context.checkpoints.setPeerNeededIndex(append.peerNeededIndex());
        needsUnloadableCheckpoint =
                append.hasFlag(Append.STATE_MISSING) && append.missingIndex() > log.getCommitIndex();

        switch (log.merge(append.batch(), canTruncate)) {
            case ACCEPTED -> matchIndex = Math.max(matchIndex, append.batch().getLastIndex());
            case REJECTED -> reject(ownerNodeId, append);
            // As after a lost message, the rejection of a later one makes the owner send the batch again.
            case DEFERRED -> {}
            case DIVERGED -> hasDiverged = true;
        }
        if (hasDiverged) {
            return;
        }
        log.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
        // The owner echoes a round only if a majority was in this epoch after the round started.
        if (context.isVerified && matchIndex > 0 && append.followerIncarnation() == context.incarnation) {
            context.rounds.recordProof(append.followerRound(), append.getReadIndex());
            isQuorumWithOwner = append.hasFlag(Append.QUORUM);
            // Without a recent echo, the message may be from before the owner lost its disk.
            if (isQuorumWithOwner && append.followerRound() > context.getRoundAtLastNonce(ownerNodeId)) {
                committableIndex = Math.max(committableIndex, Math.min(append.durableIndex(), matchIndex));
            }
        }
    }

    public void sendAcknowledgement(int ownerNodeId) {
        boolean isUrgent = context.rounds.startDueRound(context.nowNanos);
        long durableMatchIndex = Math.min(matchIndex, log.getDurableIndex());
        RaftOptions.SizeLimits limits = context.options.sizeLimits();
        long backlogBytes = log.getCommitIndex() > log.getAppliedIndex() ? log.getUnappliedBytes() : 0;
        boolean isPaused = backlogBytes > limits.backlogBytes()
                || (backlogBytes > limits.getCatchUpBacklogBytes() && isDispensable());
        if (hasDiverged
                || !(isUrgent || isAnswerDue || durableMatchIndex > acknowledgedIndex || isPaused != wasPaused)) {
            return;
        }
        context.rounds.startPiggybackedRound(context.nowNanos);
        // The size of entries that recovery has left on disk is unknown.
        boolean isEligible = context.isHealthy()
                && backlogBytes <= limits.applyBytes()
                && (backlogBytes == 0 || log.isResident(log.getCommitIndex()));
        int flags = (isUrgent ? Acknowledgement.URGENT : 0)
                | (rejectionHint != null ? Acknowledgement.REJECTED : 0)
                | (context.isVerified ? Acknowledgement.VERIFIED : 0)
                | (isPaused ? Acknowledgement.PAUSED : 0)
                | (isEligible ? Acknowledgement.ELIGIBLE : 0)
                | context.penalty.getReportedValue() << Acknowledgement.PENALTY_SHIFT;
        context.send(
                ownerNodeId,
                new Acknowledgement(
                        context.getEpoch(),
                        flags,
                        session,
                        durableMatchIndex,
                        rejectionHint != null ? rejectionHint : LogPosition.START,
                        ownerRound,
                        context.incarnation,
                        context.rounds.getStartedRound(),
                        context.getMembership().targetVersion()));
        acknowledgedIndex = durableMatchIndex;
        wasPaused = isPaused;
        isAnswerDue = false;
        rejectionHint = null;
    }

    /**
     * Returns whether the group commits without this replica. It then takes entries only as fast as it applies them, because
     * a burst would delay the group's own messages and syncs ({@code journal/design/returns-and-moves.md}).
     */
    private boolean isDispensable() {
        return ownerCommitIndex > matchIndex
                && context.activeNanos - commitProgressNanos <= 2 * context.options.heartbeatNanos()
                && !context.host.isStateMissing()
                && !context.host.isApplyBlocked();
    }

    private void reject(int ownerNodeId, Append append) {
        if (append.session() != session) {
            return;
        }
        rejectionHint = log.findHint(append.batch().previous());
        isAnswerDue = true;
        if (append.missingIndex() > log.getCommitIndex()) {
            context.checkpointSources.startFetch(ownerNodeId, append.missingIndex());
        }
    }
}
