package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * Compares the last run that a destination has applied with its source's, so that the deltas of a diverged replica are
 * found even if no further run follows ({@code journal/bugs/divergence/deltas-of-a-diverged-source.md}).
 */
final class ChecksumComparison {
    private static final int TRIMS_PER_COMPARISON = 10;

    private final ShardContext context;
    private final int partition;
    private final ReplicaState replicaState;
    private final SourceNodes sourceNodes;
    private long nextSendNanos;

    ChecksumComparison(
            ShardContext context, int partition, ReplicaState replicaState, SourceNodes sourceNodes, long nowNanos) {
        this.context = context;
        this.partition = partition;
        this.replicaState = replicaState;
        this.sourceNodes = sourceNodes;
        nextSendNanos = nowNanos;
    }

    /** On a destination's owner, sends its checksum to each source if that is due. */
    void sendChecksums(long nowNanos) {
        if (nowNanos < nextSendNanos) {
            return;
        }
        nextSendNanos = nowNanos + TRIMS_PER_COMPARISON * DeltaIntervals.getTrimNanos(context.getLayout());
        Inbox inbox = replicaState.getState().getInbox();
        for (int source = 0; source < context.getLayout().getPartitionCount(); source++) {
            int nodeId = sourceNodes.findSender(source, nowNanos);
            if (inbox.getDeliveredChecksum(source) != DeltaRun.NO_CHECKSUM
                    && nodeId != NodeAddress.NO_NODE
                    && context.messenger().isWritable(nodeId)) {
                context.messenger()
                        .beginMessage(PeerMessageType.DELIVERED_CHECKSUM, nodeId, source)
                        .writeVarLong(partition)
                        .writeVarLong(inbox.getDeliveredSequence(source))
                        .writeVarLong(inbox.getDeliveredOffset(source))
                        .writeInt(inbox.getDeliveredChecksum(source));
                context.messenger().endMessage();
            }
        }
    }

    /**
     * On a source, consumes a {@link PeerMessageType#DELIVERED_CHECKSUM}. Each mismatch renews the label, because a
     * destination that has applied too many deltas skips as many later ones.
     */
    void receiveChecksum(int fromNodeId, ByteReader body) {
        int destination = context.readPartition(body);
        long sequence = body.readCounter();
        long sourceOffset = body.readCounter();
        if (replicaState
                .getState()
                .getOutbox()
                .contradictsDelivery(destination, sequence, sourceOffset, body.readInt())) {
            replicaState.getSuspectDeltaReporter().sendReport(fromNodeId, destination);
        }
    }
}
