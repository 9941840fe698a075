package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the owner passes ownership on: at shutdown, when its disk stalls, when it leaves the voters, when a
 * follower has a lower {@code OwnershipPenalty}, and when the preferred owner is healthy again. The owner stops
 * proposing, answers what it has proposed, and tells the target to campaign.
 */
public final class Handover {
    /** Small, because uneven ownership costs more than a handover, and any lag extends the delay. */
    private static final int MAX_BACKOFF_SHIFT = 3;

    /** Each millisecond in which the preferred owner is unhealthy cancels this many of its healthy time. */
    private static final int UNHEALTHY_TIME_WEIGHT = 10;

    /** A preferred owner that has kept the partition for this many delays has not flapped. */
    private static final int STABLE_DELAY_COUNT = 3;

    private static final long UNKNOWN_OFFSET = -1;

    private final ReplicaContext context;
    private final long timeoutNanos;
    private @Nullable FollowerProgress target;
    private long abortNanos;
    private long nextSignalNanos;
    private long nextAttemptNanos;

    // The preferred owner keeps up if it reaches each sampled last index within the timeout.
    private long sampledIndex;
    private long sampledNanos;
    private long healthySinceNanos;
    private long lastCheckNanos;
    private long lastFailbackNanos;
    private int backoffShift;
    private long failbackOffsetNanos = UNKNOWN_OFFSET;

    // The last index at an instant at which the owner's disk stalled, or 0, and when a follower must have synced it.
    private long stalledIndex;
    private long stallCheckNanos;

    /** The last freshness round that had started while no follower had a lower penalty. */
    private long lastBestRound;

    /** When no follower had a lower penalty, or its report preceded {@link #lastBestRound}. */
    private long lastBestNanos;

    public Handover(ReplicaContext context) {
        this.context = context;
        timeoutNanos = context.options.electionTimeoutNanos();
    }

    /** Starts a new term of ownership. The back-off is kept, since flapping spans epochs. */
    void reset() {
        if (context.activeNanos - lastFailbackNanos > STABLE_DELAY_COUNT * context.options.preferredOwnerDelayNanos()) {
            backoffShift = Math.max(0, backoffShift - 1);
        }
        target = null;
        sampledIndex = 0;
        stalledIndex = 0;
        lastBestRound = context.rounds.getStartedRound();
        lastBestNanos = context.activeNanos;
        failbackOffsetNanos = UNKNOWN_OFFSET;
        healthySinceNanos = context.activeNanos;
    }

    boolean isActive() {
        return target != null;
    }

    void update(FollowerProgress[] followers, boolean isConfigurationCommitted) {
        long activeNanos = context.activeNanos;
        if (target != null && activeNanos >= abortNanos) {
            target = null;
            nextAttemptNanos = activeNanos + (context.isShuttingDown ? 0 : 4 * timeoutNanos);
        }
        if (target == null && activeNanos >= nextAttemptNanos) {
            target = selectTarget(followers, isConfigurationCommitted);
            abortNanos = activeNanos + timeoutNanos;
            nextSignalNanos = activeNanos;
            if (target != null) {
                context.penalty.recordHandover();
            }
        }
    }

    /** Returns whether to tell {@code follower} to campaign now. */
    boolean takeCampaignSignal(FollowerProgress follower) {
        long lastIndex = context.log.getLastIndex();
        if (target == null
                || target.nodeId != follower.nodeId
                || follower.getVerifiedMatchIndex() < lastIndex
                || (context.log.getAppliedIndex() < lastIndex
                        && !context.host.isStateMissing()
                        && !context.host.isApplyBlocked())
                || context.activeNanos < nextSignalNanos) {
            return false;
        }
        nextSignalNanos = context.activeNanos + context.options.heartbeatNanos();
        return true;
    }

