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

    /** A queue that commits within this time holds the writes of a stall, and is not overload yet. */
    private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Much longer than a stall, so that one does not lower the throughput just when it counts. */
    private static final long THROUGHPUT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RaftReplica raft;
    private final DrainRate drainRate = new DrainRate();

    /** The entry whose commit is being timed. */
    private long timedIndex;

    private long timedStartNanos;
    private long lastCommitNanos;

    private long intervalStartNanos;
    private long intervalWeight;
    private long timelyWeight;

    LogBacklog(RaftReplica raft, long nowNanos) {
        this.raft = raft;
        intervalStartNanos = nowNanos;
    }

    void update(long nowNanos) {
        long appliedIndex = raft.getAppliedIndex();
        if (appliedIndex >= timedIndex) {
            lastCommitNanos = appliedIndex < raft.getLastIndex() && timedIndex > 0 ? nowNanos - timedStartNanos : 0;
            timedIndex = appliedIndex < raft.getLastIndex() ? raft.getLastIndex() : 0;
            timedStartNanos = nowNanos;
        }
        drainRate.update(Math.max(lastCommitNanos, nowNanos - timedStartNanos) > MAX_COMMIT_NANOS, nowNanos);
        if (nowNanos - intervalStartNanos >= THROUGHPUT_INTERVAL_NANOS) {
            timelyWeight = intervalWeight * MAX_QUEUEING_NANOS / (nowNanos - intervalStartNanos);
            intervalStartNanos = nowNanos;
            intervalWeight = 0;
        }
    }

    void recordApplied(int weight) {
        drainRate.recordDrained(weight);
        intervalWeight += weight;
    }

    /** Returns the weight that the partition has recently committed in {@link #MAX_QUEUEING_NANOS}. */
    long getTimelyWeight() {
        return timelyWeight;
    }

    /** Returns whether {@code request} would wait for more than half of its timeout behind {@code pendingWeight}. */
    boolean isTooLongFor(Request request, int pendingWeight) {
        return pendingWeight >= MIN_REFUSED_WEIGHT
                && drainRate.estimateNanos(pendingWeight) > (request.deadlineNanos() - request.startNanos()) / 2;
    }
}
