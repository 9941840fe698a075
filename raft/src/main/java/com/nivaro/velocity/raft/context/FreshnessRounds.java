package com.nivaro.velocity.raft.context;

import java.util.ArrayDeque;

/**
 * Numbered ReadIndex rounds. A round is proven when a majority has been seen in one epoch after its start, and
 * confirmed when everything that any replica can have committed at its start has been applied here.
 */
public final class FreshnessRounds {
    /** The fresh instant before any round is confirmed. */
    public static final long NEVER = Long.MIN_VALUE;

    /** Rounds whose start is remembered. The proof of an older round is ignored. */
    private static final int HISTORY_SIZE = 1024;

    private static final int MAX_UNAPPLIED_PROOFS = 256;

    private record Proof(long round, long startNanos, long readIndex) {}

    private final RaftOptions options;
    private final long[] startNanosByRound = new long[HISTORY_SIZE];
    private final long[] announcedIndexByRound = new long[HISTORY_SIZE];
    private final ArrayDeque<Proof> unappliedProofs = new ArrayDeque<>();
    private long announcedIndex;
    private long requestedRound;
    private long startedRound;
    private long provenRound;
    private long confirmedRound;
    private long freshInstantNanos = NEVER;
    private long earliestStartNanos;
    private long backgroundStartNanos;

    public FreshnessRounds(RaftOptions options, long nowNanos) {
        this.options = options;
        earliestStartNanos = nowNanos;
        backgroundStartNanos = nowNanos;
    }

    public long requestRound() {
        requestedRound = startedRound + 1;
        return requestedRound;
    }

    public long getStartedRound() {
        return startedRound;
    }

    public long getConfirmedRound() {
        return confirmedRound;
    }

    public long getFreshInstantNanos() {
        return freshInstantNanos;
    }

    /** Returns when the next round that needs messages of its own is due. */
    public long getDeadlineNanos() {
        return requestedRound > startedRound ? earliestStartNanos : backgroundStartNanos;
    }

    /** Starts a round if a read asks for one or a heartbeat interval has passed, and returns whether it did. */
    public boolean startDueRound(long nowNanos) {
        if (nowNanos < getDeadlineNanos()) {
            return false;
        }
        // The heartbeats of a node's groups fall due at two common instants, and so share wake-ups and packets.
        backgroundStartNanos =
                nowNanos - Math.floorMod(nowNanos, options.heartbeatNanos() / 2) + options.heartbeatNanos();
        startRound(nowNanos);
        return true;
    }

    /** Starts a round that is piggybacked on another message. It does not delay a round that a read asks for. */
    public void startPiggybackedRound(long nowNanos) {
        boolean isIntervalOver = nowNanos - startNanosByRound[getSlot(startedRound)] >= options.roundIntervalNanos();
        if (isIntervalOver && requestedRound <= startedRound) {
            recordStart(nowNanos);
        }
    }

    /** Makes the next round due now, because the replica has a new owner. */
    void expedite(long nowNanos) {
        backgroundStartNanos = nowNanos;
    }

    /** Sets the durable index that this replica has announced as the owner, for the rounds that start from now on. */
    public void setAnnouncedIndex(long index) {
        announcedIndex = index;
    }

    public long getAnnouncedIndex(long round) {
        return announcedIndexByRound[getSlot(round)];
    }

    public void recordProof(long round, long readIndex) {
        if (round <= provenRound || round > startedRound || round <= startedRound - HISTORY_SIZE) {
            return;
        }
        provenRound = round;
        // A former owner's read index can name entries that were never committed, and must not hold up this proof.
        while (!unappliedProofs.isEmpty() && unappliedProofs.getLast().readIndex() >= readIndex) {
            unappliedProofs.removeLast();
        }
        if (unappliedProofs.size() == MAX_UNAPPLIED_PROOFS) {
            unappliedProofs.removeLast();
        }
        unappliedProofs.addLast(new Proof(round, startNanosByRound[getSlot(round)], readIndex));
    }

    public void confirmProofs(long appliedIndex) {
        while (!unappliedProofs.isEmpty() && unappliedProofs.getFirst().readIndex() <= appliedIndex) {
            Proof proof = unappliedProofs.removeFirst();
            confirmedRound = proof.round();
            freshInstantNanos = proof.startNanos();
        }
    }

    private void startRound(long nowNanos) {
        earliestStartNanos = nowNanos + options.roundIntervalNanos();
        recordStart(nowNanos);
    }

    private void recordStart(long nowNanos) {
        int slot = getSlot(++startedRound);
        startNanosByRound[slot] = nowNanos;
        announcedIndexByRound[slot] = announcedIndex;
    }

    private static int getSlot(long round) {
        return (int) (round & (HISTORY_SIZE - 1));
    }
}
