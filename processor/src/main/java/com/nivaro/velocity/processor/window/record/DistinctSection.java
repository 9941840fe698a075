package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.DistinctTable;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The entries of one {@link DistinctTable}: a row is (latest bucket of a value, two words of the value), sorted by all three. */
public final class DistinctSection extends Section {
    /** An event scans the rows for its value. */
    private static final int MAX_ROW_COUNT = 64;

    private static final int FIRST_WORD_CELL = 1;
    private static final int SECOND_WORD_CELL = 2;

    private final int cap;
    private final boolean isText;
    private final TextWords textWords = new TextWords();

    public DistinctSection(int id, TimeWindow window, int cap, boolean isText) {
        super(id, window, getBucketUnitMillis(window), 2, MAX_ROW_COUNT);
        this.cap = cap;
        this.isText = isText;
    }

    @Override
    void copySortKey(Rows rows, int row, long[] sortKey) {
        super.copySortKey(rows, row, sortKey);
        sortKey[1] = rows.getCell(row, FIRST_WORD_CELL);
        sortKey[2] = rows.getCell(row, SECOND_WORD_CELL);
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        loadCells(rowTime, isSnapshot);
        int removedRow = rows.getRowCount();
        do {
            removedRow = rows.findRowBefore(removedRow, FIRST_WORD_CELL, cells[FIRST_WORD_CELL]);
        } while (removedRow >= 0 && rows.getCell(removedRow, SECOND_WORD_CELL) != cells[SECOND_WORD_CELL]);
        if (removedRow >= 0 && rows.getTime(removedRow) >= rowTime) {
            return true;
        }
        int row = rows.getRowCount();
        while (row > 0 && precedesRow(rows, row - 1)) {
            row--;
        }
        if (removedRow < 0 && rows.getRowCount() <= cap) {
            rows.replaceRows(row, row, cells);
        } else if (row > 0) {
            rows.moveRow(Math.max(removedRow, 0), row - 1, cells);
        }
        return true;
    }

    @Override
    void computeResult(Rows rows, int firstRow, int columnIndex, long[] results) {
        results[resultIndexes[columnIndex]] = (long) rows.getRowCount() - firstRow;
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        snapshot.writeVarLong(getEntryTime(rows, row))
                .writeSignedVarLong(rows.getCell(row, FIRST_WORD_CELL))
                .writeSignedVarLong(rows.getCell(row, SECOND_WORD_CELL));
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long time = snapshot.readVarLong();
        stageNumber(FIRST_WORD_CELL, snapshot.readSignedVarLong(), snapshot.readSignedVarLong());
        return time;
    }

    private void loadCells(long rowTime, boolean isSnapshot) {
        long low = operands[2 * FIRST_WORD_CELL];
        long high = operands[2 * FIRST_WORD_CELL + 1];
        cells[Rows.TIME_CELL] = rowTime;
        if (isText && !isSnapshot) {
            textWords.encodeText(textArray, (int) low, (int) high, cells, FIRST_WORD_CELL);
        } else {
            cells[FIRST_WORD_CELL] = low;
            cells[SECOND_WORD_CELL] = isSnapshot ? high : 0;
        }
    }

    private boolean precedesRow(Rows rows, int row) {
        long time = rows.getTime(row);
        if (time != cells[Rows.TIME_CELL]) {
            return cells[Rows.TIME_CELL] < time;
        }
        long word = rows.getCell(row, FIRST_WORD_CELL);
        return word != cells[FIRST_WORD_CELL]
                ? cells[FIRST_WORD_CELL] < word
                : cells[SECOND_WORD_CELL] < rows.getCell(row, SECOND_WORD_CELL);
    }
}
