package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.SumTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * The counts and sums of {@link SumTable}s, with a row per bucket. A cell is the total of its own and all earlier rows, so
 * every window is the difference of two cells, and columns that differ only in the length of their window can share a cell.
 */
public final class TotalsSection extends Section {
    private static final int MAX_ROW_COUNT = 1024;

    /** Operands and cells of at most 7 bytes cannot overflow. Larger ones spill the section. */
    private static final int MAX_OPERAND_BITS = 55;

    /** By cell. */
    private final long[] differences;

    /** The value indexes that select {@link #differences}. */
    private final long differenceIndexes;

    public TotalsSection(int id, TimeWindow window, int valueCellCount) {
        super(id, window, getBucketUnitMillis(window), valueCellCount, MAX_ROW_COUNT);
        differences = new long[cellCount];
        long indexes = 0;
        for (int cell = valueCellCount; cell > 0; cell--) {
            indexes = indexes << EventOperands.INDEX_BITS | cell;
        }
        differenceIndexes = indexes;
    }

    @Override
    boolean affectsResults(Rows rows, int row, RecordColumn column) {
        return sumRows(rows, row, row, column.cell()) != 0;
    }

    @Override
    boolean tryAddEvent(Rows rows, long time, EventOperands event, long valueIndexes, long logTime) {
        if (event.magnitudeBits >>> MAX_OPERAND_BITS != 0 || rows.hasFullCell() || !hasRoom(rows)) {
            return false;
        }
        long rowTime = computeRowTime(time);
        if (rows.getRowCount() > 0 && rowTime == rows.getLatestTime()) {
            rows.addToRow(rows.getRowCount() - 1, event.values, valueIndexes);
        } else if (!areAllZero(event.values, valueIndexes) && tryExpireRowsBefore(rows, rowTime, logTime)) {
            if (rows.hasFullCell()) {
                return false;
            }
            addValues(rows, rowTime, event.values, valueIndexes);
        }
        return true;
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        int row = isSnapshot ? rows.findUniqueRowAfter(rowTime) - 1 : -1;
        boolean replacesEntry = row >= 0 && rows.getTime(row) == rowTime;
        Arrays.fill(differences, 0);
        for (int remaining = stagedCells; remaining != 0; remaining &= remaining - 1) {
            int cell = Integer.numberOfTrailingZeros(remaining);
            long low = operands[2 * cell];
            if (low >> MAX_OPERAND_BITS != low >> 63 || low >> 63 != operands[2 * cell + 1]) {
                return false;
            }
            differences[cell] = replacesEntry ? low - sumRows(rows, row, row, cell) : low;
        }
        if (areAllZero(differences, differenceIndexes)) {
            return true;
        }
        if (rows.hasFullCell()) {
            return false;
        }
        addValues(rows, rowTime, differences, differenceIndexes);
        return true;
    }

    /** Columns of one window are adjacent, and share the search for its first row. */
    @Override
    void loadResults(Rows rows, long asOf, long[] results) {
        long[] reads = prepareReads(asOf);
        int lastRow = rows.getRowCount() - 1;
        long cutoff = Long.MIN_VALUE;
        int excludedRow = -1;
        for (int index = 0; index < reads.length; index += 2) {
            if (reads[index] != cutoff) {
                cutoff = reads[index];
                excludedRow = rows.findUniqueRowAfter(cutoff) - 1;
            }
            long read = reads[index + 1];
            storeSum(rows.subtractCells(lastRow, excludedRow, (int) read), results, (int) (read >>> Integer.SIZE));
        }
    }

    @Override
    void computeResult(Rows rows, int firstRow, int cell, long[] results, int resultIndex) {
        storeSum(sumRows(rows, firstRow, rows.getRowCount() - 1, cell), results, resultIndex);
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        long sum = sumRows(rows, row, row, column.cell());
        snapshot.writeVarLong(getEntryTime(rows, row)).writeSignedVarLong(sum);
        if (column.kind() != RecordColumn.ValueKind.COUNT) {
            snapshot.writeSignedVarLong(sum >> 63);
        }
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long time = snapshot.readVarLong();
        long low = snapshot.readSignedVarLong();
        boolean isCount = column.kind() == RecordColumn.ValueKind.COUNT;
        stageNumber(column.cell(), low, isCount ? low >> 63 : snapshot.readSignedVarLong());
        return time;
    }

    /** Adds to the row of {@code rowTime}, which it creates if necessary, and to all later rows. */
    private void addValues(Rows rows, long rowTime, long[] values, long valueIndexes) {
        int rowCount = rows.getRowCount();
        int row = rowCount == 0 || rowTime > rows.getLatestTime() ? rowCount : rows.findUniqueRowAfter(rowTime - 1);
        boolean hasRow = row < rowCount ? rows.getTime(row) == rowTime : rows.tryRepeatLastRow(rowTime);
        if (!hasRow) {
            insertRow(rows, row++, rowTime, values, valueIndexes);
        }
        for (; row < rows.getRowCount(); row++) {
            rows.addToRow(row, values, valueIndexes);
        }
    }

    private void insertRow(Rows rows, int row, long rowTime, long[] values, long valueIndexes) {
        cells[Rows.TIME_CELL] = rowTime;
        for (int cell = 1; cell < cellCount; cell++, valueIndexes >>>= EventOperands.INDEX_BITS) {
            cells[cell] = (row == 0 ? 0 : rows.getCell(row - 1, cell))
                    + values[(int) valueIndexes & EventOperands.INDEX_MASK];
        }
        rows.replaceRows(row, row, cells);
    }

    private static boolean areAllZero(long[] values, long valueIndexes) {
        while (valueIndexes != 0 && values[(int) valueIndexes & EventOperands.INDEX_MASK] == 0) {
            valueIndexes >>>= EventOperands.INDEX_BITS;
        }
        return valueIndexes == 0;
    }

    private static void storeSum(long sum, long[] results, int resultIndex) {
        results[resultIndex] = sum;
        results[resultIndex + 1] = sum >> 63;
    }

    private static long sumRows(Rows rows, int firstRow, int lastRow, int cell) {
        return rows.subtractCells(lastRow, firstRow - 1, cell);
    }
}
