package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * Moves deltas and proofs between shards, for all replicas of one shard together. The protocol is described in {@code
 * docs/internals/architecture.md}, and its measurements in {@code journal/design/delta-streams.md}.
 */
public final class ShardDeltas {
    final DeltaPublisher publisher;
    final DeltaSubscriber subscriber;
    final DeltaFetcher fetcher;
    final SourceNodes sourceNodes;

    private final SourceProofs proofs;

    /** {@code incarnation} is a random number that tells this run's messages from an earlier run's. */
    public ShardDeltas(ShardContext context, long incarnation, long nowNanos) {
        proofs = new SourceProofs(context.getLayout().getPartitionCount(), nowNanos);
        sourceNodes = new SourceNodes(context);
        publisher = new DeltaPublisher(context, nowNanos);
        subscriber = new DeltaSubscriber(context, proofs, sourceNodes, incarnation, nowNanos);
        fetcher = new DeltaFetcher(context.messenger(), sourceNodes, context.host(), nowNanos);
    }

    public SourceProofs getProofs() {
        return proofs;
    }

    /** Returns the number of sources of which this node reaches no current replica. */
    public int getUnreachableSourceCount(boolean isOwner) {
        return sourceNodes.getUnreachableSourceCount(isOwner);
    }

    public void receiveRoundRequest(int fromNodeId, ByteReader body, long nowNanos) {
        publisher.receiveRequest(fromNodeId, RoundRequest.read(body, proofs.getSourceCount()), nowNanos);
    }

    public void receiveAnnouncements(int fromNodeId, ByteReader body, long nowNanos) {
        subscriber.receiveAnnouncements(fromNodeId, body, nowNanos);
    }

    /** Sends what is due, after the replicas have been polled. Returns the next deadline. */
    public long poll(long nowNanos) {
        return Math.min(publisher.poll(nowNanos), Math.min(subscriber.poll(nowNanos), fetcher.poll(nowNanos)));
    }
}
