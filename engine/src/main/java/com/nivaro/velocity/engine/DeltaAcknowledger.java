package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.DeltaBatchHeader;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.concurrent.TimeUnit;

/** Tells sources which deltas a replica has applied. Applied state is committed, so a follower's word counts too. */
final class DeltaAcknowledger {
    /** Acknowledgements only trim outboxes and detect loss; no request waits for one. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final PeerMessenger messenger;
    private final int partition;

    /** By source: the node that waits for acknowledgements, if any, and the last delta that it has sent. */
    private final int[] senderNodeIds;

    private final long[] awaitedSequences;
    private long nextSendNanos;

    DeltaAcknowledger(ShardContext context, int partition, long nowNanos) {
        this.partition = partition;
        messenger = context.messenger();
        senderNodeIds = new int[context.getLayout().getPartitionCount()];
        awaitedSequences = new long[senderNodeIds.length];
        nextSendNanos = nowNanos;
    }

    /** Acknowledges to {@code nodeId} until the batch is applied. */
    void awaitBatch(int nodeId, DeltaBatchHeader header) {
        senderNodeIds[header.source()] = nodeId;
        awaitedSequences[header.source()] = header.lastSequence();
    }

    /** Sends the acknowledgements that are due, and returns the next deadline. */
    long poll(PartitionState state, int ownerNodeId, long nowNanos) {
        if (nowNanos >= nextSendNanos) {
            nextSendNanos = Shard.getNextMultiple(nowNanos, INTERVAL_NANOS);
            for (int source = 0; source < senderNodeIds.length; source++) {
                if (senderNodeIds[source] != NodeAddress.NO_NODE) {
                    long delivered = state.getDeliveredSequence(source);
                    new DeltaAcknowledgement(partition, delivered, false, ownerNodeId)
                            .send(messenger, senderNodeIds[source], source);
                    if (delivered >= awaitedSequences[source]) {
                        senderNodeIds[source] = NodeAddress.NO_NODE;
                    }
                }
            }
        }
        return nextSendNanos;
    }
}
