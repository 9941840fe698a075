package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owner's steps toward the target voters: wait until the learners keep up, commit the joint configuration, commit
 * the final one. Each step follows from the log and the map alone, so any later owner continues the change. An owner
 * that is leaving does not take the last step; {@link Handover} passes ownership on.
 */
final class MembershipChange {
    private final ReplicaContext context;
    private final RaftLog log;
    private long confirmedVersion;
    private long requiredRound;

    /** The learners keep up if they reach this commit index without falling behind the owner's stream meanwhile. */
    private long sampledIndex;

    MembershipChange(ReplicaContext context) {
        this.context = context;
        log = context.log;
    }

    /** Returns the configuration to append now, if any. The latest one and an entry of this epoch are committed. */
    @Nullable
    Configuration findNextConfiguration(FollowerProgress[] followers, long provenRound) {
        Configuration current = context.getConfiguration();
        if (current.isJoint()) {
            return current.hasRemainingVoter(context.getOwnMask()) ? current.leaveJoint() : null;
        }
        if (log.configurations.lacksCompletedChange()) {
            // After accepted data loss, a replica that opened this log with an older map assumes that map's voters.
            return current;
        }
        Membership membership = context.getMembership();
        if (membership.targetVersion() <= current.getVersion()) {
            return null;
        }
        // A deposed owner must not put a new version on an outdated configuration: verification relies on versions.
        if (confirmedVersion != membership.targetVersion()) {
            confirmedVersion = membership.targetVersion();
            requiredRound = context.rounds.requestRound();
            sampledIndex = log.getCommitIndex();
        }
        if (findLaggingLearner(followers, 0) != null) {
            sampledIndex = log.getCommitIndex();
        }
        if (provenRound < requiredRound || findLaggingLearner(followers, sampledIndex) != null) {
            return null;
        }
        Configuration next = current.beginChange(membership);
        int liveMask = next.getMask(context.nodeId);
        for (FollowerProgress follower : followers) {
            // The quorum also knows the target, so that verification hears of the change even if this disk is lost.
            boolean isLive = follower.isResponsive() && follower.getTargetVersion() >= next.getVersion();
            liveMask |= isLive ? next.getMask(follower.nodeId) : 0;
        }
        return next.isCommitQuorum(liveMask) ? next : null;
    }

    /** Returns what the change waits for, or an empty string. */
    String describeProgress(FollowerProgress[] followers) {
        FollowerProgress learner = context.getMembership().targetVersion()
                        > context.getConfiguration().getVersion()
                ? findLaggingLearner(followers, sampledIndex)
                : null;
        return learner == null
                ? ""
                : "%s%s, which has %s of %s log entries"
                        .formatted(
                                ShardStatus.MOVE_PROGRESS_PREFIX,
                                learner.nodeId,
                                learner.getNeededIndex() - 1,
                                log.getCommitIndex());
    }

    private @Nullable FollowerProgress findLaggingLearner(FollowerProgress[] followers, long requiredIndex) {
        Membership membership = context.getMembership();
        List<Member> targetVoters = membership.targetVoters();
        for (FollowerProgress follower : followers) {
            // A learner with an older map might yet act on one that tells it to delete its replica.
            boolean isReady = follower.canTakeOver()
                    && follower.getVerifiedMatchIndex() >= requiredIndex
                    && follower.getTargetVersion() >= membership.targetVersion();
            if (follower.getMask() == 0
                    && !isReady
                    && targetVoters.stream().anyMatch(voter -> voter.nodeId() == follower.nodeId)) {
                return follower;
            }
        }
        return null;
    }
}
