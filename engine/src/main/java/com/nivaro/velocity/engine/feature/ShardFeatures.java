package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.SourceProofs;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;

/** Both roles of a shard for feature sets: it receives appends that name one, and answers queries for secondary keys. */
public final class ShardFeatures {
    private final FeatureCalls calls;
    private final KeyQueryResponder responder;

    /** {@code incarnation} is a random number that tells this run's messages from an earlier run's. */
    public ShardFeatures(ShardContext context, SourceProofs proofs, ReplicaLookup replicas, long incarnation) {
        calls = new FeatureCalls(context, replicas, incarnation);
        responder = new KeyQueryResponder(context, proofs, replicas);
    }

    /**
     * Returns the request that the write path must handle in place of {@code request}. That is the same one unless it is an
     * append with a feature set. {@code body} is not advanced.
     *
     * @throws VelocityException if the schema of {@code state} does not serve the set yet
     */
    public Request beginCall(
            FrameType type, int partition, PartitionState state, Request request, ByteReader body, long arrivalNanos) {
        ByteReader append = AppendBody.findBody(type, body);
        return append != null && AppendBody.hasFlag(append, RequestFlags.HAS_FEATURES)
                ? calls.beginCall(partition, state, request, append, arrivalNanos)
                : request;
    }

    public void receiveQueries(int fromNodeId, int partition, ByteReader body) {
        responder.receiveQueries(fromNodeId, partition, body);
    }

    public void receiveReturnedQueries(ByteReader body) {
        calls.receiveReturnedQueries(body);
    }

    public void receiveValues(ByteReader body) {
        calls.receiveValues(body);
    }

    /** Does the work that precedes the polls of the replicas, and returns the next deadline. */
    public long beginPoll(long nowNanos) {
        responder.answerHeldQueries(nowNanos);
        return responder.answerQueries(nowNanos);
    }

    /** Does the work that follows the polls of the replicas, and returns the next deadline. */
    public long endPoll(long nowNanos) {
        responder.answerHeldQueries(nowNanos);
        return calls.poll(nowNanos);
    }
}
