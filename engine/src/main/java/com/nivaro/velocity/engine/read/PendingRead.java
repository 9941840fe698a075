package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read from its arrival until its answer. */
final class PendingRead {
    static final long NO_ROUND = Long.MAX_VALUE;

    final Request request;
    final ReadBounds bounds;
    final PreparedRead prepared;
    final Freshness freshness;
    final int weight;
    final char keyFingerprint;

    /** From then on, a read that allows a partial answer waits for no source, and no read waits for its turn to look up. */
    final long partialAnswerNanos;

    long requiredRound = NO_ROUND;

    /** While it is blocked, no scan checks it earlier. */
    long nextCheckNanos = Long.MIN_VALUE;

    /** The checkpointed value of each record key, valid while no further checkpoint has completed. */
    List<byte @Nullable []> checkpointedRecords = List.of();

    long checkpointIndex = -1;

    /** If positive, its listing had an event that has expired at this time, so it is repeated as of such a log time. */
    long minLogTime;

    /** What its lookup counts against the {@code RecordBudget}. */
    long budgetBytes;

    PendingRead(
            Request request, ReadBounds bounds, PreparedRead prepared, Freshness freshness, int weight, long nowNanos) {
        this.request = request;
        this.bounds = bounds;
        this.prepared = prepared;
        this.freshness = freshness;
        this.weight = weight;
        keyFingerprint = prepared.isSecondaryKey() ? prepared.getKeyFingerprint() : KeyFingerprints.ANY_KEY;
        partialAnswerNanos = nowNanos + (request.deadlineNanos() - nowNanos) / 2;
    }
}