    private @Nullable FollowerProgress selectTarget(FollowerProgress[] followers, boolean isConfigurationCommitted) {
        Configuration configuration = context.getConfiguration();
        Membership membership = context.getMembership();
        boolean isLeaving = configuration.isJoint()
                && isConfigurationCommitted
                && !configuration.hasRemainingVoter(context.getOwnMask());
        boolean canFailBack = !configuration.isJoint() && membership.targetVersion() >= configuration.getVersion();
        FollowerProgress best = null;
        for (FollowerProgress follower : followers) {
            if (!configuration.hasRemainingVoter(follower.getMask())) {
                continue;
            }
            if (follower.nodeId == membership.preferredOwnerId()
                    && (isLeaving ? canReplaceOwner(follower) : canFailBack && takeFailbackAttempt(follower))) {
                return follower;
            }
            if (follower.canTakeOver() && (best == null || isBetterTarget(follower, best))) {
                best = follower;
            }
        }
        if (best == null || !context.penalty.isOutrankedBy(best.getPenalty(), combinePenalties(followers))) {
            lastBestRound = context.rounds.getStartedRound();
            lastBestNanos = context.activeNanos;
        } else if (best.getEchoedRound() < lastBestRound) {
            // Over a slow link, the follower's report is older than the change of the owner's penalty.
            lastBestNanos = context.activeNanos;
        }
        // When a third node fails, the owner can notice it before the follower has reported the same.
        boolean isOutranked = context.activeNanos - lastBestNanos > timeoutNanos / 2;
        boolean isOutpaced = best != null && isOutpacedBy(best);
        return context.isShuttingDown || isLeaving || isOutpaced || isOutranked ? best : null;
    }

    /** A node that has just joined reports a penalty until its iterations are short. */
    private boolean canReplaceOwner(FollowerProgress preferred) {
        return preferred.canTakeOver()
                && preferred.getPenalty() <= context.penalty.getCurrentValue()
                && !preferred.stallsMoreThanOwner();
    }

    /** While all disks are slow, a follower is ahead now and then, but it does not sync new entries promptly. */
    private boolean isOutpacedBy(FollowerProgress follower) {
        long activeNanos = context.activeNanos;
        if (!context.writes.isStalled()) {
            stalledIndex = 0;
            return false;
        }
        if (stalledIndex > 0 && activeNanos < stallCheckNanos) {
            return false;
        }
        boolean isOutpaced = stalledIndex > context.log.getDurableIndex()
                && follower.getVerifiedMatchIndex() >= stalledIndex
                && activeNanos < stallCheckNanos + timeoutNanos / 4;
        stalledIndex = context.log.getLastIndex();
        stallCheckNanos = activeNanos + timeoutNanos / 4;
        return isOutpaced;
    }

    private static boolean isBetterTarget(FollowerProgress follower, FollowerProgress other) {
        return follower.getPenalty() == other.getPenalty()
                ? follower.getVerifiedMatchIndex() > other.getVerifiedMatchIndex()
                : follower.getPenalty() < other.getPenalty();
    }

    private boolean takeFailbackAttempt(FollowerProgress preferred) {
        long activeNanos = context.activeNanos;
        long elapsedNanos = activeNanos - lastCheckNanos;
        lastCheckNanos = activeNanos;
        if (preferred.getVerifiedMatchIndex() >= sampledIndex) {
            sampledIndex = context.log.getLastIndex();
            sampledNanos = activeNanos;
        }
        if (!canReplaceOwner(preferred) || activeNanos - sampledNanos > timeoutNanos / 2) {
            failbackOffsetNanos = UNKNOWN_OFFSET;
            healthySinceNanos = Math.min(activeNanos, healthySinceNanos + (1 + UNHEALTHY_TIME_WEIGHT) * elapsedNanos);
            return false;
        }
        long delayNanos = context.options.preferredOwnerDelayNanos();
        if (activeNanos - lastFailbackNanos > delayNanos << (backoffShift + 2)) {
            backoffShift = 0;
        }
        if (failbackOffsetNanos == UNKNOWN_OFFSET) {
            failbackOffsetNanos = context.host.getFailbackOffsetNanos();
        }
        if (activeNanos - healthySinceNanos < (delayNanos << backoffShift) + failbackOffsetNanos) {
            return false;
        }
        backoffShift = Math.min(MAX_BACKOFF_SHIFT, backoffShift + 1);
        lastFailbackNanos = activeNanos;
        healthySinceNanos = activeNanos;
        return true;
    }

    private static int combinePenalties(FollowerProgress[] followers) {
        int penaltyBits = 0;
        for (FollowerProgress follower : followers) {
            penaltyBits |= follower.getPenalty();
        }
        return penaltyBits;
    }
}
