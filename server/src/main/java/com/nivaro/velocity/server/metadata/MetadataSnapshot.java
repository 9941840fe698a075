package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.log.RecoveryPoint;

/**
 * A node's copy of the state, which is also the checkpoint of its replica of the metadata group.
 *
 * @param point the last log entry that {@code state} is known to cover; {@link RecoveryPoint#EMPTY} without a replica
 */
public record MetadataSnapshot(RecoveryPoint point, MetadataState state) {
    public static MetadataSnapshot read(ByteReader reader) {
        return new MetadataSnapshot(
                new RecoveryPoint(reader.readVarLong(), reader.readVarLong(), reader.readSizedBytes()),
                MetadataState.read(reader));
    }

    public void write(ByteWriter writer) {
        state.write(
                writer.writeVarLong(point.index()).writeVarLong(point.epoch()).writeSizedBytes(point.configuration()));
    }
}
