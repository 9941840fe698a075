package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.SumTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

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

    public TotalsSection(int id, TimeWindow window, int valueCellCount) {
        super(id, window, getBucketUnitMillis(window), valueCellCount, MAX_ROW_COUNT);
        differences = new long[cellCount];
    }

    @Override
    boolean affectsResults(Rows rows, int row, RecordColumn column) {
        return sumRows(rows, row, row, column.cell()) != 0;
    }

    @Override
    SectionLayout describeLayout() {
        return new SectionLayout(id, SectionLayout.Kind.TOTALS, cellCount, baseBytes, false);
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        int nextRow = rows.findUniqueRowAfter(rowTime);
        boolean hasRow = nextRow > 0 && rows.getTime(nextRow - 1) == rowTime;
        int changedCells = 0;
        for (int remaining = stagedCells; remaining != 0; remaining &= remaining - 1) {
            int cell = Integer.numberOfTrailingZeros(remaining);
            long low = operands[2 * cell];
            if (low >> MAX_OPERAND_BITS != low >> 63 || low >> 63 != operands[2 * cell + 1]) {
                return false;
            }
            differences[cell] = isSnapshot && hasRow ? low - sumRows(rows, nextRow - 1, nextRow - 1, cell) : low;
            changedCells |= differences[cell] == 0 ? 0 : 1 << cell;
        }
        if (changedCells == 0 || rows.hasFullCell()) {
            return changedCells == 0;
        }
        if (!hasRow) {
            cells[RowFormat.TIME_CELL] = rowTime;
            for (int cell = 1; cell < cellCount; cell++) {
                cells[cell] = (nextRow == 0 ? 0 : rows.getCell(nextRow - 1, cell))
                        + (differences[cell] & -(changedCells >> cell & 1));
            }
            rows.replaceRows(nextRow, nextRow, cells);
        }
        for (int row = hasRow ? nextRow - 1 : nextRow + 1; row < rows.getRowCount(); row++) {
            for (int remaining = changedCells; remaining != 0; remaining &= remaining - 1) {
                int cell = Integer.numberOfTrailingZeros(remaining);
                rows.addToCell(row, cell, differences[cell]);
            }
        }
        return true;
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

    private static long sumRows(Rows rows, int firstRow, int lastRow, int cell) {
        return rows.getCell(lastRow, cell) - (firstRow == 0 ? 0 : rows.getCell(firstRow - 1, cell));
    }
}
