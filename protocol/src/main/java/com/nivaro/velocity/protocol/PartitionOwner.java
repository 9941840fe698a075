package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The body of {@code FrameType#OWNER_CHANGED}. Of two claims for a partition, the higher {@code epoch} is newer. */
public record PartitionOwner(int partition, int nodeId, long epoch) {
    public static PartitionOwner read(ByteReader reader) {
        return new PartitionOwner(reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(partition).writeVarLong(nodeId).writeVarLong(epoch);
    }
}
