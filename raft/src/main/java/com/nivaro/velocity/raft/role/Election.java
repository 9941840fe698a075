package com.nivaro.velocity.raft.role;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.Vote;
import com.nivaro.velocity.raft.message.Message.VoteRequest;
import com.nivaro.velocity.raft.quorum.Configuration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Detects a silent owner, campaigns with PreVote, and grants votes. Messages passed in are of the current epoch. Only a
 * voter campaigns, and its configuration cannot change once it has voted. A learner votes if asked: its log may be behind.
 */
public final class Election {
    private static final long NO_EPOCH = -1;

    /** The other follower usually suspects the owner a moment later. The interval doubles up to that of heartbeats. */
    private static final long FIRST_RETRANSMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** For how long the PreVote request of a replica that yields to this one counts as its PreVote. */
    private static final long YIELD_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** After a stall of the whole network, the owner's reply can arrive this much later than another voter's. */
    private static final long STALL_END_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Covers the time between the two followers' suspicions, and the exchange of their requests. */
    private static final long LOG_FREEZE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ReplicaContext context;
    private long ownerContactNanos;
    private long timeoutDeadlineNanos;
    private long retransmitNanos;
    private long retransmitIntervalNanos;
    private boolean isOwnerSuspected;

    /** The suspicion of the owner does not count until then, because another voter was suspected too. */
    private long stallEndNanos;

    private boolean isPreVoting;
    private long preVoteStartNanos;

    /** Ids instead of a mask, because a replica that suspects its owner still takes that owner's configurations. */
    private final Set<Integer> preVoterIds = new HashSet<>();

    private int yieldingNodeId = NO_NODE;
    private long yieldExpiryNanos;
    private boolean isVoteUnsynced;

    /** The epoch in which this replica voted for itself. Late votes still count after it has returned to PreVote. */
    private long campaignEpoch = NO_EPOCH;

    private int voteMask;
    private int excludedMask;

    // The highest shared index of this campaign's votes, and its voter.
    private long sharedIndex;
    private int sharingMask;

    public Election(ReplicaContext context) {
        this.context = context;
        startTimer();
    }

    /** Starts the first timeout of a verified replica, which lets the preferred owner win. */
    public void startTimer() {
        resetTimeout();
        if (context.getOwnerNodeId() == NO_NODE && getRank() == 0) {
            timeoutDeadlineNanos = context.activeNanos;
        } else if (context.getEpoch() == 0) {
            timeoutDeadlineNanos += 2 * context.options.electionTimeoutNanos();
        }
    }

    public boolean isCampaigning() {
        return isPreVoting || campaignEpoch == context.getEpoch();
    }

    public boolean hasWon() {
        return campaignEpoch == context.getEpoch()
                && context.isHardStateDurable()
                && !context.checkpoints.isFetching()
                && context.getConfiguration().isMajority(voteMask & ~excludedMask);
    }

    /**
     * Commits what the winner and a voter hold of the preceding epoch, if that has committed before. No epoch lies between, so every later owner has
     * those entries, and the new one need not wait for a commit of its own ({@code journal/design/faster-elections.md}).
     */
    public void commitSharedEntries() {
        RaftLog log = context.log;
        Configuration configuration = context.getConfiguration();
        if (sharedIndex > log.getCommitIndex()
                && sharedIndex <= log.getDurableIndex()
                && log.getPosition(log.getCommitIndex()).epoch() == campaignEpoch - 1
                && log.configurations.getLatestIndex() <= log.getCommitIndex()
                && !configuration.isJoint()
                && configuration.isCommitQuorum(context.getOwnMask() | (sharingMask & ~excludedMask))) {
            log.advanceCommitIndex(sharedIndex);
        }
    }

    /** Spares the voter that has fewer entries than the winner the round trip of a rejection. */
    void shareVoterPosition(OwnerRole owner) {
        if (sharedIndex > 0 && sharingMask != 0) {
            owner.startStream(sharingMask, new LogPosition(sharedIndex, campaignEpoch - 1));
        }
    }

    public void stopCampaign() {
        isOwnerSuspected = false;
        isPreVoting = false;
        yieldingNodeId = NO_NODE;
        isVoteUnsynced = false;
        campaignEpoch = NO_EPOCH;
        resetTimeout();
    }

    /** The messages of a suspected owner end no PreVote, because they also arrive from one that hears nothing. */
    public void onOwnerContact() {
        ownerContactNanos = context.activeNanos;
        if (isOwnerSuspected) {
            resetTimeout();
        } else {
            stopCampaign();
        }
    }

