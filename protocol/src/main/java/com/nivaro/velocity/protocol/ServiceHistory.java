package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the metadata remembers of the groups, for when they lose their disks.
 *
 * @param metadataTimeline the {@linkplain Timelines timeline} in which the metadata group has committed this state
 * @param highestTimeline the highest in which any group has had an owner
 * @param unservedPartitions those that have had no owner since the cluster was restored from a backup
 */
public record ServiceHistory(long metadataTimeline, long highestTimeline, List<Integer> unservedPartitions) {
    public static final ServiceHistory INITIAL = new ServiceHistory(0, 0, List.of());

    public static ServiceHistory createRestored(int partitionCount) {
        return new ServiceHistory(
                0, 0, IntStream.range(0, partitionCount).boxed().toList());
    }

    static ServiceHistory read(ByteReader reader) {
        return new ServiceHistory(reader.readVarLong(), reader.readVarLong(), reader.readList(ByteReader::readVarInt));
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(metadataTimeline)
                .writeVarLong(highestTimeline)
                .writeList(unservedPartitions, (partition, out) -> out.writeVarLong(partition));
    }

    /** Returns an epoch whose timeline the next accepted data loss of any group must exceed. */
    public long getReachedEpoch() {
        return highestTimeline * Timelines.EPOCHS_PER_TIMELINE;
    }
}
