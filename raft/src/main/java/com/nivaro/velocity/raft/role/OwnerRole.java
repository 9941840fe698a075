package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.raft.context.OwnershipPenalty;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import com.nivaro.velocity.raft.message.Message.Append;
import com.nivaro.velocity.raft.quorum.Configuration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The owner of one epoch: it replicates entries, commits them, proves freshness rounds and changes the voters. */
public final class OwnerRole implements Role {
    private final ReplicaContext context;
    private final RaftLog log;
    private final Handover handover;
    private final MembershipChange membershipChange;
    private final long epochStartIndex;

    /** The other voters and the learners. */
    private FollowerProgress[] followers = new FollowerProgress[0];

    private int ownMask;
    private long provenRound;

    /** No further round is proven before this index is committed. */
    private long readBarrierIndex;

    /** The durable index that followers are told. They can commit up to here before this replica does. */
    private long announcedIndex;

    public OwnerRole(ReplicaContext context, Handover handover) {
        this.context = context;
        this.handover = handover;
        log = context.log;
        membershipChange = new MembershipChange(context);
        updateFollowers();
        handover.reset();
        epochStartIndex = log.getLastIndex() + 1;
        log.append(new LogEntry(epochStartIndex, context.getEpoch(), new byte[] {EntryType.EPOCH_START}));
    }

    /** After a handover all earlier entries are applied, so commands need not wait for the epoch's first commit. */
    public boolean canPropose() {
        return log.getAppliedIndex() >= epochStartIndex - 1 && !handover.isActive() && !context.host.isStateMissing();
    }

    /** Follows a change of the configuration or the map. */
    public void updateFollowers() {
        ownMask = context.getOwnMask();
        followers = context.listPeerIds().stream()
                .map(peerId -> {
                    FollowerProgress follower = findFollower(peerId);
                    return follower != null ? follower : new FollowerProgress(context, peerId);
                })
                .toArray(FollowerProgress[]::new);
        for (FollowerProgress follower : followers) {
            follower.updateMask();
        }
    }

    /** Sends the voter with {@code voterMask} the entries after {@code last}, as if it had rejected a message. */
    void startStream(int voterMask, LogPosition last) {
        for (FollowerProgress follower : followers) {
            if (follower.getMask() == voterMask) {
                follower.restartStream(last);
            }
        }
    }

    public void receiveAcknowledgement(int nodeId, Acknowledgement acknowledgement) {
        FollowerProgress follower = findFollower(nodeId);
        if (follower != null) {
            follower.receiveAcknowledgement(acknowledgement);
        }
    }

    /**
     * Drops what earlier incarnations of {@code nodeId} acknowledged. Returns whether it is provably a learner: this
     * replica was still the owner after {@code nonce} arrived, and no configuration that can take effect has that voter.
     */
    public boolean receiveNonce(int nodeId, long nonce) {
        FollowerProgress follower = findFollower(nodeId);
        if (follower == null) {
            return false;
        }
        long nonceRound = follower.receiveNonce(nonce);
        return follower.getMask() == 0 && isConfigurationCommitted() && provenRound >= nonceRound;
    }

    /** Returns whether the voters other than {@code nodeId} are all current, and can do without it for a while, or it serves nothing anyway. */
    public boolean canSpareFollower(int nodeId) {
        FollowerProgress spared = findFollower(nodeId);
        if (spared != null && OwnershipPenalty.indicatesMissingState(spared.getPenalty())) {
            return true;
        }
        return Arrays.stream(followers)
                .allMatch(follower -> follower.nodeId == nodeId || follower.getMask() == 0 || follower.canTakeOver());
    }

    public String describeMembershipChange() {
        return membershipChange.describeProgress(followers);
    }

    /** CheckQuorum: returns whether a majority of verified replicas has answered within the election timeout. */
    public boolean hasQuorum() {
        int mask = ownMask;
        for (FollowerProgress follower : followers) {
            mask |= follower.getSilenceNanos() <= context.electionBackoff.getTimeoutNanos() ? follower.getMask() : 0;
        }
        return context.getConfiguration().isMajority(mask);
    }

