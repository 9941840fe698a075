package com.nivaro.velocity.protocol;

import java.util.List;

/**
 * A node's answer to a client's {@link Hello}.
 *
 * @param owners the known owners of the partitions on the connection's shard
 * @param hashKeys for the streams on which the client has a role; empty if the cluster has no secret
 */
public record Welcome(
        int nodeId,
        int shardCount,
        ClusterLayout layout,
        SchemaDescriptor schema,
        List<PartitionOwner> owners,
        List<HashKey> hashKeys) {
    public static Welcome read(ByteReader reader) {
        return new Welcome(
                reader.readVarInt(),
                reader.readVarInt(),
                ClusterLayout.read(reader),
                SchemaDescriptor.read(reader),
                reader.readList(PartitionOwner::read),
                reader.readList(HashKey::read));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(nodeId).writeVarLong(shardCount);
        layout.write(writer);
        schema.write(writer);
        writer.writeList(owners, PartitionOwner::write).writeList(hashKeys, HashKey::write);
    }
}
