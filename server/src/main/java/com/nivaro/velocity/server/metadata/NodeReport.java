package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node sends to the replicas of the metadata group, several times per second.
 *
 * @param storedLevels the feature levels in the node's durable copy of the metadata
 * @param stateVersion the version of the newest metadata that the node has
 * @param newerSchema a compiled revision that one of the node's shards has and its metadata lacks, or null
 */
record NodeReport(
        int shardCount,
        List<ReplicaReport> replicas,
        FeatureRange supportedLevels,
        FeatureLevels storedLevels,
        DiskReport disk,
        MemoryReport memory,
        long stateVersion,
        @Nullable SchemaSource newerSchema) {
    static NodeReport read(ByteReader reader) {
        int shardCount = reader.readVarInt();
        if (shardCount < 1 || shardCount > Limits.MAX_PARTITION_COUNT) {
            throw new MalformedDataException(
                    "shard_count=%s is outside 1 to %s".formatted(shardCount, Limits.MAX_PARTITION_COUNT));
        }
        return new NodeReport(
                shardCount,
                reader.readList(ReplicaReport::read),
                FeatureRange.read(reader),
                FeatureLevels.read(reader),
                DiskReport.read(reader),
                MemoryReport.read(reader),
                reader.readVarLong(),
                reader.readBoolean() ? SchemaSource.read(reader) : null);
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(shardCount).writeList(replicas, ReplicaReport::write);
        supportedLevels.write(writer);
        storedLevels.write(writer);
        disk.write(writer);
        memory.write(writer);
        writer.writeVarLong(stateVersion).writeBoolean(newerSchema != null);
        if (newerSchema != null) {
            newerSchema.write(writer);
        }
    }
}
