package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.ExtremumTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The entries of one {@link ExtremumTable}: a row is (bucket, value), and is more extreme than every later one. */
public final class ExtremumSection extends Section {
    private static final int MAX_ROW_COUNT = 256;
    private static final int VALUE_CELL = 1;

    private final boolean isMaximum;

    public ExtremumSection(int id, TimeWindow window, boolean isMaximum) {
        super(id, window, getBucketUnitMillis(window), 1, MAX_ROW_COUNT);
        this.isMaximum = isMaximum;
    }

    /** An event that the last row dominates changes nothing. */
    @Override
    int addEvent(RecordUpdate update, long address, long time, long[] values, long valueIndexes) {
        long rowTime = computeRowTime(time);
        RowView rows = new RowView(this, address);
        int lastRow = rows.getRowCount() - 1;
        return lastRow >= 0
                        && rows.getTime(lastRow) >= rowTime
                        && dominates(rows.getCell(lastRow, VALUE_CELL), values[(int) valueIndexes])
                ? rows.computeLength()
                : update.addStagedEvent(this, address, valueIndexes);
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        long value = operands[2 * VALUE_CELL];
        int row = rows.findUniqueRowAfter(rowTime - 1);
        if (row < rows.getRowCount() && dominates(rows.getCell(row, VALUE_CELL), value)) {
            return true;
        }
        int endRow = row < rows.getRowCount() && rows.getTime(row) == rowTime ? row + 1 : row;
        while (row > 0 && dominates(value, rows.getCell(row - 1, VALUE_CELL))) {
            row--;
        }
        cells[RowView.TIME_CELL] = rowTime;
        cells[VALUE_CELL] = value;
        rows.replaceRows(row, endRow, cells);
        return true;
    }

    @Override
    int loadResults(long address, long asOf, long[] results) {
        long[] reads = prepareReads(asOf);
        RowView rows = new RowView(this, address);
        int row = isDropped() ? rows.getRowCount() : rows.findRowAfter(reads[0]);
        if (row < rows.getRowCount()) {
            results[decodeResultIndex(reads[1])] = rows.getCell(row, VALUE_CELL);
            results[decodeResultIndex(reads[1]) + 1] = 1;
        }
        return rows.computeLength();
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        snapshot.writeVarLong(getEntryTime(rows, row)).writeSignedVarLong(rows.getCell(row, VALUE_CELL));
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long time = snapshot.readVarLong();
        stageNumber(VALUE_CELL, snapshot.readSignedVarLong(), 0);
        return time;
    }

    private boolean dominates(long value, long other) {
        return isMaximum ? value >= other : value <= other;
    }
}
