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
 * <p>Apply and reads use only the primitive fields of a section, because every further object is a cache miss per log entry.
 */
public abstract sealed class Section permits TotalsSection, ExtremumSection, DistinctSection, FirstLastSection {
    /** The cells of a row besides its time. */
    public static final int MAX_VALUE_CELL_COUNT = RowView.MAX_CELL_COUNT - 1;

    /** The rest of a record is reserved for the marks of spilled sections. */
    static final int MAX_UNSPILLED_RECORD_BYTES = 48 << 10;

    final int id;
    final int cellCount;
    final int baseBytes;
    final int headerBytes;

    /** The shifts that extract the base time and the widths from the words that end with them. */
    final int baseShift;

    final int widthShift;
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

    /** One bit per cell at which a column of that {@link RecordColumn.ValueKind} starts. */
    int textCells;

    int timeCells;

    /** The size of this section in all records. */
    long storedBytes;

    private final long unitMillis;
    private final int maxRowCount;
    private boolean isDropped;

    /** Two longs per column: its cutoff, and {@code | index of its two longs in an array of results: 32 | cell: 32 |}. */
    private long[] reads = {};

    /** The earliest {@code asOf} from which the cutoffs advance by 1 per millisecond, if they all do. */
    private long linearReadTime = Long.MAX_VALUE;

    // Computed values, each with the range of times for which it is valid.
    private long readStart;
    private long readEnd;
    private long bucketRowTime;
    private long bucketStart;
    private long bucketEnd;
    private long retentionCutoff;
    private long retentionStart;
    private long retentionEnd;

    /** The time of a row is in multiples of {@code unitMillis}. A section is spilled at {@code maxRowCount} rows. */
    Section(int id, TimeWindow window, long unitMillis, int valueCellCount, int maxRowCount) {
        if (id > RowView.MAX_SECTION_ID || valueCellCount > MAX_VALUE_CELL_COUNT) {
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
        baseBytes = RowView.computeBaseBytes(unitMillis);
        headerBytes = RowView.computeHeaderBytes(baseBytes, cellCount);
        baseShift = Long.SIZE - Byte.SIZE * baseBytes;
        widthShift = Long.SIZE - Byte.SIZE * (headerBytes - RowView.FIXED_HEADER_BYTES - baseBytes);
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

    /** Must be called for each column after the last has been added or dropped. */
    public final void setResultIndex(RecordColumn column, int resultIndex) {
        reads[2 * findIndex(column) + 1] = (long) resultIndex << Integer.SIZE | column.cell();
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

    final int findIndex(RecordColumn column) {
        int index = 0;
        while (!columns[index].table().equals(column.table())) {
            index++;
        }
        return index;
    }

    final void dropColumn(RecordColumn dropped) {
        setColumns(Arrays.stream(columns).filter(column -> !column.equals(dropped)));
    }

    /** Must follow a change of a column's clock or lateness. */
    final void discardCutoffs() {
        readEnd = readStart;
        retentionEnd = retentionStart;
        linearReadTime = Long.MAX_VALUE;
    }

    /** Returns whether all columns have been dropped. */
    final boolean isDropped() {
        return isDropped;
    }

    final int getResultIndex(int columnIndex) {
        return decodeResultIndex(reads[2 * columnIndex + 1]);
    }

    /** {@code target} is the second long of a column in {@link #prepareReads}. */
    static int decodeResultIndex(long target) {
        return (int) (target >>> Integer.SIZE);
    }

    /** Stages the operands of a new event. See {@link EventOperands#INDEX_BITS} for {@code valueIndexes}. */
    final void stageEvent(EventOperands event, long valueIndexes) {
        for (int cell = 1; valueIndexes != 0; cell++, valueIndexes >>>= EventOperands.INDEX_BITS) {
            int index = (int) valueIndexes & EventOperands.INDEX_MASK;
            long value = event.values[index];
            if ((textCells & 1 << cell) != 0) {
                stageText(cell, event.texts, EventOperands.getOffset(value), EventOperands.getLength(value));
            } else if (index != EventOperands.ZERO_INDEX) {
                stageNumber(cell, value, value >> 63);
            }
        }
    }

    /**
     * Adds the event of {@code update} to this section at {@code address}, and returns the section's new length. It handles the
     * frequent cases in a {@link RowView}, and passes the others to {@link RecordUpdate#addStagedEvent}.
     *
     * @param valueIndexes see {@link EventOperands#INDEX_BITS}
     */
    abstract int addEvent(RecordUpdate update, long address, long time, long[] values, long valueIndexes);

    /** A cutoff that is up to a second old only delays the freeing of entries. */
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

    /** Returns {@link #reads}, with the latest row time that the window of each column excludes at {@code asOf}. */
    final long[] prepareReads(long asOf) {
        if (asOf < readStart || asOf >= readEnd) {
            computeReadCutoffs(asOf);
        }
        return reads;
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

    /**
     * Writes the result of each column at its index, as {@link AggregateTable#loadResult} does, unless it is 0. The section at
     * {@code address} has a row. Returns its length.
     */
    abstract int loadResults(long address, long asOf, long[] results);

    abstract void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot);

    /** Stages the value of the next entry, and returns its time. */
    abstract long readEntry(RecordColumn column, ByteReader snapshot);

    private void setColumns(Stream<RecordColumn> liveColumns) {
        columns = liveColumns.toArray(RecordColumn[]::new);
        isDropped = columns.length == 0;
        reads = new long[2 * columns.length];
        textCells = 0;
        timeCells = 0;
        for (RecordColumn column : columns) {
            textCells |= column.kind() == RecordColumn.ValueKind.TEXT ? 1 << column.cell() : 0;
            timeCells |= column.kind() == RecordColumn.ValueKind.TIME ? 1 << column.cell() : 0;
        }
        discardCutoffs();
    }

    private void selectBucket(long eventTime) {
        bucketStart = window.getBucketStart(eventTime);
        bucketEnd = window instanceof TimeWindow.Sliding ? bucketStart + unitMillis : window.getExpiryTime(eventTime);
        bucketRowTime = toRowTime(bucketStart);
    }

    /** Exact windows get here once per entry, and then leave the columns alone, which are seldom in the cache. */
    private void computeReadCutoffs(long asOf) {
        if (asOf >= linearReadTime && readStart >= linearReadTime) {
            for (int index = 0; index < reads.length; index += 2) {
                reads[index] += asOf - readStart;
            }
            readStart = asOf;
            readEnd = asOf + 1;
            return;
        }
        readStart = asOf;
        readEnd = Long.MAX_VALUE;
        linearReadTime = 0;
        for (int index = 0; index < columns.length; index++) {
            reads[2 * index] = columns[index].computeReadCutoff(asOf);
            readEnd = Math.min(readEnd, columns[index].computeNextReadTime(asOf));
            linearReadTime = Math.max(linearReadTime, columns[index].getLinearReadTime());
        }
    }

    private void computeRetentionCutoff(long logTime) {
        retentionStart = logTime;
        retentionEnd = logTime + Math.clamp(window.getTypicalLengthMillis() / 64, 1, 1000);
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