    /**
     * Returns whether to drop the owner's entries, as a lossy link would. If both logs grew during the PreVote, each follower
     * would find its own the better one, and the first campaign would fail.
     */
    public boolean freezesLog() {
        return isOwnerSuspected && isPreVoting && context.activeNanos < preVoteStartNanos + LOG_FREEZE_NANOS;
    }

    public void suspectOwner() {
        isOwnerSuspected = true;
    }

    /** Forgets the owner, and starts a PreVote at the next poll. */
    public void expireTimeout() {
        timeoutDeadlineNanos = context.activeNanos;
        isOwnerSuspected = false;
        isVoteUnsynced = false;
        context.setOwner(NO_NODE);
    }

    /** Discounts the vote of {@code peerId} in this epoch, also if it is still in transit. */
    public void excludeVoter(int peerId) {
        excludedMask |= context.getConfiguration().getMask(peerId);
    }

    /** Runs the timers of a replica that is not the owner, and returns the delay until the next. */
    public long poll() {
        long activeNanos = context.activeNanos;
        if (isVoteUnsynced) {
            // A vote counts only once it is durable, so the timeout starts then.
            resetTimeout();
            isVoteUnsynced = !context.isHardStateDurable();
        }
        if (activeNanos >= timeoutDeadlineNanos) {
            expireTimeout();
        } else if (isOwnerSuspected) {
            isOwnerSuspected = context.host.isSuspected(context.getOwnerNodeId());
            isPreVoting &= blamesOwner();
        }
        if ((activeNanos >= timeoutDeadlineNanos || blamesOwner())
                && !isPreVoting
                && context.canCampaign()
                && context.isHardStateDurable()) {
            isPreVoting = true;
            preVoteStartNanos = activeNanos;
            preVoterIds.clear();
            retransmitNanos = activeNanos;
            retransmitIntervalNanos = FIRST_RETRANSMIT_NANOS;
        }
        isPreVoting &= context.canCampaign();
        if (isPreVoting && hasPreVoteMajority()) {
            startCampaign();
        }
        if (isCampaigning() && activeNanos >= retransmitNanos) {
            retransmitNanos = activeNanos + retransmitIntervalNanos;
            retransmitIntervalNanos = Math.min(2 * retransmitIntervalNanos, context.options.heartbeatNanos());
            VoteRequest request = new VoteRequest(
                    context.getEpoch(), isPreVoting, context.incarnation, getRank(), context.log.getLastPosition());
            for (int voterId : context.getConfiguration().getVoterIds()) {
                if (voterId != context.nodeId) {
                    context.send(voterId, request);
                }
            }
        }
        long delayNanos = timeoutDeadlineNanos > activeNanos
                ? timeoutDeadlineNanos - activeNanos
                : context.options.heartbeatNanos();
        if (isOwnerSuspected && !isPreVoting) {
            return Math.min(delayNanos, FIRST_RETRANSMIT_NANOS);
        }
        return isPreVoting && retransmitNanos > activeNanos
                ? Math.min(delayNanos, retransmitNanos - activeNanos)
                : delayNanos;
    }

    /** Enters the next epoch as a candidate. Requests go out while the replica syncs its own vote; {@link #hasWon} waits for that. */
    public void startCampaign() {
        stopCampaign();
        campaignEpoch = context.getEpoch() + 1;
        voteMask = context.getOwnMask();
        excludedMask = 0;
        sharedIndex = 0;
        retransmitNanos = context.activeNanos;
        retransmitIntervalNanos = context.options.heartbeatNanos();
        saveVote(campaignEpoch, context.nodeId);
        context.setOwner(NO_NODE);
    }

    public void receiveVoteRequest(int candidateId, VoteRequest request) {
        if (request.isPreVote() && candidateId == context.getOwnerNodeId()) {
            // The owner has stepped down or restarted.
            expireTimeout();
        }
        if (!context.isVerified) {
            return;
        }
        if (request.isPreVote()) {
            answerPreVote(candidateId, request);
            return;
        }
        int votedFor = context.getHardState().votedFor();
        if ((votedFor == NO_NODE || votedFor == candidateId)
                && !context.log.getLastPosition().isAfter(request.last())) {
            if (votedFor == NO_NODE) {
                stopCampaign();
                saveVote(context.getEpoch(), candidateId);
            }
            context.sendWhenDurable(
                    candidateId, new Vote(context.getEpoch(), false, request.incarnation(), findSharedIndex(request)));
        } else if (context.getOwnerNodeId() == NO_NODE && dependsOnOwnVote(candidateId)) {
            // This epoch can have no owner, so nothing is gained by waiting for the timeout.
            expireTimeout();
        }
    }

