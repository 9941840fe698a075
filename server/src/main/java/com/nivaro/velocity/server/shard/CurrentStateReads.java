package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this node has put into effect everything that the metadata group had committed when a read arrived.
 * Confined to the metadata thread.
 */
final class CurrentStateReads {
    private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

    private final List<PendingRead> reads = new ArrayList<>();

    /** The log index of the state that the shards have been given. */
    private long publishedIndex;

    private static final class PendingRead {
        final RaftReplica raft;
        final long round;
        final long deadlineNanos;
        final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        long requiredIndex = UNKNOWN_INDEX;

        PendingRead(RaftReplica raft, long deadlineNanos) {
            this.raft = raft;
            this.deadlineNanos = deadlineNanos;
            round = raft.requestFreshnessRound();
        }
    }

    void setPublishedIndex(long index) {
        publishedIndex = index;
    }

    /** {@code raft} is null if this node has no replica of the group. */
    CompletableFuture<@Nullable Void> addRead(@Nullable RaftReplica raft, long deadlineNanos) {
        if (raft == null) {
            return CompletableFuture.failedFuture(
                    new VelocityException(ErrorCode.NOT_OWNER, "this node has no replica of the metadata group"));
        }
        reads.add(new PendingRead(raft, deadlineNanos));
        return reads.getLast().result;
    }

    /** Completes the reads that are due, and returns the earliest deadline of the others. */
    long completeReads(long nowNanos) {
        long nextDeadlineNanos = Long.MAX_VALUE;
        for (PendingRead read : reads) {
            if (read.requiredIndex == UNKNOWN_INDEX && read.raft.getConfirmedRound() >= read.round) {
                read.requiredIndex = read.raft.getAppliedIndex();
            }
            if (publishedIndex >= read.requiredIndex) {
                read.result.complete(null);
            } else if (nowNanos >= read.deadlineNanos) {
                read.result.completeExceptionally(new VelocityException(
                        ErrorCode.NO_QUORUM, "no majority of the metadata group has confirmed this node's state"));
            } else {
                nextDeadlineNanos = Math.min(nextDeadlineNanos, read.deadlineNanos);
            }
        }
        reads.removeIf(read -> read.result.isDone());
        return nextDeadlineNanos;
    }
}
