package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.DeltaBatchHeader;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.RaftReplica;
import org.jspecify.annotations.Nullable;

/**
 * Accepts, relays or refuses the delta batches that reach a replica. A follower relays a batch once, so that deltas get
 * around a cut link between two owners.
 */
record DeltaBatchRouter(ShardContext context, int partition, RaftReplica raft, DeltaAcknowledger acknowledger) {
    /** {@code receiver} is null unless this replica is the owner and can propose a batch now. */
    void routeBatch(
            int fromNodeId,
            boolean relayed,
            ByteReader batch,
            PartitionState state,
            @Nullable DeltaReceiver receiver,
            long nowNanos) {
        DeltaBatchHeader header =
                DeltaBatchHeader.read(new ByteReader(batch.getArray(), batch.getOffset(), batch.getRemaining()));
        if (header.source() >= context.getLayout().getPartitionCount()) {
            throw new MalformedDataException("source partition=%d does not exist".formatted(header.source()));
        }
        int ownerNodeId = raft.getOwnerNodeId();
        boolean accepted;
        if (raft.isOwner()) {
            accepted = receiver != null
                    && header.schemaVersion() <= state.getSchema().getVersion()
                    && receiver.receiveBatch(header, batch, nowNanos);
        } else {
            accepted = !relayed
                    && ownerNodeId != NodeAddress.NO_NODE
                    && context.messenger().isWritable(ownerNodeId);
            if (accepted) {
                context.messenger()
                        .sendMessage(
                                PeerMessageType.RELAYED_DELTA_BATCH,
                                context.config().nodeId(),
                                ownerNodeId,
                                partition,
                                batch);
            }
        }
        if (relayed) {
            return;
        }
        if (accepted) {
            acknowledger.awaitBatch(fromNodeId, header);
        } else {
            new DeltaAcknowledgement(partition, state.getDeliveredSequence(header.source()), true, ownerNodeId)
                    .send(context.messenger(), fromNodeId, header.source());
        }
    }
}
