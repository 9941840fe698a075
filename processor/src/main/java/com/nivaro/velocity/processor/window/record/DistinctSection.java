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
    private final TextWords textWords;

    public DistinctSection(int id, TimeWindow window, int cap, boolean isText, TextWords textWords) {
        super(id, window, getBucketUnitMillis(window), 2, MAX_ROW_COUNT);
        this.cap = cap;
        this.isText = isText;
        this.textWords = textWords;
    }

    @Override
    void copySortKey(Rows rows, int row, long[] sortKey) {
        super.copySortKey(rows, row, sortKey);
        sortKey[1] = rows.getCell(row, FIRST_WORD_CELL);
        sortKey[2] = rows.getCell(row, SECOND_WORD_CELL);
    }

    @Override
    SectionLayout describeLayout() {
        return new SectionLayout(id, SectionLayout.Kind.DISTINCT, cellCount, baseBytes, false);
    }

    /** Loads one of {@link EventOperands#values}, and returns its row, or -1. */
    int findValue(byte[] texts, long value, long firstRow, int rowCount, long widths) {
        if (isText) {
            loadText(texts, EventOperands.getOffset(value), EventOperands.getLength(value));
        } else {
            loadWords(value, 0);
        }
        return RowFormat.findPair(firstRow, rowCount, widths, cells[FIRST_WORD_CELL], cells[SECOND_WORD_CELL]);
    }

    /** Adds the value of {@link #findValue}, which has no row but the earlier {@code foundRow}, or returns false if the rows are full. */
    boolean tryInsertValue(Rows rows, long rowTime, int foundRow, long logTime) {
        if (!hasRoom(rows)) {
            return false;
        }
        int rowCount = rows.getRowCount();
        if (tryExpireRowsBefore(rows, rowTime, logTime)) {
            insertCells(rows, rowTime, Math.max(-1, foundRow - (rowCount - rows.getRowCount())));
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
        int row = rows.findPair(cells[FIRST_WORD_CELL], cells[SECOND_WORD_CELL]);
        if (row < 0 || rows.getTime(row) < rowTime) {
            insertCells(rows, rowTime, row);
        }
        return true;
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

    /** {@code removedRow} is the earlier one of the value, or -1. */
    private void insertCells(Rows rows, long rowTime, int removedRow) {
        cells[RowFormat.TIME_CELL] = rowTime;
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
        if (time != cells[RowFormat.TIME_CELL]) {
            return cells[RowFormat.TIME_CELL] < time;
        }
        long word = rows.getCell(row, FIRST_WORD_CELL);
        return word != cells[FIRST_WORD_CELL]
                ? cells[FIRST_WORD_CELL] < word
                : cells[SECOND_WORD_CELL] < rows.getCell(row, SECOND_WORD_CELL);
    }
}
