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
 *
 * <p>A section handles every change. {@link UpdateCompiler} generates shorter paths for the frequent ones, and {@link ReadCompiler} all reads.
 */
public abstract sealed class Section
        permits TotalsSection, ExtremumSection, DistinctSection, FirstLastSection, DroppedSection {
    /** The cells of a row besides its time. */
    public static final int MAX_VALUE_CELL_COUNT = RowFormat.MAX_CELL_COUNT - 1;

    /** The rest of a record is reserved for the marks of spilled sections. */
    static final int MAX_UNSPILLED_RECORD_BYTES = 48 << 10;

    final int id;
    final int cellCount;
    final int baseBytes;
    final int headerBytes;

    final TimeWindow window;

    /** The row that is being added. */
    final long[] cells;

    /** Two longs per cell: a number's low and high word, or a text's offset and length in {@link #textArray}. */
    final long[] operands;

    /** One bit per cell that has an operand. */
    int stagedCells;

    byte[] textArray = {};
    boolean isBackfilled;

    /** Those that have not been dropped. */
    RecordColumn[] columns = {};

    /** The size of this section in all records. */
    long storedBytes;

    final long unitMillis;
    private final int maxRowCount;

    // Computed values, each with the range of times for which it is valid.

    private long bucketRowTime;
    private long bucketStart;
    private long bucketEnd;
    private long retentionCutoff;
    private long retentionStart;
    private long retentionEnd;

    /** The time of a row is in multiples of {@code unitMillis}. A section is spilled at {@code maxRowCount} rows. */
    Section(int id, TimeWindow window, long unitMillis, int valueCellCount, int maxRowCount) {
        if (id > RowFormat.MAX_SECTION_ID || valueCellCount > MAX_VALUE_CELL_COUNT) {
            throw new IllegalStateException(
                    "a window record cannot have section id=%s with valueCellCount=%s".formatted(id, valueCellCount));
        }
        this.id = id;
        this.window = window;
        this.unitMillis = unitMillis;
        this.maxRowCount = maxRowCount;
        cellCount = valueCellCount + 1;
        cells = new long[cellCount];
        operands = new long[2 * cellCount];
        baseBytes = RowFormat.computeBaseBytes(unitMillis);
        headerBytes = RowFormat.computeHeaderBytes(baseBytes, cellCount);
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
        setColumns(Stream.concat(Arrays.stream(columns), Stream.of(column)));
        return column;
    }

    /** Stages an operand of {@link AggregateTable#addNumber} for the columns of a cell. The caller records its time in their clocks. */
    public final void stageNumber(int cell, long low, long high) {
        operands[2 * cell] = low;
        operands[2 * cell + 1] = high;
        stagedCells |= 1 << cell;
    }

    /** Like {@link #stageNumber}. The texts of one event are in one array. */
    public final void stageText(int cell, byte[] array, int offset, int length) {
        textArray = array;
        stageNumber(cell, offset, length);
    }

    /** Marks the staged event as in {@link AggregateTable#setBackfilled}. */
    public final void markBackfilled() {
        isBackfilled = true;
    }

    final void dropColumn(RecordColumn dropped) {
        setColumns(Arrays.stream(columns).filter(column -> !column.equals(dropped)));
    }

    /** Must follow a change of a column's clock or lateness. */
    final void discardCutoff() {
        retentionEnd = retentionStart;
    }

    final long getLongestWindowMillis() {
        return Arrays.stream(columns)
                .mapToLong(column -> column.table().getWindow().getTypicalLengthMillis())
                .max()
                .orElse(0);
    }

    /** Returns whether all columns have been dropped. */
    final boolean isDropped() {
        return columns.length == 0;
    }

    /** Stages one of the values of a new event. */
    public final void stageValue(int cell, RecordColumn.ValueKind kind, EventOperands event, int valueIndex) {
        long value = event.values[valueIndex];
        if (kind == RecordColumn.ValueKind.TEXT) {
            stageText(cell, event.texts, EventOperands.getOffset(value), EventOperands.getLength(value));
        } else {
            stageNumber(cell, value, value >> 63);
        }
    }

    /** Returns the length of each bucket, {@link Long#MAX_VALUE} for a lifetime, or 0 if it varies. */
    final long getBucketMillis() {
        return switch (window) {
            case TimeWindow.Sliding sliding -> sliding.resolutionMillis();
            case CalendarWindow _ -> 0;
            case TimeWindow.Lifetime _ -> Long.MAX_VALUE;
        };
    }

    /** Returns whether the rows at {@code address} can end with {@code rowTime} as they are, in a record of {@code recordLength}. */
    final boolean canAppendRow(long address, long widths, long rowTime, int recordLength, long logTime) {
        int rowCount = RowFormat.readRowCount(address);
        long baseTime = RowFormat.readBaseTime(address, baseBytes);
        long lastRow = RowFormat.getRowAddress(address, headerBytes, widths, rowCount - 1);
        long expiryRow = RowFormat.getRowAddress(address, headerBytes, widths, Rows.getExpiryRow(rowCount));
        return rowTime > baseTime + RowFormat.readCell(lastRow, widths, RowFormat.TIME_CELL)
                && baseTime + RowFormat.readCell(expiryRow, widths, RowFormat.TIME_CELL) > getRetentionCutoff(logTime)
                && RowFormat.fitsCell(widths, RowFormat.TIME_CELL, rowTime - baseTime)
                && rowCount < maxRowCount
                && recordLength <= MAX_UNSPILLED_RECORD_BYTES;
    }

    /** A cutoff that is up to a minute old only delays the freeing of entries. */
    final long getRetentionCutoff(long logTime) {
        if (logTime < retentionStart || logTime >= retentionEnd) {
            computeRetentionCutoff(logTime);
        }
        return retentionCutoff;
    }

    /** Prepares for a new row at {@code rowTime}, or returns false if that has expired. */
    final boolean tryExpireRowsBefore(Rows rows, long rowTime, long logTime) {
        long cutoff = getRetentionCutoff(logTime);
        if (rowTime > cutoff) {
            rows.expireRows(cutoff, this instanceof TotalsSection);
        }
        return rowTime > cutoff;
    }

    /** Returns whether the rows can take one more, with cells of any width. */
    final boolean hasRoom(Rows rows) {
        return !rows.isSpilled()
                && rows.getRowCount() < maxRowCount
                && rows.computeMaxRecordLength() <= MAX_UNSPILLED_RECORD_BYTES;
    }

    final long toRowTime(long time) {
        return unitMillis == 1 ? time : Math.floorDiv(time, unitMillis);
    }

    final long getEntryTime(Rows rows, int row) {
        return rows.getTime(row) * unitMillis;
    }

    /** Removes what no column needs at {@code logTime}, as {@link Rows#expireRows} does. */
    final void expireRows(Rows rows, long logTime) {
        rows.expireRows(getRetentionCutoff(logTime), this instanceof TotalsSection);
    }

    /** Adds the staged operands of an event, and clears them. */
    final void addStagedValues(Rows rows, WindowKey key, long time, long logTime, ByteWriter buffer) {
        if (!addOrSpill(rows, key, time, logTime, false, buffer)) {
            addStagedValuesToTables(key, time, logTime);
        }
        stagedCells = 0;
        isBackfilled = false;
    }

    /** Like {@link AggregateTable#restoreEntries}. */
    final void restoreEntries(
            Rows rows, RecordColumn column, WindowKey key, ByteReader snapshot, long logTime, ByteWriter buffer) {
        long cutoff = column.computeRetentionCutoff(logTime);
        int tableOffset = -1;
        while (snapshot.hasRemaining()) {
            int start = snapshot.getOffset();
            long time = readEntry(column, snapshot);
            if (time < 0 || time > Descriptor.MAX_TIME) {
                throw new MalformedDataException("snapshot entry has time=%s".formatted(time));
            }
            boolean isInRows = computeRowTime(time) <= cutoff || addOrSpill(rows, key, time, logTime, true, buffer);
            stagedCells = 0;
            isBackfilled = false;
            tableOffset = isInRows || tableOffset >= 0 ? tableOffset : start;
        }
        if (tableOffset >= 0) {
            ByteReader remainder = new ByteReader(snapshot.getArray(), tableOffset, snapshot.getOffset() - tableOffset);
            column.table().restoreEntries(key, remainder, logTime);
        }
    }

    /** Writes the entries of a column that may not be freed yet, for {@link #restoreEntries}. */
    final void writeEntries(Rows rows, RecordColumn column, long logTime, ByteWriter snapshot) {
        for (int row = rows.findRowAfter(column.computeRetentionCutoff(logTime)); row < rows.getRowCount(); row++) {
            writeEntry(rows, row, column, snapshot);
        }
    }

    /** Moves the rows to the tables, which are about to get an entry of {@code rowTime}. */
    final void spillRows(Rows rows, WindowKey key, long rowTime, long logTime, ByteWriter buffer) {
        if (rows.getRowCount() > 0) {
            for (RecordColumn column : columns) {
                buffer.clear();
                writeEntries(rows, column, logTime, buffer);
                column.table().restoreEntries(key, new ByteReader(buffer.getArray(), 0, buffer.getSize()), logTime);
            }
        }
        if (!rows.isSpilled() || rowTime > rows.getLatestTime()) {
            rows.markSpilled(rowTime);
        }
    }

    /** Returns the time of the row that takes an event. */
    final long computeRowTime(long eventTime) {
        if (unitMillis == 1) {
            return eventTime;
        }
        if (eventTime < bucketStart || eventTime >= bucketEnd) {
            selectBucket(eventTime);
        }
        return bucketRowTime;
    }

    /** Returns the number of cells that have a column's values. */
    int countCells(RecordColumn column) {
        return 1;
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

    abstract SectionLayout describeLayout();

    abstract void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot);

    /** Stages the value of the next entry, and returns its time. */
    abstract long readEntry(RecordColumn column, ByteReader snapshot);

    private void setColumns(Stream<RecordColumn> liveColumns) {
        columns = liveColumns.toArray(RecordColumn[]::new);
        discardCutoff();
    }

    private void selectBucket(long eventTime) {
        bucketStart = window.getBucketStart(eventTime);
        bucketEnd = window instanceof TimeWindow.Sliding ? bucketStart + unitMillis : window.getExpiryTime(eventTime);
        bucketRowTime = toRowTime(bucketStart);
    }

    private void computeRetentionCutoff(long logTime) {
        retentionStart = logTime;
        retentionEnd = logTime + Math.clamp(window.getTypicalLengthMillis() / 64, 1, 60_000);
        retentionCutoff = Long.MAX_VALUE;
        for (RecordColumn column : columns) {
            retentionCutoff = Math.min(retentionCutoff, column.computeRetentionCutoff(logTime));
        }
    }

    /** Returns false if the caller must add the staged operands to the tables. */
    private boolean addOrSpill(
            Rows rows, WindowKey key, long time, long logTime, boolean isSnapshot, ByteWriter buffer) {
        long rowTime = computeRowTime(time);
        boolean isNewTime = rows.getLength() == 0 || rowTime != rows.getLatestTime();
        if ((isNewTime && !tryExpireRowsBefore(rows, rowTime, logTime))
                || (hasRoom(rows) && tryMergeRow(rows, rowTime, isSnapshot))) {
            return true;
        }
        spillRows(rows, key, rowTime, logTime, buffer);
        return false;
    }

    private void addStagedValuesToTables(WindowKey key, long time, long logTime) {
        for (RecordColumn column : columns) {
            long low = operands[2 * column.cell()];
            long high = operands[2 * column.cell() + 1];
            if ((stagedCells & 1 << column.cell()) == 0 || (this instanceof TotalsSection && (low | high) == 0)) {
                continue;
            }
            column.table().setBackfilled(isBackfilled);
            if (column.kind() == RecordColumn.ValueKind.TEXT) {
                column.table().addText(key, time, textArray, (int) low, (int) high, logTime);
            } else {
                column.table().addNumber(key, time, low, high, logTime);
            }
        }
    }
}
