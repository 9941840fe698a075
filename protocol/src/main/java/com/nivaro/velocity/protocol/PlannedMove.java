package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * A step of a rebalancing plan that has not started: {@code nodeId} takes over its zone's replica of {@code partition},
 * or the partition's ownership.
 *
 * @param shardSlot see {@link ClusterLayout#getShardSlot}; unused for ownership
 */
public record PlannedMove(Kind kind, int partition, int nodeId, int shardSlot) {
    /** What moves. */
    public enum Kind {
        REPLICA,
        OWNERSHIP
    }

    static PlannedMove read(ByteReader reader) {
        return new PlannedMove(
                reader.readBoolean() ? Kind.OWNERSHIP : Kind.REPLICA,
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt());
    }

    void write(ByteWriter writer) {
        writer.writeBoolean(kind == Kind.OWNERSHIP).writeVarLong(partition).writeVarLong(nodeId);
        writer.writeVarLong(shardSlot);
    }
}
