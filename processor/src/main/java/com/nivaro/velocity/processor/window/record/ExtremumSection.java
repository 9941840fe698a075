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

    static boolean dominates(long value, long other, boolean isMaximum) {
        return isMaximum ? value >= other : value <= other;
    }

    @Override
    SectionLayout describeLayout() {
        return new SectionLayout(
                id, isMaximum ? SectionLayout.Kind.MAXIMUM : SectionLayout.Kind.MINIMUM, cellCount, baseBytes, false);
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        long value = operands[2 * VALUE_CELL];
        int row = rows.findUniqueRowAfter(rowTime - 1);
        if (row < rows.getRowCount() && dominates(rows.getCell(row, VALUE_CELL), value, isMaximum)) {
            return true;
        }
        int endRow = row < rows.getRowCount() && rows.getTime(row) == rowTime ? row + 1 : row;
        while (row > 0 && dominates(value, rows.getCell(row - 1, VALUE_CELL), isMaximum)) {
            row--;
        }
        cells[RowFormat.TIME_CELL] = rowTime;
        cells[VALUE_CELL] = value;
        rows.replaceRows(row, endRow, cells);
        return true;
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
}