    public void receiveVote(int voterId, Vote vote) {
        if (vote.candidateIncarnation() != context.incarnation) {
            return;
        }
        if (vote.isPreVote()) {
            preVoterIds.add(voterId);
        } else if (campaignEpoch == vote.epoch()) {
            voteMask |= context.getConfiguration().getMask(voterId);
            if (vote.sharedIndex() > sharedIndex) {
                sharedIndex = vote.sharedIndex();
                sharingMask = context.getConfiguration().getMask(voterId);
            }
        }
    }

    /** The log of {@code request} is at least as up to date as this replica's. */
    private long findSharedIndex(VoteRequest request) {
        LogPosition last = context.log.getLastPosition();
        return last.epoch() == request.epoch() - 1
                        && context.host.getFeatureGate().isActive(Feature.SHARED_INDEX_IN_VOTES)
                ? last.index()
                : 0;
    }

    private void answerPreVote(int candidateId, VoteRequest request) {
        LogPosition last = context.log.getLastPosition();
        // Of two replicas that start a PreVote together, only one proceeds, so that the vote does not split.
        // Their maps may differ, so each states its own rank.
        boolean outranksCandidate = last.equals(request.last())
                && (getRank() == request.rank() ? context.nodeId < candidateId : getRank() < request.rank());
        if ((outranksCandidate || last.isAfter(request.last())) && !context.host.isSuspected(candidateId)) {
            // The candidate has lost the owner and would grant this replica's PreVote, so asking it would only take
            // time.
            yieldingNodeId = candidateId;
            yieldExpiryNanos = context.activeNanos + YIELD_VALIDITY_NANOS;
        }
        if (hasLiveOwner() || !context.isHardStateDurable()) {
            return;
        }
        if (last.isAfter(request.last())) {
            // A removed voter asks until its replica is deleted, and must not shorten the timeout. A campaign has
            // failed if
            // the only other running voter has not followed it.
            if (isCampaigning()
                    ? !isPreVoting && dependsOnOwnVote(candidateId)
                    : context.getConfiguration().getMask(candidateId) != 0) {
                expireTimeout();
            }
        } else if (!outranksCandidate || !(isPreVoting || (blamesOwner() && context.canCampaign()))) {
            context.send(candidateId, new Vote(context.getEpoch(), true, request.incarnation(), 0));
        }
    }

    /** Returns whether the owner is the only suspected voter. Otherwise the fault is probably this node's or everyone's. */
    private boolean blamesOwner() {
        if (!isOwnerSuspected) {
            return false;
        }
        for (int voterId : context.getConfiguration().getVoterIds()) {
            if (voterId != context.getOwnerNodeId() && context.host.isSuspected(voterId)) {
                stallEndNanos = context.activeNanos + STALL_END_NANOS;
            }
        }
        return context.activeNanos >= stallEndNanos;
    }

    private boolean hasPreVoteMajority() {
        int mask = context.getOwnMask();
        for (int voterId : context.getConfiguration().getVoterIds()) {
            boolean yields = voterId == yieldingNodeId && context.activeNanos < yieldExpiryNanos;
            mask |= yields || preVoterIds.contains(voterId)
                    ? context.getConfiguration().getMask(voterId)
                    : 0;
        }
        return context.getConfiguration().isMajority(mask);
    }

    private boolean hasLiveOwner() {
        int ownerNodeId = context.getOwnerNodeId();
        return ownerNodeId == context.nodeId
                || (ownerNodeId != NO_NODE
                        && !blamesOwner()
                        && context.activeNanos - ownerContactNanos < context.electionBackoff.getTimeoutNanos() / 2);
    }

    /** Returns whether {@code candidateId} is running, and the other running voters are no majority without this one. */
    private boolean dependsOnOwnVote(int candidateId) {
        int mask = 0;
        for (int voterId : context.getConfiguration().getVoterIds()) {
            if (voterId != context.nodeId && !context.host.isSuspected(voterId)) {
                mask |= context.getConfiguration().getMask(voterId);
            }
        }
        return (mask & context.getConfiguration().getMask(candidateId)) != 0
                && !context.getConfiguration().isMajority(mask);
    }

    private void saveVote(long epoch, int candidateId) {
        context.saveHardState(new HardState(epoch, candidateId, false));
        isVoteUnsynced = true;
    }

    private int getRank() {
        int rank = context.getConfiguration()
                .getRank(context.nodeId, context.getMembership().preferredOwnerId());
        return context.host.reversesSuccessors() && (rank == 1 || rank == 2) ? 3 - rank : rank;
    }

    private void resetTimeout() {
        long baseNanos = context.electionBackoff.getTimeoutNanos();
        long staggerNanos = getRank() * baseNanos * 3 / 20 + context.random.nextLong(baseNanos / 10);
        timeoutDeadlineNanos = context.activeNanos + baseNanos + staggerNanos;
    }
}
