package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.EntryRange;
import com.nivaro.velocity.processor.window.KeyCursor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Writes {@link Probe}s that cover all windows of this replica under one revision of the schema, in bounded batches. */
final class ProbePass {
    // These bound the size of one batch, and the time that hashing it takes.
    private static final int MAX_BATCH_BYTES = 32 * 1024;
    private static final int MAX_VALUE_COUNT = 8 * 1024;
    private static final int MAX_ENTRY_COST = 32 * 1024;
    private static final int MAX_RECORD_COUNT = 16 * 1024;

    private final PartitionWindows windows;
    private final long revision;
    private final KeyCursor cursor;
    private int windowsIndex;
    private boolean hasSkippedTable;
    private boolean hasWrittenChecksumProbe;
    /** The keys of the sliding totals come first, because their entries move to a table of their column on expiry. */
    private int column = Probe.NO_COLUMN;
    /** The entries of the last key that its batch had no room for. */
    private @Nullable Probe remainder;

    ProbePass(PartitionWindows windows, KeyCursor cursor) {
        this.windows = windows;
        this.cursor = cursor;
        revision = windows.getSchema().getRevision();
        cursor.resetPosition();
    }

    long getRevision() {
        return revision;
    }

    boolean hasSkippedTable() {
        return hasSkippedTable;
    }

    /** Writes the next probes, and returns whether they are the last. */
    boolean writeBatch(long logTime, ByteWriter writer) {
        Batch batch = new Batch(logTime, writer);
        // Log time can have been set back since the previous batch.
        if (remainder != null
                && !Probe.isComparable(
                        windows.getWindows(remainder.getWindowsIndex()).getColumns(), logTime)) {
            hasSkippedTable = true;
            remainder = null;
        }
        if (remainder != null && !batch.addProbe(remainder)) {
            return false;
        }
        for (; windowsIndex < windows.listCurrentWindows().size(); windowsIndex++) {
            ColumnStore columns = windows.getWindows(windowsIndex).getColumns();
            if (!Probe.isComparable(columns, logTime)) {
                hasSkippedTable = true;
                cursor.resetPosition();
            } else if (!batch.addColumns(columns)) {
                return false;
            }
            hasWrittenChecksumProbe = false;
            column = Probe.NO_COLUMN;
        }
        return true;
    }

    private final class Batch {
        private final long logTime;
        private final ByteWriter writer;
        private final int endSize;
        private final ByteWriter entries = new ByteWriter();
        private int remainingValueCount = MAX_VALUE_COUNT;
        private int remainingEntryCost = MAX_ENTRY_COST;

        Batch(long logTime, ByteWriter writer) {
            this.logTime = logTime;
            this.writer = writer;
            endSize = writer.getSize() + MAX_BATCH_BYTES;
        }

        /** Returns whether all remaining keys of {@code columns} were added. */
        boolean addColumns(ColumnStore columns) {
            if (!hasWrittenChecksumProbe) {
                hasWrittenChecksumProbe = true;
                new Probe(windowsIndex, Probe.NO_COLUMN, new byte[0], EntryRange.ALL).write(writer);
            }
            KeyCursor.KeyVisitor visitor =
                    key -> addProbe(new Probe(windowsIndex, column, key.toByteArray(), EntryRange.ALL));
            if (column == Probe.NO_COLUMN && !columns.getStore().visitKeys(cursor, MAX_RECORD_COUNT, visitor)) {
                return false;
            }
            for (column = Math.max(column, 0); column < columns.getColumns().size(); column++) {
                AggregateTable table = columns.prepareEntryTable(column, logTime);
                if (table != null && !columns.getStore().visitTableKeys(table, cursor, MAX_RECORD_COUNT, visitor)) {
                    return false;
                }
            }
            return true;
        }

        /** Adds the part of {@code probe} that fits, and returns whether the batch has room for another. */
        boolean addProbe(Probe probe) {
            EntryRange.Slice slice = probe.encodeEntries(windows, logTime, remainingEntryCost, entries);
            probe.withRange(slice.range()).write(writer);
            EntryRange remainingRange = slice.remainder();
            remainder = remainingRange == null ? null : probe.withRange(remainingRange);
            remainingEntryCost -= slice.cost();
            remainingValueCount -=
                    windows.getWindows(windowsIndex).getColumns().getColumns().size();
            return remainingEntryCost > 0 && remainingValueCount > 0 && writer.getSize() < endSize;
        }
    }
}
