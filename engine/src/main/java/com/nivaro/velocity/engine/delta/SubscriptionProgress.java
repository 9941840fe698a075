package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;

/** The progress of one source replica's announcements to one subscriber, and the rounds that it has yet to prove. */
final class SubscriptionProgress {
    static final long NEEDS_SUMMARY = -1;

    /** A power of two that covers the rounds which start during one round trip between zones. */
    private static final int MAX_WAITING_ROUNDS = 16;

    final DeltaSource source;
    final Subscriber subscriber;

    /** The end of the last announcement, or {@link #NEEDS_SUMMARY}. */
    long sentOffset = NEEDS_SUMMARY;

    /** A ring of pairs: a subscriber's round, and a round of the source's replication that started after it. */
    private final long[] waitingRounds = new long[2 * MAX_WAITING_ROUNDS];

    private int head;
    private int waitingCount;

    SubscriptionProgress(DeltaSource source, Subscriber subscriber) {
        this.source = source;
        this.subscriber = subscriber;
    }

    /** The oldest rounds stay when there are too many, so that a replica that always lags still proves some. */
    void addRound(long round, long raftRound) {
        if (waitingCount == MAX_WAITING_ROUNDS
                || (waitingCount > 0 && waitingRounds[getSlot(waitingCount - 1) + 1] == raftRound)) {
            int slot = getSlot(waitingCount - 1);
            waitingRounds[slot] = Math.max(waitingRounds[slot], round);
            waitingRounds[slot + 1] = raftRound;
        } else {
            int slot = getSlot(waitingCount++);
            waitingRounds[slot] = round;
            waitingRounds[slot + 1] = raftRound;
        }
    }

    /** Removes the rounds that are now proven, and returns the highest, or {@link Instants#NEVER}. */
    long takeProvenRound(long confirmedRaftRound) {
        long round = Instants.NEVER;
        while (waitingCount > 0 && waitingRounds[getSlot(0) + 1] <= confirmedRaftRound) {
            round = Math.max(round, waitingRounds[getSlot(0)]);
            head++;
            waitingCount--;
        }
        return round;
    }

    private int getSlot(int index) {
        return 2 * ((head + index) & (MAX_WAITING_ROUNDS - 1));
    }
}