    @Override
    public void advanceCommitIndex() {
        commitIfReplicated(log.getDurableIndex());
        long neededIndex = log.getLastIndex() + 1;
        for (FollowerProgress follower : followers) {
            commitIfReplicated(follower.getVerifiedMatchIndex());
            neededIndex = Math.min(neededIndex, follower.getNeededIndex());
        }
        context.checkpoints.setPeerNeededIndex(neededIndex);
    }

    /** Sends what is due, and returns the next deadline. */
    public long sendAppends() {
        boolean hasCommitted = log.getCommitIndex() >= Math.max(epochStartIndex, readBarrierIndex);
        for (FollowerProgress follower : followers) {
            proveRound(follower.getEchoedRound());
        }
        if (isConfigurationCommitted() && !handover.isActive()) {
            changeMembership();
        }
        Configuration configuration = context.getConfiguration();
        if (hasCommitted) {
            for (FollowerProgress follower : followers) {
                boolean isMajority = !configuration.isJoint() && configuration.isMajority(ownMask | follower.getMask());
                follower.rounds.proveRounds(isMajority, provenRound);
            }
        }
        int flags = context.rounds.startDueRound(context.nowNanos) ? Append.URGENT : 0;
        boolean canFollowersCommit = isConfigurationCommitted() && !configuration.isJoint();
        if (canFollowersCommit) {
            announcedIndex = log.getDurableIndex();
            context.rounds.setAnnouncedIndex(announcedIndex);
        }
        handover.update(followers, isConfigurationCommitted());
        long deadlineNanos = Long.MAX_VALUE;
        for (FollowerProgress follower : followers) {
            int campaignFlag = handover.takeCampaignSignal(follower) ? Append.CAMPAIGN : 0;
            boolean isQuorumWithOwner =
                    canFollowersCommit && configuration.isCommitQuorum(ownMask | follower.getMask());
            deadlineNanos = Math.min(
                    deadlineNanos, follower.sendAppend(flags | campaignFlag, announcedIndex, isQuorumWithOwner));
        }
        if (configuration.isMajority(ownMask)) {
            provenRound = context.rounds.getStartedRound();
        }
        if (hasCommitted) {
            // A round from an earlier epoch can have a higher index, of entries that have been replaced.
            long indexAtStart = Math.min(announcedIndex, context.rounds.getAnnouncedIndex(provenRound));
            context.rounds.recordProof(provenRound, Math.max(log.getCommitIndex(), indexAtStart));
        }
        return deadlineNanos;
    }

    /** Also requires a commit in this epoch, which rules out the uncommitted configurations of earlier owners. */
    private boolean isConfigurationCommitted() {
        return log.getCommitIndex() >= Math.max(epochStartIndex, log.configurations.getLatestIndex());
    }

    public void setReadBarrier() {
        readBarrierIndex = log.getLastIndex();
    }

    private void changeMembership() {
        Configuration next = membershipChange.findNextConfiguration(followers, provenRound);
        if (next != null) {
            log.append(
                    new LogEntry(log.getLastIndex() + 1, context.getEpoch(), ConfigurationEntries.encodePayload(next)));
            updateFollowers();
        }
    }

    private @Nullable FollowerProgress findFollower(int nodeId) {
        for (FollowerProgress follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }

    private void proveRound(long round) {
        if (round <= provenRound) {
            return;
        }
        int mask = ownMask;
        for (FollowerProgress follower : followers) {
            mask |= follower.getEchoedRound() >= round ? follower.getMask() : 0;
        }
        if (context.getConfiguration().isMajority(mask)) {
            provenRound = round;
        }
    }

    private void commitIfReplicated(long index) {
        if (index < epochStartIndex || index <= log.getCommitIndex()) {
            return;
        }
        int mask = log.getDurableIndex() >= index ? ownMask : 0;
        for (FollowerProgress follower : followers) {
            mask |= follower.getVerifiedMatchIndex() >= index ? follower.getMask() : 0;
        }
        if (context.getConfiguration().isCommitQuorum(mask)) {
            log.advanceCommitIndex(index);
        }
    }
}
