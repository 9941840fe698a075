package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteReader;

/**
 * A destination's reply to delta batches.
 *
 * @param deliveredSequence the last delta that the destination has committed
 * @param refused whether a batch was dropped, so that the source must send again from {@code deliveredSequence}
 * @param ownerNodeId the destination's owner as the replying replica knows it
 */
record DeltaAcknowledgement(int destination, long deliveredSequence, boolean refused, int ownerNodeId) {
    static DeltaAcknowledgement read(ShardContext context, ByteReader reader) {
        return new DeltaAcknowledgement(
                context.readPartition(reader), reader.readVarLong(), reader.readBoolean(), reader.readVarInt());
    }

    void send(PeerMessenger messenger, int nodeId, int source) {
        messenger
                .beginMessage(PeerMessageType.DELTA_ACKNOWLEDGEMENT, nodeId, source)
                .writeVarLong(destination)
                .writeVarLong(deliveredSequence)
                .writeBoolean(refused)
                .writeVarLong(ownerNodeId);
        messenger.endMessage();
    }
}
