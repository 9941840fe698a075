package com.nivaro.velocity.raft.role;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.message.Message.Vote;
import com.nivaro.velocity.raft.message.Message.VoteRequest;

/**
 * Detects a silent owner, campaigns with PreVote, and grants votes. Messages passed in are of the current epoch. Only a
 * voter campaigns, and its configuration cannot change meanwhile. A learner votes if asked: its log may be behind.
 */
public final class Election {
    private static final long NO_EPOCH = -1;

    private final ReplicaContext context;
    private long ownerContactNanos;
    private long timeoutDeadlineNanos;
    private long retransmitNanos;
    private boolean isPreVoting;
    private int preVoteMask;
    private boolean isVoteUnsynced;

    /** The epoch in which this replica voted for itself. Late votes still count after it has returned to PreVote. */
    private long campaignEpoch = NO_EPOCH;

    private int voteMask;
    private int excludedMask;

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

    public void stopCampaign() {
        isPreVoting = false;
        isVoteUnsynced = false;
        campaignEpoch = NO_EPOCH;
        resetTimeout();
    }

    public void onOwnerContact() {
        ownerContactNanos = context.activeNanos;
        stopCampaign();
    }

    /** Forgets the owner, and starts a PreVote at the next poll. */
    public void expireTimeout() {
        timeoutDeadlineNanos = context.activeNanos;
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
            // No peer learns of a vote before it is durable, so the timeout starts then.
            resetTimeout();
            isVoteUnsynced = !context.isHardStateDurable();
        }
        if (activeNanos >= timeoutDeadlineNanos) {
            context.setOwner(NO_NODE);
            if (!isPreVoting && context.canCampaign() && context.isHardStateDurable()) {
                isPreVoting = true;
                preVoteMask = context.getOwnMask();
                retransmitNanos = activeNanos;
            }
        }
        isPreVoting &= context.canCampaign();
        if (isPreVoting && context.getConfiguration().isMajority(preVoteMask)) {
            startCampaign();
        }
        if (isCampaigning() && activeNanos >= retransmitNanos && context.isHardStateDurable()) {
            retransmitNanos = activeNanos + context.options.heartbeatNanos();
            VoteRequest request = new VoteRequest(
                    context.getEpoch(), isPreVoting, context.incarnation, getRank(), context.log.getLastPosition());
            for (int voterId : context.getConfiguration().getVoterIds()) {
                if (voterId != context.nodeId) {
                    context.send(voterId, request);
                }
            }
        }
        return timeoutDeadlineNanos > activeNanos
                ? timeoutDeadlineNanos - activeNanos
                : context.options.heartbeatNanos();
    }

    /** Enters the next epoch as a candidate. Requests go out once the replica's own vote is durable. */
    public void startCampaign() {
        stopCampaign();
        campaignEpoch = context.getEpoch() + 1;
        voteMask = context.getOwnMask();
        excludedMask = 0;
        retransmitNanos = context.activeNanos;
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
            context.sendWhenDurable(candidateId, new Vote(context.getEpoch(), false, request.incarnation()));
        }
    }

    public void receiveVote(int voterId, Vote vote) {
        if (vote.candidateIncarnation() != context.incarnation) {
            return;
        }
        int mask = context.getConfiguration().getMask(voterId);
        if (vote.isPreVote()) {
            preVoteMask |= mask;
        } else if (campaignEpoch == vote.epoch()) {
            voteMask |= mask;
        }
    }

    private void answerPreVote(int candidateId, VoteRequest request) {
        int ownerNodeId = context.getOwnerNodeId();
        boolean hasLiveOwner = ownerNodeId == context.nodeId
                || (ownerNodeId != NO_NODE
                        && context.activeNanos - ownerContactNanos < context.electionBackoff.getTimeoutNanos() / 2);
        if (hasLiveOwner || !context.isHardStateDurable()) {
            return;
        }
        LogPosition last = context.log.getLastPosition();
        if (last.isAfter(request.last())) {
            // A removed voter asks until its replica is deleted, and must not shorten the timeout.
            if (!isCampaigning() && context.getConfiguration().getMask(candidateId) != 0) {
                expireTimeout();
            }
            return;
        }
        // Of two replicas that start a PreVote together, only one proceeds, so that the vote does not split.
        // Their maps may differ, so each states its own rank.
        boolean outranksCandidate = isPreVoting
                && last.equals(request.last())
                && (getRank() == request.rank() ? context.nodeId < candidateId : getRank() < request.rank());
        if (!outranksCandidate) {
            context.send(candidateId, new Vote(context.getEpoch(), true, request.incarnation()));
        }
    }

    private void saveVote(long epoch, int candidateId) {
        context.saveHardState(new HardState(epoch, candidateId, false));
        isVoteUnsynced = true;
    }

    private int getRank() {
        return context.getConfiguration()
                .getRank(context.nodeId, context.getMembership().preferredOwnerId());
    }

    private void resetTimeout() {
        long baseNanos = context.electionBackoff.getTimeoutNanos();
        long staggerNanos = getRank() * baseNanos * 3 / 20 + context.random.nextLong(baseNanos / 10);
        timeoutDeadlineNanos = context.activeNanos + baseNanos + staggerNanos;
    }
}
