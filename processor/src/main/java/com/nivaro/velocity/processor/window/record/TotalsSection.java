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

    private final long[] differences;

    public TotalsSection(int id, TimeWindow window, int valueCellCount) {
        super(id, window, getBucketUnitMillis(window), valueCellCount, MAX_ROW_COUNT);
        differences = new long[cellCount];
    }

    @Override
    boolean isCumulative() {
        return true;
    }

    @Override
    boolean isNeutral(RecordColumn column) {
        return (column.low | column.high) == 0;
    }

    @Override
    boolean affectsResults(Rows rows, int row, RecordColumn column) {
        return sumRows(rows, row, row, column.cell) != 0;
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        int rowCount = rows.getRowCount();
        int nextRow = rowCount == 0 || rowTime >= rows.getLatestTime() ? rowCount : rows.findRowAfter(rowTime);
        boolean hasRow = nextRow > 0 && rows.getTime(nextRow - 1) == rowTime;
        Arrays.fill(differences, 0);
        long allBits = 0;
        for (RecordColumn column : columns) {
            if (column.isStaged) {
                if (column.low >> MAX_OPERAND_BITS != column.high || column.low >> 63 != column.high) {
                    return false;
                }
                long replaced = isSnapshot && hasRow ? sumRows(rows, nextRow - 1, nextRow - 1, column.cell) : 0;
                differences[column.cell] = column.low - replaced;
                allBits |= column.low - replaced;
            }
        }
        if (allBits == 0) {
            return true;
        }
        if (rows.hasFullCell()) {
            return false;
        }
        if (!hasRow) {
            cells[Rows.TIME_CELL] = rowTime;
            for (int cell = 1; cell < cellCount; cell++) {
                cells[cell] = (nextRow == 0 ? 0 : rows.getCell(nextRow - 1, cell)) + differences[cell];
            }
            rows.replaceRows(nextRow, nextRow, cells);
        }
        for (int row = hasRow ? nextRow - 1 : nextRow + 1; row < rows.getRowCount(); row++) {
            for (int cell = 1; cell < cellCount; cell++) {
                if (differences[cell] != 0) {
                    rows.setCell(row, cell, rows.getCell(row, cell) + differences[cell]);
                }
            }
        }
        return true;
    }

    @Override
    void computeResult(Rows rows, int firstRow, RecordColumn column, long[] results) {
        long sum = sumRows(rows, firstRow, rows.getRowCount() - 1, column.cell);
        results[column.resultIndex] = sum;
        results[column.resultIndex + 1] = sum >> 63;
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        long sum = sumRows(rows, row, row, column.cell);
        snapshot.writeVarLong(getEntryTime(rows, row)).writeSignedVarLong(sum);
        if (column.kind != RecordColumn.ValueKind.COUNT) {
            snapshot.writeSignedVarLong(sum >> 63);
        }
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long time = snapshot.readVarLong();
        column.low = snapshot.readSignedVarLong();
        column.high = column.kind == RecordColumn.ValueKind.COUNT ? column.low >> 63 : snapshot.readSignedVarLong();
        return time;
    }

    private static long sumRows(Rows rows, int firstRow, int lastRow, int cell) {
        return rows.getCell(lastRow, cell) - (firstRow == 0 ? 0 : rows.getCell(firstRow - 1, cell));
    }
}
