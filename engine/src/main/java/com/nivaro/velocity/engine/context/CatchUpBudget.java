package com.nivaro.velocity.engine.context;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the time in which the replicas of one shard apply a backlog in one poll, so that its other replicas wait little
 * however many catch up, and whatever an entry costs. They take turns. See {@code journal/design/catch-up.md}.
 */
public final class CatchUpBudget {
    private static final long MIN_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A busy shard gives the backlog this fraction of the time of its other work, so that a catch-up always ends. */
    private static final int LEARNER_DIVISOR = 4;

    /** Voters fall behind in an overload. With less, their backlog would grow until their owners have to stop. */
    private static final int VOTER_DIVISOR = 1;

    /** The other work can have been a pause of the process. */
    private static final long MAX_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long pollStartNanos;
    private long budgetNanos;
    private long spentNanos;
    private long stepStartNanos;
    private boolean hasVoter;

    /** The replicas are polled in the order of their partitions. Those below this one have had their turn. */
    private int firstPartition;

    private int lastPartition;

    public void beginPoll(long nowNanos) {
        boolean wasExhausted = spentNanos > 0 && spentNanos >= budgetNanos;
        // A poll that has left a backlog is followed by no sleep.
        long otherNanos = wasExhausted ? nowNanos - pollStartNanos - spentNanos : 0;
        budgetNanos = Math.clamp(
                otherNanos / (hasVoter ? VOTER_DIVISOR : LEARNER_DIVISOR), MIN_BUDGET_NANOS, MAX_BUDGET_NANOS);
        firstPartition = wasExhausted ? lastPartition + 1 : 0;
        pollStartNanos = nowNanos;
        spentNanos = 0;
        hasVoter = false;
    }

    /** Returns whether the replica may apply one entry of its backlog. {@link #endStep} must then follow. */
    public boolean tryBeginStep(int partition, boolean isVoter, long nowNanos) {
        hasVoter |= isVoter;
        if (partition < firstPartition || spentNanos >= budgetNanos) {
            return false;
        }
        lastPartition = partition;
        stepStartNanos = nowNanos;
        return true;
    }

    public void endStep(long nowNanos) {
        spentNanos += nowNanos - stepStartNanos;
    }
}
