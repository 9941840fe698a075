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
 */
public record ExportPosition(long eventCount, long decisionCount, long[] writtenOffsets, long[] lastOffsets) {
    /** Returns the number of events that {@code file} has from earlier processes. */
    public static long countEvents(TableFile file) {
        byte[] saved = file.findPosition();
        return saved == null ? 0 : decode(saved).eventCount;
    }

    static ExportPosition decode(byte[] encoded) {
        var reader = new ByteReader(encoded);
        return new ExportPosition(reader.readVarLong(), reader.readVarLong(), readOffsets(reader), readOffsets(reader));
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarLong(eventCount).writeVarLong(decisionCount);
        for (long[] offsets : List.of(writtenOffsets, lastOffsets)) {
            writer.writeList(Arrays.stream(offsets).boxed().toList(), (offset, list) -> list.writeVarLong(offset));
        }
        return writer.toByteArray();
    }

    private static long[] readOffsets(ByteReader reader) {
        return reader.readList(ByteReader::readVarLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
    }
}
