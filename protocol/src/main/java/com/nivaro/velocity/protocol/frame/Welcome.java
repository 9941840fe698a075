package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.util.List;

/**
 * A node's answer to a client's {@link Hello}.
 *
 * @param owners the known owners of the partitions on the connection's shard
 * @param hashings one for each stream; empty if the cluster has no secret
 * @param featureLevel the active one; 0 from a node of release 0.3.0
 */
public record Welcome(
        int nodeId,
        int shardCount,
        ClusterLayout layout,
        SchemaDescriptor schema,
        List<PartitionOwner> owners,
        List<StreamHashing> hashings,
        int featureLevel) {
    public static Welcome read(ByteReader reader) {
        int nodeId = reader.readVarInt();
        int shardCount = reader.readVarInt();
        ClusterLayout layout = ClusterLayout.read(reader);
        SchemaDescriptor schema = SchemaDescriptor.read(reader);
        List<PartitionOwner> owners = reader.readList(PartitionOwner::read);
        List<StreamHashing> hashings = StreamHashing.readAll(reader);
        schema = schema.readTrailer(reader);
        int featureLevel = reader.hasRemaining() ? reader.readVarInt() : 0;
        return new Welcome(nodeId, shardCount, layout, schema.readExtension(reader), owners, hashings, featureLevel);
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(nodeId).writeVarLong(shardCount);
        layout.write(writer);
        schema.write(writer);
        StreamHashing.writeAll(writer.writeList(owners, PartitionOwner::write), hashings);
        schema.writeTrailer(writer);
        schema.writeExtension(writer.writeVarLong(featureLevel));
    }
}
