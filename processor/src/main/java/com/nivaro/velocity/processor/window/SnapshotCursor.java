package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * One pass over the entries of an {@link AggregateTable}, in small slices between which the table may change. It
 * writes every entry that stays in the table from before the first slice until after the last.
 */
public final class SnapshotCursor {
    /** A slice ends with the entry that takes it to this size. */
    private static final int MAX_SLICE_BYTES = 1024;

    private final AggregateTable table;
    private final WindowKey key = new WindowKey();

    /** The keys of one segment, copied because the index changes. */
    private final ByteWriter segmentKeys = new ByteWriter();

    private final ByteReader pendingKeys = new ByteReader();

    /** The first entry that has not been written, if {@link #isKeyIncomplete}. */
    private final long[] nextEntry = new long[3];

    private boolean isKeyIncomplete;
    private long nextPosition;

    public SnapshotCursor(AggregateTable table) {
        this.table = table;
    }

    public boolean isFinished() {
        return !isKeyIncomplete && !pendingKeys.hasRemaining() && nextPosition == SegmentDirectory.POSITION_COUNT;
    }

    /**
     * Does one step of an unfinished pass. If it returns true, it has written a key, the {@code var} {@code tableIndex}
     * and entries for {@link AggregateTable#restoreEntries}; otherwise nothing.
     */
    public boolean writeSlice(int tableIndex, long logTime, ByteWriter writer) {
        long cutoff = table.getCutoff(logTime);
        if (!isKeyIncomplete) {
            if (!pendingKeys.hasRemaining()) {
                segmentKeys.clear();
                nextPosition = table.trees.getKeys().copySegmentKeys(nextPosition, segmentKeys);
                pendingKeys.wrap(segmentKeys.getArray(), 0, segmentKeys.getSize());
                return false;
            }
            int hash = pendingKeys.readInt();
            int length = pendingKeys.readVarInt();
            key.wrap(hash, pendingKeys.getArray(), pendingKeys.skipBytes(length), length);
            Arrays.fill(nextEntry, Long.MIN_VALUE);
            nextEntry[0] = cutoff + 1;
        }
        isKeyIncomplete = false;
        if (!table.trees.tryOpenKey(key, cutoff)) {
            return false;
        }
        writer.writeBytes(key.array, key.offset, key.length).writeVarLong(tableIndex);
        int endSize = writer.getSize() + MAX_SLICE_BYTES;
        long entry = table.entries.findCeiling(nextEntry);
        for (; entry != NONE && writer.getSize() < endSize; entry = table.entries.findNext(entry)) {
            table.writeValue(entry, writer.writeVarLong(getWord(entry, 0)));
        }
        if (entry != NONE) {
            isKeyIncomplete = true;
            table.entries.copySortKey(entry, nextEntry);
        }
        table.trees.closeUnchanged();
        return true;
    }
}
