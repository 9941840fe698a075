package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/** Reads copies of entries whose three longs are all part of the sort key. */
final class ArrayCursor implements EntryCursor {
    /** That of copying and sorting an entry. */
    private static final int ENTRY_COST = 16;

    private final long[][] entries;
    private int index;

    /** It sorts {@code entries}. */
    ArrayCursor(long[][] entries) {
        this.entries = entries;
        Arrays.sort(entries, Arrays::compare);
    }

    static void writeEntry(long[] words, int offset, ByteWriter writer) {
        writer.writeVarLong(words[offset]).writeSignedVarLong(words[offset + 1]).writeSignedVarLong(words[offset + 2]);
    }

    @Override
    public int getEntryCost() {
        return ENTRY_COST;
    }

    @Override
    public boolean trySeekEntry(long[] sortKey) {
        int found = Arrays.binarySearch(entries, sortKey, Arrays::compare);
        index = Math.max(found, ~found);
        return index < entries.length;
    }

    @Override
    public boolean tryAdvance() {
        return ++index < entries.length;
    }

    @Override
    public void seekLastEntry() {
        index = entries.length - 1;
    }

    @Override
    public void copySortKey(long[] sortKey) {
        System.arraycopy(entries[index], 0, sortKey, 0, sortKey.length);
    }

    @Override
    public void writeSignificantEntry(ByteWriter writer) {
        writeEntry(entries[index], 0, writer);
    }

    @Override
    public void close() {}
}
