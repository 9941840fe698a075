package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Columns whose entries share the {@link Rows} of one part of each record. For each column, the rows after its cutoff
 * have exactly the entries that its {@link AggregateTable} would have, and are written and restored in that table's format.
 */
public abstract sealed class Section permits TotalsSection, ExtremumSection, DistinctSection, FirstLastSection {
    /** The cells of a row besides its time. */
    public static final int MAX_VALUE_CELL_COUNT = Rows.MAX_CELL_COUNT - 1;

    /** The rest of a record is reserved for the marks of spilled sections. */
    static final int MAX_UNSPILLED_RECORD_BYTES = 48 << 10;

    final int id;
    final int cellCount;
    final int baseBytes;
    final int headerBytes;
    final TimeWindow window;

    /** The row that is being added. */
    final long[] cells;

    /** Those that have not been dropped. */
    RecordColumn[] columns = {};

    boolean isStaged;

    /** The size of this section in all records. */
    long storedBytes;

    private final long unitMillis;
    private final int maxRowCount;

    /** The time of a row is in multiples of {@code unitMillis}. A section is spilled at {@code maxRowCount} rows. */
    Section(int id, TimeWindow window, long unitMillis, int valueCellCount, int maxRowCount) {
        if (id > Rows.MAX_SECTION_ID || valueCellCount > MAX_VALUE_CELL_COUNT) {
            throw new IllegalStateException(
                    "a window record cannot have section id=%s with valueCellCount=%s".formatted(id, valueCellCount));
        }
        this.id = id;
        this.window = window;
        this.unitMillis = unitMillis;
        this.maxRowCount = maxRowCount;
        cellCount = valueCellCount + 1;
        cells = new long[cellCount];
        baseBytes = Rows.computeBaseBytes(unitMillis);
        headerBytes = Rows.computeHeaderBytes(baseBytes, cellCount);
    }

    /** Returns a divisor of the start of every bucket. */
    static long getBucketUnitMillis(TimeWindow window) {
        return switch (window) {
            case TimeWindow.Sliding sliding -> sliding.resolutionMillis();
            case CalendarWindow _ -> 1000;
            case TimeWindow.Lifetime _ -> Descriptor.MAX_TIME;
        };
    }

    /** Adds a column whose values start at {@code valueCell}, which counts from 0. It has the buckets of {@link #window}. */
    public final RecordColumn addColumn(AggregateTable table, RecordColumn.ValueKind kind, int valueCell) {
        RecordColumn column = new RecordColumn(this, table, kind, valueCell + 1);
        columns = Stream.concat(Arrays.stream(columns), Stream.of(column)).toArray(RecordColumn[]::new);
        return column;
    }

    final void dropColumn(RecordColumn dropped) {
        columns =
                Arrays.stream(columns).filter(column -> !column.equals(dropped)).toArray(RecordColumn[]::new);
    }

    final long toRowTime(long time) {
        return unitMillis == 1 ? time : Math.floorDiv(time, unitMillis);
    }

    final long getEntryTime(Rows rows, int row) {
        return rows.getTime(row) * unitMillis;
    }

    /** Returns the time of the row that takes an event. */
    long computeRowTime(long eventTime) {
        return toRowTime(window instanceof TimeWindow.Sliding ? eventTime : window.getBucketStart(eventTime));
    }

    /** Removes what no column needs at {@code logTime}, as {@link Rows#expireRows} does. */
    final void expireRows(Rows rows, long logTime) {
        rows.expireRows(getRetentionCutoff(logTime), isCumulative());
    }

    /** Adds the staged operands of an event, and clears them. */
    final void addStagedValues(Rows rows, WindowKey key, long time, long logTime, ByteWriter buffer) {
        boolean isInRows = addOrSpill(rows, key, time, logTime, false, buffer);
        isStaged = false;
        for (RecordColumn column : columns) {
            if (!isInRows && column.isStaged && !isNeutral(column)) {
                column.addStagedValueToTable(key, time, logTime);
            }
            column.isStaged = false;
        }
    }

