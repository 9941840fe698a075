package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Reads the entries of one key in one column, by rising sort key. A sort key has three longs, of which the first is the time. */
public interface EntryCursor extends AutoCloseable {
    /** Returns the work per entry, relative to that of reading one from a tree. */
    default int getEntryCost() {
        return 1;
    }

    /** Selects the first entry whose sort key is at least {@code sortKey}, and returns whether there is one. */
    boolean trySeekEntry(long[] sortKey);

    boolean tryAdvance();

    void seekLastEntry();

    /** Overwrites as many longs of {@code sortKey} as the column uses. */
    void copySortKey(long[] sortKey);

    /** Writes the entry as a snapshot does, unless it is equivalent to no entry. */
    void writeSignificantEntry(ByteWriter writer);

    @Override
    void close();
}
