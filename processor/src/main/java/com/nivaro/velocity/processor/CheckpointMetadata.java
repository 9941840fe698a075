package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;

/**
 * The format of the state that is neither a record nor a window input: a {@code u8} format version, the identity of the
 * partition and of its schema, and then each component's own section.
 */
record CheckpointMetadata(Schema schema, int partition, int partitionCount) {
    private static final int VERSION = 1;

    byte[] encodeState(PartitionComponents components) {
        ByteWriter metadata = new ByteWriter(1024).writeByte(VERSION);
        metadata.writeVarLong(partition).writeVarLong(partitionCount);
        metadata.writeVarLong(schema.getVersion()).writeLong(schema.getFingerprint());
        components.progress().writeCheckpoint(metadata);
        components.digest().writeCheckpoint(metadata);
        components.feed().writeCheckpoint(metadata);
        components.inbox().writeCheckpoint(metadata);
        components.outbox().writeCheckpoint(metadata);
        return metadata.toByteArray();
    }

    void restoreState(byte[] encoded, PartitionComponents components) {
        ByteReader metadata = FormatVersions.readVersion(new ByteReader(encoded), VERSION, "checkpoint metadata");
        int storedPartition = metadata.readVarInt();
        int storedPartitionCount = metadata.readVarInt();
        if (storedPartition != partition || storedPartitionCount != partitionCount) {
            throw new IllegalStateException("the checkpoint is of partition %d of %d, but expected partition %d of %d"
                    .formatted(storedPartition, storedPartitionCount, partition, partitionCount));
        }
        if (metadata.readVarLong() != schema.getVersion() || metadata.readLong() != schema.getFingerprint()) {
            throw new IllegalStateException(
                    "the checkpoint of partition=%d was written with another schema; restore the original schema file"
                            .formatted(partition));
        }
        components.progress().restoreCheckpoint(metadata);
        components.digest().restoreCheckpoint(metadata);
        components.feed().restoreCheckpoint(metadata);
        components.inbox().restoreCheckpoint(metadata);
        components.outbox().restoreCheckpoint(metadata);
        metadata.requireEnd();
    }
}