    /** Like {@link AggregateTable#restoreEntries}. */
    final void restoreEntries(
            Rows rows, RecordColumn column, WindowKey key, ByteReader snapshot, long logTime, ByteWriter buffer) {
        while (snapshot.hasRemaining()) {
            int start = snapshot.getOffset();
            long time = readEntry(column, snapshot);
            if (time < 0 || time > Descriptor.MAX_TIME) {
                throw new MalformedDataException("snapshot entry has time=%s".formatted(time));
            }
            column.isStaged = true;
            boolean isInRows = computeRowTime(time) <= column.getRetentionCutoff(logTime)
                    || addOrSpill(rows, key, time, logTime, true, buffer);
            column.isStaged = false;
            if (!isInRows) {
                column.table.restoreEntries(
                        key, new ByteReader(snapshot.getArray(), start, snapshot.getOffset() - start), logTime);
            }
        }
    }

    /** Writes the entries of a column that may not be freed yet, for {@link #restoreEntries}. */
    final void writeEntries(Rows rows, RecordColumn column, long logTime, ByteWriter snapshot) {
        for (int row = rows.findRowAfter(column.getRetentionCutoff(logTime)); row < rows.getRowCount(); row++) {
            writeEntry(rows, row, column, snapshot);
        }
    }

    /** Moves the rows to the tables, which are about to get an entry of {@code rowTime}. */
    final void spillRows(Rows rows, WindowKey key, long rowTime, long logTime, ByteWriter buffer) {
        if (rows.getRowCount() > 0) {
            for (RecordColumn column : columns) {
                buffer.clear();
                writeEntries(rows, column, logTime, buffer);
                column.table.restoreEntries(key, new ByteReader(buffer.getArray(), 0, buffer.getSize()), logTime);
            }
        }
        if (!rows.isSpilled() || rowTime > rows.getLatestTime()) {
            rows.markSpilled(rowTime);
        }
    }

    /** Writes the result of each column at its index, unless it is 0. The section has a row. */
    final void loadResults(Rows rows, long asOf, long[] results) {
        long previousCutoff = Long.MIN_VALUE;
        int row = 0;
        for (RecordColumn column : columns) {
            long cutoff = column.getReadCutoff(asOf);
            if (cutoff != previousCutoff) {
                previousCutoff = cutoff;
                row = rows.findRowAfter(cutoff);
            }
            if (row < rows.getRowCount()) {
                computeResult(rows, row, column, results);
            }
        }
    }

    /** Returns the number of cells that have a column's values. */
    int countCells(RecordColumn column) {
        return 1;
    }

    boolean isCumulative() {
        return false;
    }

    /** Returns whether the staged operand of a column changes no result. */
    boolean isNeutral(RecordColumn column) {
        return false;
    }

    /** Returns false for an entry that is equivalent to no entry. */
    boolean affectsResults(Rows rows, int row, RecordColumn column) {
        return true;
    }

    /** Writes the first longs of the key by which the column's table sorts an entry. */
    void copySortKey(Rows rows, int row, long[] sortKey) {
        sortKey[0] = getEntryTime(rows, row);
    }

    /**
     * Combines the staged operands with the rows, or returns false without a change if they do not fit into cells.
     *
     * @param isSnapshot whether the one staged operand is an entry of {@link #readEntry}
     */
    abstract boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot);

    /** Writes a column's result as {@link AggregateTable#loadResult} does. {@code firstRow} is the first in its window. */
    abstract void computeResult(Rows rows, int firstRow, RecordColumn column, long[] results);

    abstract void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot);

    /** Loads the value of the next entry as the column's operand, and returns its time. */
    abstract long readEntry(RecordColumn column, ByteReader snapshot);

    private long getRetentionCutoff(long logTime) {
        long cutoff = Long.MAX_VALUE;
        for (RecordColumn column : columns) {
            cutoff = Math.min(cutoff, column.getRetentionCutoff(logTime));
        }
        return cutoff;
    }

    /** Returns false if the caller must add the staged operands to the tables. */
    private boolean addOrSpill(
            Rows rows, WindowKey key, long time, long logTime, boolean isSnapshot, ByteWriter buffer) {
        long rowTime = computeRowTime(time);
        if (rows.getLength() == 0 || rowTime != rows.getLatestTime()) {
            long cutoff = getRetentionCutoff(logTime);
            if (rowTime <= cutoff) {
                return true;
            }
            rows.expireRows(cutoff, isCumulative());
        }
        if (!rows.isSpilled()
                && rows.getRowCount() < maxRowCount
                && rows.computeMaxRecordLength() <= MAX_UNSPILLED_RECORD_BYTES
                && tryMergeRow(rows, rowTime, isSnapshot)) {
            return true;
        }
        spillRows(rows, key, rowTime, logTime, buffer);
        return false;
    }
}
