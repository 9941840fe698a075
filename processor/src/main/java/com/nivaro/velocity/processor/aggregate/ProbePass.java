package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.EntryRange;
import com.nivaro.velocity.processor.window.KeyCursor;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.record.RecordCursor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;

/** Writes {@link Probe}s that cover all windows of this replica under one revision of the schema, in bounded batches. */
final class ProbePass {
    // These bound the size of one batch, and the time that hashing it takes.
    private static final int MAX_BATCH_BYTES = 32 * 1024;
    private static final int MAX_VALUE_COUNT = 8 * 1024;
    private static final int MAX_ENTRY_COST = 32 * 1024;
    private static final int COST_PER_RECORD_PROBE = 192;
    private static final int MAX_RECORD_COUNT = 16 * 1024;

    private final PartitionWindows windows;
    private final long revision;
    private final KeyCursor cursor;
    private final RecordCursor recordCursor = new RecordCursor();
    private int windowsIndex;
    private boolean hasSkippedTable;
    private boolean hasWrittenChecksumProbe;
    /** The records and the keys of the sliding totals come first, because their entries can move to a table of their column. */
    private int column = Probe.NO_COLUMN;
    /** What the last batch had no room for, of the last visited key. */
    private final ArrayDeque<Probe> pendingProbes = new ArrayDeque<>();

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
        hasSkippedTable |= pendingProbes.removeIf(probe ->
                !Probe.isComparable(windows.getWindows(probe.getWindowsIndex()).getColumns(), logTime));
        if (!batch.addPendingProbes()) {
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
            recordCursor.resetPosition();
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
            for (int count = 0; !recordCursor.isFinished(); count++) {
                if (count == MAX_RECORD_COUNT) {
                    return false;
                }
                columns.getRecords()
                        .visitNextKeys(recordCursor, (key, isSpilled) -> queueProbes(columns, key, isSpilled));
                if (!addPendingProbes()) {
                    return false;
                }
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

        /** Returns whether the batch has room for another. */
        boolean addPendingProbes() {
            while (!pendingProbes.isEmpty()) {
                remainingEntryCost = Math.max(1, remainingEntryCost - COST_PER_RECORD_PROBE);
                if (!addProbe(pendingProbes.remove())) {
                    return false;
                }
            }
            return true;
        }

        private void queueProbes(ColumnStore columns, WindowKey key, boolean hasSpilledSection) {
            byte[] bytes = Arrays.copyOfRange(key.getArray(), key.getOffset(), key.getOffset() + key.getLength());
            if (!hasSpilledSection && windows.hasRecordFormats()) {
                pendingProbes.add(new Probe(windowsIndex, Probe.ALL_COLUMNS, bytes, EntryRange.ALL));
                return;
            }
            for (int index = 0; index < columns.getColumns().size(); index++) {
                if (columns.hasRows(index, key)) {
                    pendingProbes.add(new Probe(windowsIndex, index, bytes, EntryRange.ALL));
                }
            }
        }

        /** Adds the part of {@code probe} that fits, and returns whether the batch has room for another. */
        boolean addProbe(Probe probe) {
            // Probes are logged with their keys.
            if (probe.isErased(windows)) {
                return true;
            }
            EntryRange.Slice slice = probe.encodeEntries(windows, logTime, remainingEntryCost, entries);
            probe.withRange(slice.range()).write(writer);
            EntryRange remainingRange = slice.remainder();
            if (remainingRange != null) {
                pendingProbes.addFirst(probe.withRange(remainingRange));
            }
            remainingEntryCost -= slice.cost();
            remainingValueCount -=
                    windows.getWindows(windowsIndex).getColumns().getColumns().size();
            return remainingEntryCost > 0 && remainingValueCount > 0 && writer.getSize() < endSize;
        }
    }
}
