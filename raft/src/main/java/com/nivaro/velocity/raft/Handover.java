package com.nivaro.velocity.raft;

import org.jspecify.annotations.Nullable;

/**
 * Decides when the owner passes ownership on: at shutdown, when its disk stalls, when it leaves the voters, and when the preferred owner is healthy
 * again. The owner stops proposing, answers what it has proposed, and tells the target to campaign.
 */
final class Handover {
    /** Small, because uneven ownership costs more than a handover, and any short lag restarts the delay. */
    private static final int MAX_BACKOFF_SHIFT = 3;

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
    private long lastReturnNanos;
    private int backoffShift;

    Handover(ReplicaContext context) {
        this.context = context;
        timeoutNanos = context.options.electionTimeoutNanos();
    }

    /** Starts a new term of ownership. The back-off is kept, since flapping spans epochs. */
    void reset() {
        target = null;
        sampledIndex = 0;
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
        }
    }

    /** Returns whether to tell {@code follower} to campaign now. */
    boolean takeCampaignSignal(FollowerProgress follower) {
        long lastIndex = context.log.getLastIndex();
        if (target == null
                || target.nodeId != follower.nodeId
                || follower.getVerifiedMatchIndex() < lastIndex
                || context.log.getAppliedIndex() < lastIndex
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
        boolean canReturn = !configuration.isJoint() && membership.targetVersion() >= configuration.getVersion();
        FollowerProgress best = null;
        for (FollowerProgress follower : followers) {
            if (!configuration.hasRemainingVoter(follower.getMask())) {
                continue;
            }
            if (follower.nodeId == membership.preferredOwnerId()
                    && (isLeaving ? follower.canTakeOver() : canReturn && takeReturnAttempt(follower))) {
                return follower;
            }
            if (follower.canTakeOver()
                    && (best == null || follower.getVerifiedMatchIndex() > best.getVerifiedMatchIndex())) {
                best = follower;
            }
        }
        boolean isOutpaced = best != null
                && context.writes.isStalled()
                && best.getVerifiedMatchIndex() > context.log.getDurableIndex();
        return context.isShuttingDown || isLeaving || isOutpaced ? best : null;
    }

    private boolean takeReturnAttempt(FollowerProgress preferred) {
        long activeNanos = context.activeNanos;
        if (preferred.getVerifiedMatchIndex() >= sampledIndex) {
            sampledIndex = context.log.getLastIndex();
            sampledNanos = activeNanos;
        }
        if (!preferred.canTakeOver() || activeNanos - sampledNanos > timeoutNanos / 2) {
            healthySinceNanos = activeNanos;
            return false;
        }
        long delayNanos = context.options.preferredOwnerDelayNanos();
        if (activeNanos - lastReturnNanos > delayNanos << (backoffShift + 2)) {
            backoffShift = 0;
        }
        if (activeNanos - healthySinceNanos < delayNanos << backoffShift) {
            return false;
        }
        backoffShift = Math.min(MAX_BACKOFF_SHIFT, backoffShift + 1);
        lastReturnNanos = activeNanos;
        healthySinceNanos = activeNanos;
        return true;
    }
}
