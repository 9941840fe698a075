package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.concurrent.TimeUnit;

/** Tells whether the writes ahead of a new one take too long to commit, as behind a slow disk or link. */
final class LogBacklog {
    /** Commits within this time are no backlog. */
    private static final long MAX_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** This much is always admitted. If each commit is slow whatever its size, refusals would only shrink the entries. */
    private static final int MIN_REFUSED_WEIGHT = 256;

    private final RaftReplica raft;
    private final DrainRate drainRate = new DrainRate();

    /** The entry whose commit is being timed. */
    private long timedIndex;

    private long timedStartNanos;
    private long lastCommitNanos;

    LogBacklog(RaftReplica raft) {
        this.raft = raft;
    }

    void update(long nowNanos) {
        long appliedIndex = raft.getAppliedIndex();
        if (appliedIndex >= timedIndex) {
            lastCommitNanos = appliedIndex < raft.getLastIndex() && timedIndex > 0 ? nowNanos - timedStartNanos : 0;
            timedIndex = appliedIndex < raft.getLastIndex() ? raft.getLastIndex() : 0;
            timedStartNanos = nowNanos;
        }
        drainRate.update(Math.max(lastCommitNanos, nowNanos - timedStartNanos) > MAX_COMMIT_NANOS, nowNanos);
    }

    void recordApplied(int weight) {
        drainRate.recordDrained(weight);
    }

    /** Returns whether {@code request} would wait for more than half of its timeout behind {@code pendingWeight}. */
    boolean isTooLongFor(Request request, int pendingWeight) {
        return pendingWeight >= MIN_REFUSED_WEIGHT
                && drainRate.estimateNanos(pendingWeight) > (request.deadlineNanos() - request.startNanos()) / 2;
    }
}
