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
 * @param restoreOrigin omitted at the end of a buffer if it is {@link RestoreOrigin#NONE}
 */
public record ServiceHistory(
        long metadataTimeline, long highestTimeline, List<Integer> unservedPartitions, RestoreOrigin restoreOrigin) {
    public static final ServiceHistory INITIAL = new ServiceHistory(0, 0, List.of(), RestoreOrigin.NONE);

    public static ServiceHistory createRestored(int partitionCount, RestoreOrigin origin) {
        return new ServiceHistory(
                0, 0, IntStream.range(0, partitionCount).boxed().toList(), origin);
    }

    static ServiceHistory read(ByteReader reader) {
        return new ServiceHistory(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(ByteReader::readVarInt),
                reader.hasRemaining() ? RestoreOrigin.read(reader) : RestoreOrigin.NONE);
    }

    void write(ByteWriter writer, boolean endsBuffer) {
        writer.writeVarLong(metadataTimeline)
                .writeVarLong(highestTimeline)
                .writeList(unservedPartitions, (partition, out) -> out.writeVarLong(partition));
        if (!endsBuffer || !restoreOrigin.equals(RestoreOrigin.NONE)) {
            restoreOrigin.write(writer);
        }
    }

    public ServiceHistory withRestoreOrigin(RestoreOrigin origin) {
        return new ServiceHistory(metadataTimeline, highestTimeline, unservedPartitions, origin);
    }

    /** Returns an epoch whose timeline the next accepted data loss of any group must exceed. */
    public long getReachedEpoch() {
        return highestTimeline * Timelines.EPOCHS_PER_TIMELINE;
    }
}
