package com.nivaro.velocity.raft;

import com.nivaro.velocity.raft.Message.Append;

/** The owner of one epoch: it replicates entries, commits them and proves freshness rounds. */
final class OwnerRole {
    private final ReplicaContext context;
    private final RaftLog log;
    private final Handover handover;
    private final FollowerProgress[] followers;
    private final long epochStartIndex;

    OwnerRole(ReplicaContext context, Handover handover) {
        this.context = context;
        this.handover = handover;
        log = context.log;
        followers = context.peerIds.stream()
                .map(peerId -> new FollowerProgress(context, peerId))
                .toArray(FollowerProgress[]::new);
        handover.reset();
        epochStartIndex = log.getLastIndex() + 1;
        log.append(new LogEntry(epochStartIndex, context.getEpoch(), new byte[] {EntryType.EPOCH_START}));
    }

    boolean canPropose() {
        return log.getAppliedIndex() >= epochStartIndex && !handover.isActive();
    }

    FollowerProgress getFollower(int nodeId) {
        for (FollowerProgress follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        throw new IllegalStateException("nodeId=%d is not a follower".formatted(nodeId));
    }

    /** CheckQuorum: returns whether a majority of verified replicas has answered within the election timeout. */
    boolean hasQuorum() {
        int mask = context.ownMask;
        for (FollowerProgress follower : followers) {
            mask |= follower.getSilenceNanos() <= context.options.electionTimeoutNanos() ? follower.mask : 0;
        }
        return context.configuration.isMajority(mask);
    }

    void advanceCommitIndex() {
        commitIfReplicated(log.getDurableIndex());
        long neededIndex = log.getLastIndex() + 1;
        for (FollowerProgress follower : followers) {
            commitIfReplicated(follower.getVerifiedMatchIndex());
            neededIndex = Math.min(neededIndex, follower.getNeededIndex());
        }
        context.checkpoints.setPeerNeededIndex(neededIndex);
    }

    /** Sends what is due, and returns the next deadline. */
    long sendAppends() {
        boolean hasCommitted = log.getCommitIndex() >= epochStartIndex;
        int flags = context.rounds.startDueRound(context.nowNanos) ? Append.URGENT : 0;
        handover.update(followers);
        long deadlineNanos = Long.MAX_VALUE;
        // With at most three voters, the owner and any one follower are a majority.
        long provenRound = followers.length == 0 ? context.rounds.getStartedRound() : 0;
        for (FollowerProgress follower : followers) {
            int campaignFlag = handover.takeCampaignSignal(follower) ? Append.CAMPAIGN : 0;
            deadlineNanos = Math.min(deadlineNanos, follower.sendAppend(flags | campaignFlag, hasCommitted));
            provenRound = Math.max(provenRound, follower.getEchoedRound());
        }
        if (hasCommitted) {
            context.rounds.recordProof(provenRound, log.getCommitIndex());
        }
        return deadlineNanos;
    }

    private void commitIfReplicated(long index) {
        if (index < epochStartIndex || index <= log.getCommitIndex()) {
            return;
        }
        int mask = log.getDurableIndex() >= index ? context.ownMask : 0;
        for (FollowerProgress follower : followers) {
            mask |= follower.getVerifiedMatchIndex() >= index ? follower.mask : 0;
        }
        if (context.configuration.isCommitQuorum(mask)) {
            log.advanceCommitIndex(index);
        }
    }
}
