package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The first ordinal of a block in a dictionary's file. Interpolating between two of them finds most texts in one read. */
public record Landmark(int pageIndex, int ordinal) {
    static final Landmark START = new Landmark(0, 0);

    private static final int MIN_SPACING_PAGES = 16;

    /** The spacing is the page index divided by this, so the number of landmarks is logarithmic. */
    private static final int SPACING_DIVISOR = 8;

    static Landmark read(ByteReader reader) {
        return new Landmark(reader.readVarInt(), reader.readVarInt());
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(pageIndex).writeVarLong(ordinal);
    }

    /** Returns the lowest page of the next landmark. */
    int getNextPageIndex() {
        return pageIndex + Math.max(MIN_SPACING_PAGES, pageIndex / SPACING_DIVISOR);
    }
}
