package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.UUID;

/**
 * One part of a partition's history. A restore and an accepted data loss each start a timeline, which continues a prefix
 * of the previous one.
 *
 * @param id the id of a cluster, for the timeline that its creation or restore has started; otherwise random
 * @param inheritedCount the length of that prefix: an offset, or a number of outcomes
 */
public record Timeline(UUID id, long inheritedCount) {
    /** Stands for the id of the cluster, which partitions do not know. */
    public static final UUID CURRENT_CLUSTER = new UUID(0, 0);

    /** Reads the timelines of a partition of {@code clusterId}, oldest first. */
    public static List<Timeline> readList(ByteReader reader, UUID clusterId) {
        List<Timeline> timelines = reader.readList(in -> {
            UUID id = readId(in);
            return new Timeline(id.equals(CURRENT_CLUSTER) ? clusterId : id, in.readVarLong());
        });
        if (timelines.isEmpty()) {
            throw new MalformedDataException("the list of timelines is empty");
        }
        return timelines;
    }

    public static UUID readId(ByteReader reader) {
        return new UUID(reader.readLong(), reader.readLong());
    }

    public static ByteWriter writeId(UUID id, ByteWriter writer) {
        return writer.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
    }

    public void write(ByteWriter writer) {
        writeId(id, writer).writeVarLong(inheritedCount);
    }
}
