package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.EntryCursor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/** The entries of a column in the open {@link Rows} of its section. */
final class RowCursor implements EntryCursor {
    /** Finding the rows of each column takes as long as reading them. */
    private static final int ENTRY_COST = 4;

    private final Rows rows;
    private final RecordColumn column;
    private int row;

    RowCursor(Rows rows, RecordColumn column) {
        this.rows = rows;
        this.column = column;
    }

    @Override
    public int getEntryCost() {
        return ENTRY_COST;
    }

    @Override
    public boolean trySeekEntry(long[] sortKey) {
        long[] rowKey = sortKey.clone();
        for (row = rows.findRowAfter(column.section().toRowTime(sortKey[0] - 1)); row < rows.getRowCount(); row++) {
            copySortKey(rowKey);
            if (Arrays.compare(rowKey, sortKey) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean tryAdvance() {
        return ++row < rows.getRowCount();
    }

    @Override
    public void seekLastEntry() {
        row = rows.getRowCount() - 1;
    }

    @Override
    public void copySortKey(long[] sortKey) {
        column.section().copySortKey(rows, row, sortKey);
    }

    @Override
    public void writeSignificantEntry(ByteWriter writer) {
        if (column.section().affectsResults(rows, row, column)) {
            column.section().writeEntry(rows, row, column, writer);
        }
    }

    @Override
    public void close() {}
}
