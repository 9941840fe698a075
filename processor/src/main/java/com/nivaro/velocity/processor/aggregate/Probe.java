package com.nivaro.velocity.processor.aggregate;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.window.EntryCursor;
import com.nivaro.velocity.processor.window.EntryRange;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * A part of one key name's windows that every replica hashes: the results of a key, and a range of its entries in one
 * column. With an empty key, it is the time checksums of the replayed columns instead.
 */
final class Probe {
    static final int NO_COLUMN = -1;

    /** From feature level 3: the entries of every column that is not replayed, for a key without a spilled section. */
    static final int ALL_COLUMNS = 1 << 20;

    /** Replicas that were upgraded from different checkpoints of 0.1.0 can differ in a table's completion time. */
    private static final long COMPLETION_MARGIN_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final int windowsIndex;
    private final int column;
    private final byte[] key;
    private final EntryRange range;

    Probe(int windowsIndex, int column, byte[] key, EntryRange range) {
        this.windowsIndex = windowsIndex;
        this.column = column;
        this.key = key;
        this.range = range;
    }

    static Probe read(ByteReader reader) {
        return new Probe(
                reader.readVarInt(), reader.readVarInt() - 1, reader.readSizedBytes(), EntryRange.read(reader));
    }

    /** Returns whether correct replicas have equal entries in {@code columns}. */
    static boolean isComparable(ColumnStore columns, long logTime) {
        return columns.getStore().listClocks().stream()
                .allMatch(clock -> clock.getCompletionTime() < logTime - COMPLETION_MARGIN_MILLIS);
    }

    void write(ByteWriter writer) {
        range.write(writer.writeVarLong(windowsIndex).writeVarLong(column + 1L).writeSizedBytes(key));
    }

    int getWindowsIndex() {
        return windowsIndex;
    }

    Probe withRange(EntryRange newRange) {
        return new Probe(windowsIndex, column, key, newRange);
    }

    boolean isErased(PartitionWindows windows) {
        return key.length > 0 && windows.isErased(windows.getWindows(windowsIndex), key, 0);
    }

    boolean hasValidIndexes(PartitionWindows windows) {
        return windowsIndex < windows.listCurrentWindows().size()
                && (column < countColumns(windows) || (column == ALL_COLUMNS && windows.hasRecordFormats()));
    }

    /** See {@link EntryRange#encodeEntries}. It replaces the content of {@code buffer}, and divides no {@link #ALL_COLUMNS}. */
    EntryRange.Slice encodeEntries(PartitionWindows windows, long logTime, int maxCost, ByteWriter buffer) {
        buffer.clear();
        long hash = windows.getWindows(windowsIndex).getColumns().getStore().hashKey(key, 0, key.length);
        WindowKey windowKey = new WindowKey().wrap(hash, key, 0, key.length);
        if (column != ALL_COLUMNS) {
            return encodeColumn(windows, windowKey, column, logTime, maxCost, buffer);
        }
        int cost = 0;
        int firstIndex = windows.getWindows(windowsIndex)
                .getColumns()
                .listReplayedColumns()
                .size();
        for (int index = firstIndex; index < countColumns(windows); index++) {
            cost += encodeColumn(windows, windowKey, index, logTime, Integer.MAX_VALUE, buffer)
                    .cost();
            buffer.writeByte(index);
        }
        return new EntryRange.Slice(range, cost, null);
    }

    void hashState(PartitionWindows windows, long logTime, ByteWriter buffer, HashStream64 hash) {
        ColumnStore columns = windows.getWindows(windowsIndex).getColumns();
        if (key.length == 0) {
            hash.putLongs(columns.computeTimeChecksums(logTime));
            return;
        }
        if (isErased(windows)) {
            return;
        }
        columns.loadResults(columns.wrapKey(key, 0, key.length), logTime);
        for (int index = 0; index < columns.getColumns().size(); index++) {
            if (hasTextResult(columns, index)) {
                ByteWriter text = columns.getTextResult(index);
                hash.putBytes(text.getArray(), 0, text.getSize());
            } else {
                hash.putLong(columns.getLowResult(index)).putLong(columns.getHighResult(index));
            }
        }
        encodeEntries(windows, logTime, Integer.MAX_VALUE, buffer);
        hash.putBytes(buffer.getArray(), 0, buffer.getSize());
    }

    private int countColumns(PartitionWindows windows) {
        return windows.getWindows(windowsIndex).getColumns().getColumns().size();
    }

    private EntryRange.Slice encodeColumn(
            PartitionWindows windows, WindowKey windowKey, int index, long logTime, int maxCost, ByteWriter buffer) {
        if (index == NO_COLUMN) {
            return new EntryRange.Slice(range, 0, null);
        }
        KeyWindows keyWindows = windows.getWindows(windowsIndex);
        ColumnStore columns = keyWindows.getColumns();
        long cutoff = windows.getRules()
                .getReadableCutoff(keyWindows, columns.getColumns().get(index).window(), logTime);
        try (EntryCursor entries = columns.openEntries(index, windowKey, cutoff, logTime)) {
            return entries == null
                    ? new EntryRange.Slice(range, 0, null)
                    : range.encodeEntries(entries, cutoff, maxCost, buffer);
        }
    }

    /** The numeric result of such a column can be an address. */
    private static boolean hasTextResult(ColumnStore columns, int index) {
        Column column = columns.getColumns().get(index);
        return column.isText()
                && (column.function() == AggregateFunction.FIRST || column.function() == AggregateFunction.LAST)
                && columns.getHighResult(index) != 0;
    }
}
