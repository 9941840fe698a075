package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * One pass over the entries of an {@link AggregateTable}, in small slices between which the table may change. It
 * writes every entry that stays in the table from before the first slice until after the last.
 *
 * <p>It visits the records from the highest id down, because a key only ever moves to a lower id.
 */
public final class SnapshotCursor {
    /** A slice ends with the entry that takes it to this size. */
    private static final int MAX_SLICE_BYTES = 1024;

    private static final int PREFETCHED_RECORD_COUNT = 32;
    private static final int NOT_STARTED = -1;

    private final AggregateTable table;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The first entry that has not been written, if {@link #isKeyIncomplete}. */
    private final long[] nextEntry = new long[3];

    private boolean isKeyIncomplete;
    private int id = NOT_STARTED;

    /** The roots of the records down to this id have been prefetched. */
    private int prefetchedId = Integer.MAX_VALUE;

    public SnapshotCursor(AggregateTable table) {
        this.table = table;
    }

    public boolean isFinished() {
        return id == RecordPool.NO_ID;
    }

    /**
     * Does one step of an unfinished pass. If it returns true, it has written a key, the {@code var} {@code tableIndex}
     * and entries for {@link AggregateTable#restoreEntries}; otherwise nothing.
     */
    public boolean writeSlice(int tableIndex, long logTime, ByteWriter writer) {
        if (!table.hasTrees()) {
            id = RecordPool.NO_ID;
            return false;
        }
        long cutoff = table.getCutoff(logTime);
        RecordPool records = table.trees.getKeys().getRecords();
        if (!isKeyIncomplete) {
            id = records.findPreviousId(id == NOT_STARTED ? RecordPool.getFirstId(records.getPageLimit()) : id);
            Arrays.fill(nextEntry, Long.MIN_VALUE);
            nextEntry[0] = cutoff + 1;
        }
        isKeyIncomplete = false;
        if (!records.hasAddress(id)) {
            return false;
        }
        if (id < prefetchedId) {
            prefetchRoots(records);
        }
        if (!table.trees.getKeys().hasKey(id) || !table.trees.tryOpenRecord(id, cutoff)) {
            return false;
        }
        KeyRecord.writeKey(records.getAddress(id), writer);
        writer.writeVarLong(tableIndex);
        isKeyIncomplete = !table.writeEntries(nextEntry, writer.getSize() + MAX_SLICE_BYTES, writer);
        table.trees.closeUnchanged();
        return true;
    }

    private void prefetchRoots(RecordPool records) {
        int next = id;
        for (int count = 0; count < PREFETCHED_RECORD_COUNT && next != RecordPool.NO_ID; count++) {
            table.trees.prefetchRoot(next, prefetcher);
            prefetchedId = next;
            next = records.findPreviousId(next);
        }
        prefetcher.drainQueue();
    }
}
