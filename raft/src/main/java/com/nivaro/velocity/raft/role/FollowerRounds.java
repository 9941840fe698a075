package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.raft.context.FreshnessRounds;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import java.util.ArrayDeque;

/**
 * The owner's proofs of one follower's freshness rounds. If the two are a majority, a round is proven on arrival. That
 * of a learner, or of a voter in a joint configuration, is proven by the next round of the owner.
 */
final class FollowerRounds {
    private static final int MAX_WAITING_ROUNDS = 32;

    private record WaitingRound(long round, long ownerRound) {}

    private final FreshnessRounds ownerRounds;
    private final ArrayDeque<WaitingRound> waitingRounds = new ArrayDeque<>();
    private long incarnation;
    private long latestRound;
    private long urgentRound;
    private long provenRound;
    private long sentRound;

    FollowerRounds(FreshnessRounds ownerRounds) {
        this.ownerRounds = ownerRounds;
    }

    long getIncarnation() {
        return incarnation;
    }

    void receiveRound(Acknowledgement acknowledgement) {
        if (acknowledgement.incarnation() != incarnation) {
            incarnation = acknowledgement.incarnation();
            latestRound = 0;
            urgentRound = 0;
            provenRound = 0;
            sentRound = 0;
            waitingRounds.clear();
        }
        latestRound = Math.max(latestRound, acknowledgement.followerRound());
        if (acknowledgement.hasFlag(Acknowledgement.URGENT)) {
            urgentRound = Math.max(urgentRound, acknowledgement.followerRound());
        }
    }

    /** Advances the proven round. The owner must have committed in its epoch. */
    void proveRounds(boolean isMajorityWithOwner, long provenOwnerRound) {
        if (isMajorityWithOwner) {
            provenRound = latestRound;
        }
        while (!waitingRounds.isEmpty() && waitingRounds.getFirst().ownerRound() <= provenOwnerRound) {
            provenRound = Math.max(provenRound, waitingRounds.removeFirst().round());
        }
        long queuedRound = waitingRounds.isEmpty() ? 0 : waitingRounds.getLast().round();
        if (latestRound > Math.max(provenRound, queuedRound)) {
            if (waitingRounds.size() == MAX_WAITING_ROUNDS) {
                waitingRounds.removeLast();
            }
            long ownerRound =
                    urgentRound > provenRound ? ownerRounds.requestRound() : ownerRounds.getStartedRound() + 1;
            waitingRounds.addLast(new WaitingRound(latestRound, ownerRound));
        }
    }

    boolean hasProvenRound() {
        return provenRound > 0;
    }

    boolean isAnswerDue() {
        return urgentRound > sentRound && provenRound > sentRound;
    }

    /** Returns the round for a message that carries the current read index. */
    long takeProvenRound() {
        sentRound = provenRound;
        return provenRound;
    }
}
