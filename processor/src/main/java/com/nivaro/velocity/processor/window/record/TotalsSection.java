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
    int addEvent(RecordUpdate update, long address, long time, long[] values, long valueIndexes) {
        long rowTime = computeRowTime(time);
        RowView rows = new RowView(this, address);
        int lastRow = rows.getRowCount() - 1;
        if (lastRow < 0 || rows.getTime(lastRow) != rowTime) {
            return appendEvent(update, address, rowTime, values, valueIndexes);
        }
        long remaining = rows.addToFittingCells(lastRow, values, valueIndexes);
        return remaining == 0 ? rows.computeLength() : update.addStagedEvent(this, address, remaining);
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
            cells[RowView.TIME_CELL] = rowTime;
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

    /** Columns of one window are adjacent, and share the search for its first row. */
    @Override
    int loadResults(long address, long asOf, long[] results) {
        long[] reads = prepareReads(asOf);
        RowView rows = new RowView(this, address);
        int lastRow = rows.getRowCount() - 1;
        long cutoff = Long.MIN_VALUE;
        int excludedRow = -1;
        for (int index = 1; index < reads.length; index += 2) {
            if (reads[index - 1] != cutoff) {
                cutoff = reads[index - 1];
                excludedRow = rows.findUniqueRowAfter(cutoff) - 1;
            }
            long target = reads[index];
            long sum = rows.subtractCells(lastRow, excludedRow, (int) target);
            results[decodeResultIndex(target) + 1] = sum >> 63;
            results[decodeResultIndex(target)] = sum;
        }
        return rows.computeLength();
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

    /** Like {@link #addEvent}, for an event that is not in the bucket of the last row. */
    private int appendEvent(RecordUpdate update, long address, long rowTime, long[] values, long valueIndexes) {
        long cutoff = getRetentionCutoff(update.getLogTime());
        RowView rows = new RowView(this, address);
        if (rowTime <= cutoff || areAllZero(values, valueIndexes)) {
            return rows.computeLength();
        }
        int rowCount = rows.getRowCount();
        if (rowCount == 0
                || rowCount >= MAX_ROW_COUNT
                || rowTime < rows.getTime(rowCount - 1)
                || rows.isExpiryDue(cutoff)
                || !rows.fitsTime(rowTime)
                || update.getRecordLength() + rows.rowBytes > MAX_UNSPILLED_RECORD_BYTES) {
            return update.addStagedEvent(this, address, valueIndexes);
        }
        long nextAddress = update.growSection(this, address, rows.computeLength(), rows.rowBytes);
        rows.repeatLastRow(nextAddress, rowTime);
        long remaining = rows.addToFittingCells(rowCount, values, valueIndexes);
        return remaining == 0 ? rows.computeLength() : update.addStagedEvent(this, nextAddress, remaining);
    }

    private static boolean areAllZero(long[] values, long valueIndexes) {
        while (valueIndexes != 0 && values[(int) valueIndexes & EventOperands.INDEX_MASK] == 0) {
            valueIndexes >>>= EventOperands.INDEX_BITS;
        }
        return valueIndexes == 0;
    }

    private static long sumRows(Rows rows, int firstRow, int lastRow, int cell) {
        return rows.subtractCells(lastRow, firstRow - 1, cell);
    }
}
