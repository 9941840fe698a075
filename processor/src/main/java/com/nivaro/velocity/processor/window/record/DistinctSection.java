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
    boolean tryAddEvent(Rows rows, long time, EventOperands event, long valueIndexes, long logTime) {
        if (!hasRoom(rows)) {
            return false;
        }
        long rowTime = computeRowTime(time);
        if ((rows.getRowCount() > 0 && rowTime == rows.getLatestTime())
                || tryExpireRowsBefore(rows, rowTime, logTime)) {
            long value = event.values[(int) valueIndexes];
            if (isText) {
                loadText(event.texts, EventOperands.getOffset(value), EventOperands.getLength(value));
            } else {
                loadWords(value, 0);
            }
            mergeCells(rows, rowTime);
        }
        return true;
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        long low = operands[2 * FIRST_WORD_CELL];
        long high = operands[2 * FIRST_WORD_CELL + 1];
        if (isText && !isSnapshot) {
            loadText(textArray, (int) low, (int) high);
        } else {
            loadWords(low, isSnapshot ? high : 0);
        }
        mergeCells(rows, rowTime);
        return true;
    }

    @Override
    void computeResult(Rows rows, int firstRow, int cell, long[] results, int resultIndex) {
        results[resultIndex] = (long) rows.getRowCount() - firstRow;
    }

    @Override
    void loadResults(Rows rows, long asOf, long[] results) {
        computeResult(rows, rows.findRowAfter(prepareReads(asOf)[0]), FIRST_WORD_CELL, results, getResultIndex(0));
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

    private void mergeCells(Rows rows, long rowTime) {
        int removedRow = rows.getRowCount();
        do {
            removedRow = rows.findRowBefore(removedRow, FIRST_WORD_CELL, cells[FIRST_WORD_CELL]);
        } while (removedRow >= 0 && rows.getCell(removedRow, SECOND_WORD_CELL) != cells[SECOND_WORD_CELL]);
        if (removedRow < 0 || rows.getTime(removedRow) < rowTime) {
            insertCells(rows, rowTime, removedRow);
        }
    }

    /** {@code removedRow} is the earlier one of the value, or -1. */
    private void insertCells(Rows rows, long rowTime, int removedRow) {
        cells[Rows.TIME_CELL] = rowTime;
        int row = rows.getRowCount();
        while (row > 0 && precedesRow(rows, row - 1)) {
            row--;
        }
        if (removedRow < 0 && rows.getRowCount() <= cap) {
            rows.replaceRows(row, row, cells);
        } else if (row > 0) {
            rows.moveRow(Math.max(removedRow, 0), row - 1, cells);
        }
    }

    private void loadText(byte[] array, int offset, int length) {
        textWords.encodeText(array, offset, length, cells, FIRST_WORD_CELL);
    }

    private void loadWords(long firstWord, long secondWord) {
        cells[FIRST_WORD_CELL] = firstWord;
        cells[SECOND_WORD_CELL] = secondWord;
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
