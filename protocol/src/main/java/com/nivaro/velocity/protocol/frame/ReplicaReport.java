package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * What a replica tells the metadata group.
 *
 * @param completedTargetVersion the {@code ClusterLayout#getTargetVersion} of the last membership change that the
 *     partition's Raft group has completed
 * @param appliedBytes the size of the log entries that this replica has applied since it started; its rate is the
 *     partition's load
 * @param ownerEpoch the replica's epoch if it is the owner and has applied every entry of earlier epochs, and otherwise 0
 */
public record ReplicaReport(
        int partition, long completedTargetVersion, long appliedBytes, SchemaReadiness schema, long ownerEpoch) {
    public ReplicaReport(int partition, long completedTargetVersion, long appliedBytes) {
        this(partition, completedTargetVersion, appliedBytes, SchemaReadiness.NONE, 0);
    }

    public static ReplicaReport read(ByteReader reader) {
        return new ReplicaReport(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                SchemaReadiness.read(reader),
                reader.readVarLong());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(partition).writeVarLong(completedTargetVersion).writeVarLong(appliedBytes);
        schema.write(writer);
        writer.writeVarLong(ownerEpoch);
    }
}
