package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.protocol.NodeAddress;
import java.util.concurrent.TimeUnit;

/**
 * Selects the replicas of one source partition that a shard asks for proofs and deltas. Only a current replica answers,
 * so the answers show which one to use, and a connection does not. This zone's replica is always asked. While it is
 * overdue, all others are asked too, and then only the first of them that answers, until that one is overdue as well.
 */
final class SourceSelector {
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A later answer selects nothing, so that a lagging replica does not delay the deltas of all zones. */
    private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long ANSWERED = Long.MAX_VALUE;

    // The first round since the last answer of this zone's replica, of the fallback replica, and of any replica.
    private long zoneUnansweredRound = ANSWERED;
    private long fallbackUnansweredRound = ANSWERED;
    private long unansweredRound = ANSWERED;

    private int fallbackNodeId = NodeAddress.NO_NODE;

    /** Starts the round of the instant {@code round}, and returns whether it needs a replica of another zone. */
    boolean startRound(long round, boolean isZoneReplicaWritable) {
        zoneUnansweredRound = Math.min(zoneUnansweredRound, round);
        unansweredRound = Math.min(unansweredRound, round);
        boolean needsFallback = round - zoneUnansweredRound > ANSWER_TIMEOUT_NANOS || !isZoneReplicaWritable;
        fallbackUnansweredRound = Math.min(fallbackUnansweredRound, round);
        if (!needsFallback || round - fallbackUnansweredRound > ANSWER_TIMEOUT_NANOS) {
            fallbackNodeId = NodeAddress.NO_NODE;
        }
        return needsFallback;
    }

    /** Returns whether a round that needs a replica of another zone asks {@code nodeId}. */
    boolean isFallbackCandidate(int nodeId) {
        return fallbackNodeId == NodeAddress.NO_NODE || fallbackNodeId == nodeId;
    }

    void recordAnswer(int nodeId, boolean isZoneReplica, long round, long nowNanos) {
        unansweredRound = ANSWERED;
        if (nowNanos - round > MAX_ANSWER_DELAY_NANOS) {
            return;
        }
        if (isZoneReplica) {
            zoneUnansweredRound = ANSWERED;
        } else if (isFallbackCandidate(nodeId)) {
            fallbackNodeId = nodeId;
            fallbackUnansweredRound = ANSWERED;
        }
    }

    /** Returns whether no replica has answered since a round that started before {@code nanos}. */
    boolean isUnansweredSince(long nanos) {
        return unansweredRound < nanos;
    }
}
