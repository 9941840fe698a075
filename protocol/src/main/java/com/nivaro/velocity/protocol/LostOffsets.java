package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Comparator;
import java.util.List;

/** The offsets that a partition has skipped after an election, a restart or accepted data loss. A token with one of them names a lost write. */
public record LostOffsets(List<Range> ranges) {
    public static final LostOffsets NONE = new LostOffsets(List.of());

    /** The offsets strictly between {@code keptOffset} and {@code nextOffset}. */
    public record Range(long keptOffset, long nextOffset) {}

    public LostOffsets {
        ranges = ranges.stream()
                .distinct()
                .sorted(Comparator.comparingLong(Range::nextOffset))
                .toList();
    }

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
        // Most tokens are newer than every range, and end the loop at once.
        for (int index = ranges.size() - 1; index >= 0 && offset < ranges.get(index).nextOffset; index--) {
            if (offset > ranges.get(index).keptOffset) {
                return true;
            }
        }
        return false;
    }
}
