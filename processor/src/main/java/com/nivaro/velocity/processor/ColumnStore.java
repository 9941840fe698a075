package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowSpec;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The state of the columns of one key name. The {@linkplain Column#isReplayed replayed} columns come first, by window
 * length, and are in a {@link WindowStore}. Each of the others has an {@link AggregateTable} of its own.
 */
final class ColumnStore implements AutoCloseable {
    private final List<Column> columns;
    private final int replayedCount;
    private final long longestReplayedMillis;
    private final WindowStore store;
    private final AggregateTable[] tables;
    private final WindowKey tableKey = new WindowKey();
    private final long[] replayedValues;

    /** Two longs per column, as in {@link AggregateTable#loadResult}. */
    private final long[] results;

    ColumnStore(Collection<Column> requiredColumns, long hashSeed) {
        columns = requiredColumns.stream()
                .distinct()
                .sorted(Comparator.comparingLong(ColumnStore::getReplayedMillis))
                .toList();
        replayedCount = (int) columns.stream().filter(Column::isReplayed).count();
        List<WindowSpec> windows = groupByWindow(columns.subList(0, replayedCount));
        longestReplayedMillis = windows.isEmpty() ? 0 : windows.getLast().windowMillis();
        tables = columns.stream().skip(replayedCount).map(Column::createTable).toArray(AggregateTable[]::new);
        store = new WindowStore(windows, List.of(tables), hashSeed);
        replayedValues = new long[replayedCount];
        results = new long[2 * columns.size()];
    }

    List<Column> getColumns() {
        return columns;
    }

    List<AggregateTable> getTables() {
        return List.of(tables);
    }

    WindowStore getStore() {
        return store;
    }

    /** Returns the {@link CheckpointCut#windowExpiryTime} of an input for an event at {@code time}. */
    long getExpiryTime(long time, long logTime) {
        return tables.length == 0 ? time + longestReplayedMillis : Math.max(time + longestReplayedMillis, logTime + 1);
    }

    /** Adds an event to a key and, if {@code loadsResults}, loads the key's results at {@code logTime}. */
    void addEvent(WindowOperation key, byte[] array, long time, Operands event, long logTime, boolean loadsResults) {
        for (int column = 0; column < replayedCount; column++) {
            replayedValues[column] = event.getNumber(column);
        }
        addReplayedValues(key, array, time, logTime, loadsResults);
        if (tables.length == 0) {
            return;
        }
        tableKey.wrap(key.hash, array, key.keyOffset, key.keyLength);
        for (int column = replayedCount; column < columns.size(); column++) {
            if (event.isInColumn(column)) {
                addToTable(column, time, event, logTime);
            }
        }
        if (loadsResults) {
            loadTableResults(logTime);
        }
    }

    /** Returns whether the two versions of an event differ in any count or sum. */
    boolean needsCorrection(Operands before, Operands after) {
        for (int column = 0; column < columns.size(); column++) {
            if (columns.get(column).function().isInvertible() && before.getNumber(column) != after.getNumber(column)) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the contribution of an event to the counts and sums. */
    void correctEvent(WindowOperation key, byte[] array, long time, Operands before, Operands after, long logTime) {
        // A difference can have 65 bits, so it is added in three parts of 64.
        for (int part = 0; part < 3; part++) {
            long allBits = 0;
            for (int column = 0; column < replayedCount; column++) {
                replayedValues[column] = getDifferencePart(before.getNumber(column), after.getNumber(column), part);
                allBits |= replayedValues[column];
            }
            if (allBits != 0) {
                addReplayedValues(key, array, time, logTime, false);
            }
        }
        store.requireOpen();
        tableKey.wrap(key.hash, array, key.keyOffset, key.keyLength);
        for (int column = replayedCount; column < columns.size(); column++) {
            if (columns.get(column).function().isInvertible() && before.getNumber(column) != after.getNumber(column)) {
                long high = after.getNumber(column) < before.getNumber(column) ? -1 : 0;
                long low = after.getNumber(column) - before.getNumber(column);
                tables[column - replayedCount].addNumber(tableKey, time, low, high, logTime);
            }
        }
    }

    /** Consumes the part of a snapshot input that follows its key. */
    void restoreEntries(WindowOperation key, ByteReader snapshot, long logTime) {
        int tableIndex = snapshot.readVarInt();
        if (tableIndex >= tables.length) {
            throw new MalformedDataException("snapshot has unknown tableIndex=%d".formatted(tableIndex));
        }
        store.requireOpen();
        tableKey.wrap(key.hash, snapshot.getArray(), key.keyOffset, key.keyLength);
        tables[tableIndex].restoreEntries(tableKey, snapshot, logTime);
    }

    void loadResults(byte[] array, int keyOffset, int keyLength, long asOf) {
        long hash = store.hashKey(array, keyOffset, keyLength);
        store.read(hash, array, keyOffset, keyLength, asOf, results);
        tableKey.wrap(hash, array, keyOffset, keyLength);
        loadTableResults(asOf);
    }

    long getLowResult(int column) {
        return results[2 * column];
    }

    long getHighResult(int column) {
        return results[2 * column + 1];
    }

    /** Returns the loaded {@code text} of a {@code first} or {@code last} column. */
    ByteWriter getTextResult(int column) {
        return ((FirstLastTable) tables[column - replayedCount]).getResultText();
    }

    @Override
    public void close() {
        store.close();
    }

    private void addReplayedValues(WindowOperation key, byte[] array, long time, long logTime, boolean loadsResults) {
        store.add(
                key.hash,
                array,
                key.keyOffset,
                key.keyLength,
                time,
                replayedValues,
                logTime,
                loadsResults ? results : null);
    }

    private void addToTable(int column, long time, Operands event, long logTime) {
        AggregateTable table = tables[column - replayedCount];
        if (columns.get(column).isText()) {
            int offset = event.getTextOffset(column);
            table.addText(tableKey, time, event.getTextArray(), offset, event.getTextLength(column), logTime);
        } else {
            long value = event.getNumber(column);
            table.addNumber(tableKey, time, value, value >> 63, logTime);
        }
    }

    private void loadTableResults(long asOf) {
        for (int index = 0; index < tables.length; index++) {
            tables[index].loadResult(tableKey, asOf, results, 2 * (replayedCount + index));
        }
    }

    /** The parts 0 to 2 add up to {@code after - before}, and only the first is not 0 if that fits 64 bits. */
    private static long getDifferencePart(long before, long after, int part) {
        long difference = after - before;
        if ((difference < 0) == (after < before)) {
            return part == 0 ? difference : 0;
        }
        return part == 0 ? after : part == 1 ? ~before : 1;
    }

    private static long getReplayedMillis(Column column) {
        return column.isReplayed() ? ((TimeWindow.Sliding) column.window()).lengthMillis() : Long.MAX_VALUE;
    }

    private static List<WindowSpec> groupByWindow(List<Column> sortedColumns) {
        List<WindowSpec> windows = new ArrayList<>();
        for (Column column : sortedColumns) {
            long windowMillis = getReplayedMillis(column);
            boolean joinsLast = !windows.isEmpty()
                    && windows.getLast().windowMillis() == windowMillis
                    && windows.getLast().columnCount() < WindowSpec.MAX_COLUMN_COUNT;
            windows.add(new WindowSpec(
                    windowMillis, joinsLast ? windows.removeLast().columnCount() + 1 : 1));
        }
        return windows;
    }
}
