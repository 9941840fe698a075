package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/** Lists of each stream's number of outcomes at one offset. A list lacks the streams that were added later. */
final class OutcomeCounts {
    private OutcomeCounts() {}

    static long getCount(List<Long> counts, int streamId) {
        return streamId < counts.size() ? counts.get(streamId) : 0;
    }

    static List<Long> read(ByteReader reader) {
        return reader.readList(ByteReader::readVarLong);
    }

    static ByteWriter write(List<Long> counts, ByteWriter writer) {
        return writer.writeList(counts, (count, out) -> out.writeVarLong(count));
    }
}
