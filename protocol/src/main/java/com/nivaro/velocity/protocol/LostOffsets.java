package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/** The offsets that a partition has skipped after accepted data loss. A token with one of them names a lost write. */
public record LostOffsets(List<Range> ranges) {
    public static final LostOffsets NONE = new LostOffsets(List.of());

    /** The offsets strictly between {@code keptOffset} and {@code nextOffset}. */
    public record Range(long keptOffset, long nextOffset) {}

    /** For a partition at {@code offset} of which nothing else is known: no earlier timeline counts as kept. */
    public static LostOffsets assumeAllLost(long offset) {
        long nextOffset = Timelines.getBaseOffset(offset);
        return nextOffset == 0 ? NONE : new LostOffsets(List.of(new Range(0, nextOffset)));
    }

    public static LostOffsets read(ByteReader reader) {
        return new LostOffsets(reader.readList(in -> new Range(in.readCounter(), in.readCounter())));
    }

    public void write(ByteWriter writer) {
        writer.writeList(
                ranges, (range, out) -> out.writeVarLong(range.keptOffset).writeVarLong(range.nextOffset));
    }

    public boolean contains(long offset) {
        return !ranges.isEmpty()
                && ranges.stream().anyMatch(range -> offset > range.keptOffset && offset < range.nextOffset);
    }
}
