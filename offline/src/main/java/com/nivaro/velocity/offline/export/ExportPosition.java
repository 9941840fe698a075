package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * How far an export has come.
 *
 * @param writtenOffsets by partition, the offset of the last record in the file
 * @param lastOffsets by partition, the offset at which the export ends
 * @param mergeTime that of the last record in the file
 * @param erasureCount the file has no record of the keys that {@link HistorySource#countErasures} has counted in it
 * @param repairs by partition; empty unless the export has met one and has searched for all
 */
public record ExportPosition(
        long eventCount,
        long decisionCount,
        long[] writtenOffsets,
        long[] lastOffsets,
        long mergeTime,
        long erasureCount,
        List<ClockRepairs> repairs) {
    static ExportPosition createStart(long[] lastOffsets, long erasureCount, List<ClockRepairs> repairs) {
        return new ExportPosition(0, 0, new long[lastOffsets.length], lastOffsets, 0, erasureCount, repairs);
    }

    /** Returns the number of events that {@code file} has from earlier processes. */
    public static long countEvents(TableFile file) {
        byte[] saved = file.findPosition();
        return saved == null ? 0 : decode(saved).eventCount;
    }

    static ExportPosition decode(byte[] encoded) {
        var reader = new ByteReader(encoded);
        long eventCount = reader.readVarLong();
        long decisionCount = reader.readVarLong();
        long[] writtenOffsets = readOffsets(reader);
        long[] lastOffsets = readOffsets(reader);
        // That of release 0.4.0 ends here.
        boolean hasMore = reader.hasRemaining();
        return new ExportPosition(
                eventCount,
                decisionCount,
                writtenOffsets,
                lastOffsets,
                hasMore ? reader.readVarLong() : 0,
                hasMore ? reader.readVarLong() : 0,
                hasMore ? reader.readList(ClockRepairs::read) : List.of());
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarLong(eventCount).writeVarLong(decisionCount);
        for (long[] offsets : List.of(writtenOffsets, lastOffsets)) {
            writer.writeList(Arrays.stream(offsets).boxed().toList(), (offset, list) -> list.writeVarLong(offset));
        }
        return writer.writeVarLong(mergeTime)
                .writeVarLong(erasureCount)
                .writeList(repairs, ClockRepairs::write)
                .toByteArray();
    }

    private static long[] readOffsets(ByteReader reader) {
        return reader.readList(ByteReader::readVarLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
    }
}
