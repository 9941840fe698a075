package com.nivaro.velocity.raft;

import java.util.ArrayDeque;

/**
 * Numbered ReadIndex rounds. A round is proven when a majority has been seen in one epoch after its start, and
 * confirmed when the owner's commit index at that time has been applied here.
 */
final class FreshnessRounds {
    /** Rounds whose start is remembered. The proof of an older round is ignored. */
    private static final int HISTORY_SIZE = 1024;

    private static final int MAX_UNAPPLIED_PROOFS = 256;

    private record Proof(long round, long startNanos, long readIndex) {}

    private final RaftOptions options;
    private final long[] startNanosByRound = new long[HISTORY_SIZE];
    private final ArrayDeque<Proof> unappliedProofs = new ArrayDeque<>();
    private long requestedRound;
    private long startedRound;
    private long provenRound;
    private long confirmedRound;
    private long freshInstantNanos = RaftReplica.NEVER;
    private long earliestStartNanos;
    private long backgroundStartNanos;

    FreshnessRounds(RaftOptions options, long nowNanos) {
        this.options = options;
        earliestStartNanos = nowNanos;
        backgroundStartNanos = nowNanos;
    }

    long requestRound() {
        requestedRound = startedRound + 1;
        return requestedRound;
    }

    long getStartedRound() {
        return startedRound;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    long getFreshInstantNanos() {
        return freshInstantNanos;
    }

    /** Returns when the next round that needs messages of its own is due. */
    long getDeadlineNanos() {
        return requestedRound > startedRound ? earliestStartNanos : backgroundStartNanos;
    }

    /** Starts a round if a read asks for one or a heartbeat interval has passed, and returns whether it did. */
    boolean startDueRound(long nowNanos) {
        if (nowNanos < getDeadlineNanos()) {
            return false;
        }
        backgroundStartNanos = nowNanos + options.heartbeatNanos();
        startRound(nowNanos);
        return true;
    }

    /** Starts a round that rides on a message that is sent anyway. It does not delay a round that a read asks for. */
    void startPiggybackedRound(long nowNanos) {
        boolean isIntervalOver = nowNanos - startNanosByRound[getSlot(startedRound)] >= options.roundIntervalNanos();
        if (isIntervalOver && requestedRound <= startedRound) {
            startNanosByRound[getSlot(++startedRound)] = nowNanos;
        }
    }

    /** Makes the next round due now, because the replica has a new owner. */
    void expedite(long nowNanos) {
        backgroundStartNanos = nowNanos;
    }

    void recordProof(long round, long readIndex) {
        if (round <= provenRound || round > startedRound || round <= startedRound - HISTORY_SIZE) {
            return;
        }
        provenRound = round;
        if (unappliedProofs.size() == MAX_UNAPPLIED_PROOFS) {
            unappliedProofs.removeLast();
        }
        unappliedProofs.addLast(new Proof(round, startNanosByRound[getSlot(round)], readIndex));
    }

    void confirmProofs(long appliedIndex) {
        while (!unappliedProofs.isEmpty() && unappliedProofs.getFirst().readIndex() <= appliedIndex) {
            Proof proof = unappliedProofs.removeFirst();
            confirmedRound = proof.round();
            freshInstantNanos = proof.startNanos();
        }
    }

    private void startRound(long nowNanos) {
        earliestStartNanos = nowNanos + options.roundIntervalNanos();
        startNanosByRound[getSlot(++startedRound)] = nowNanos;
    }

    private static int getSlot(long round) {
        return (int) (round & (HISTORY_SIZE - 1));
    }
}
