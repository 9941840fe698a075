package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.SortedEntries;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The entries of one key in one column, from one sort key up to but excluding another. Immutable. */
public final class EntryRange {
    private static final long[] MIN_SORT_KEY = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};
    private static final long[] MAX_SORT_KEY = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
    private static final int BYTES_PER_COST_UNIT = 64;

    public static final EntryRange ALL = new EntryRange(MIN_SORT_KEY, MAX_SORT_KEY);

    /**
     * The result of {@link #encodeEntries}.
     *
     * @param cost the number of visited entries, of which one with a long text counts several times
     * @param remainder ends with the last present entry, so that a growing key is finished too
     */
    public record Slice(
            EntryRange range, int cost, @Nullable EntryRange remainder) {}

    private final long[] start;
    private final long[] end;

    private EntryRange(long[] start, long[] end) {
        this.start = start;
        this.end = end;
    }

    public static EntryRange read(ByteReader reader) {
        return reader.readBoolean() ? new EntryRange(readSortKey(reader), readSortKey(reader)) : ALL;
    }

    public void write(ByteWriter writer) {
        boolean isBounded = !Arrays.equals(end, MAX_SORT_KEY);
        writer.writeBoolean(isBounded);
        if (isBounded) {
            Arrays.stream(start).forEach(writer::writeLong);
            Arrays.stream(end).forEach(writer::writeLong);
        }
    }

    /**
     * Writes the first entries of this range whose time exceeds {@code cutoff}, until their cost reaches {@code maxCost}.
     * The bytes do not depend on how the table was built or restored.
     */
    public Slice encodeEntries(EntryCursor entries, long cutoff, int maxCost, ByteWriter writer) {
        long[] sortKey = MIN_SORT_KEY.clone();
        sortKey[0] = cutoff + 1;
        int cost = 0;
        for (boolean hasEntry = entries.trySeekEntry(start[0] > cutoff ? start : sortKey);
                hasEntry;
                hasEntry = entries.tryAdvance()) {
            entries.copySortKey(sortKey);
            if (sortKey[0] >= end[0] && Arrays.compare(sortKey, end) >= 0) {
                break;
            }
            if (cost >= maxCost) {
                long[] remainderEnd = Arrays.equals(end, MAX_SORT_KEY) ? computeEnd(entries) : end;
                return new Slice(new EntryRange(start, sortKey), cost, new EntryRange(sortKey, remainderEnd));
            }
            int previousSize = writer.getSize();
            entries.writeSignificantEntry(writer);
            cost += entries.getEntryCost() + (writer.getSize() - previousSize) / BYTES_PER_COST_UNIT;
        }
        return new Slice(this, cost, null);
    }

    /** Returns a sort key just above that of the last entry. */
    private static long[] computeEnd(EntryCursor entries) {
        long[] sortKey = MIN_SORT_KEY.clone();
        entries.seekLastEntry();
        entries.copySortKey(sortKey);
        SortedEntries.tryIncrementSortKey(sortKey);
        return sortKey;
    }

    private static long[] readSortKey(ByteReader reader) {
        return new long[] {reader.readLong(), reader.readLong(), reader.readLong()};
    }
}
