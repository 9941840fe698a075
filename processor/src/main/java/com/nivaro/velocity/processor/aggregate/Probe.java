package com.nivaro.velocity.processor.aggregate;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.window.AggregateTable;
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

    boolean hasValidIndexes(PartitionWindows windows) {
        return windowsIndex < windows.listCurrentWindows().size()
                && column
                        < windows.getWindows(windowsIndex)
                                .getColumns()
                                .getColumns()
                                .size();
    }

    /** See {@link EntryRange#encodeEntries}. It replaces the content of {@code buffer}. */
    EntryRange.Slice encodeEntries(PartitionWindows windows, long logTime, int maxCost, ByteWriter buffer) {
        buffer.clear();
        KeyWindows keyWindows = windows.getWindows(windowsIndex);
        ColumnStore columns = keyWindows.getColumns();
        AggregateTable table = column == NO_COLUMN ? null : columns.prepareEntryTable(column, logTime);
        if (table == null) {
            return new EntryRange.Slice(range, 0, null);
        }
        return range.encodeEntries(
                table,
                new WindowKey().wrap(columns.getStore().hashKey(key, 0, key.length), key, 0, key.length),
                windows.getRules()
                        .getReadableCutoff(
                                keyWindows, columns.getColumns().get(column).window(), logTime),
                maxCost,
                buffer);
    }

    void hashState(PartitionWindows windows, long logTime, ByteWriter buffer, HashStream64 hash) {
        ColumnStore columns = windows.getWindows(windowsIndex).getColumns();
        if (key.length == 0) {
            hash.putLongs(columns.computeTimeChecksums(logTime));
            return;
        }
        columns.loadResults(key, 0, key.length, logTime);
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

    /** The numeric result of such a column can be an address. */
    private static boolean hasTextResult(ColumnStore columns, int index) {
        Column column = columns.getColumns().get(index);
        return column.isText()
                && (column.function() == AggregateFunction.FIRST || column.function() == AggregateFunction.LAST)
                && columns.getHighResult(index) != 0;
    }
}
