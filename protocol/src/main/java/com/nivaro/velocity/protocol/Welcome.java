package com.nivaro.velocity.protocol;

import java.util.List;

/**
 * A node's answer to a client's {@link Hello}.
 *
 * @param owners the known owners of the partitions on the connection's shard
 */
public record Welcome(
        int nodeId, int shardCount, ClusterLayout layout, SchemaDescriptor schema, List<PartitionOwner> owners) {
    public static Welcome read(ByteReader reader) {
        return new Welcome(
                reader.readVarInt(),
                reader.readVarInt(),
                ClusterLayout.read(reader),
                SchemaDescriptor.read(reader),
                reader.readList(PartitionOwner::read));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(nodeId).writeVarLong(shardCount);
        layout.write(writer);
        schema.write(writer);
        writer.writeList(owners, PartitionOwner::write);
    }
}
