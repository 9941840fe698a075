package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.record.RecordColumn.ValueKind;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The entries of {@link FirstLastTable}s that select the same events. A row has the time of its event and the value of each
 * column. If the section accepts a backfill, the last cell is 1 for a backfilled event.
 */
public final class FirstLastSection extends Section {
    private static final int MAX_ROW_COUNT = 256;

    /** A longer text spills the section. */
    private static final int TEXT_CELL_COUNT = 4;

    private final boolean isLast;
    private final boolean acceptsBackfill;
    private final ByteReader textReader = new ByteReader();

    public FirstLastSection(int id, TimeWindow window, boolean isLast, boolean acceptsBackfill, int valueCellCount) {
        super(id, window, 1, valueCellCount + (acceptsBackfill ? 1 : 0), MAX_ROW_COUNT);
        this.isLast = isLast;
        this.acceptsBackfill = acceptsBackfill;
    }

    public static int countCells(ValueKind kind) {
        return kind == ValueKind.TEXT ? TEXT_CELL_COUNT : 1;
    }

    /** Replaces the text that starts at {@code cell}, or returns false without a change if a cell is too narrow. */
    static boolean tryWriteText(long rowAddress, long widths, int cell, byte[] array, int offset, int length) {
        boolean fits = length <= TEXT_CELL_COUNT * Long.BYTES;
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            fits &= RowFormat.fitsCell(widths, cell + word, readTextWord(array, offset, length, word));
        }
        for (int word = 0; word < TEXT_CELL_COUNT && fits; word++) {
            RowFormat.writeCell(rowAddress, widths, cell + word, readTextWord(array, offset, length, word));
        }
        return fits;
    }

    /** Writes the text that starts at {@code cell}. */
    void writeText(long rowAddress, long widths, int cell, ByteWriter writer) {
        int start = writer.getSize();
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            writer.writeLong(RowFormat.readCell(rowAddress, widths, cell + word));
        }
        PackedText.skip(textReader.wrap(writer.getArray(), start, TEXT_CELL_COUNT * Long.BYTES));
        writer.truncate(textReader.getOffset());
    }

    @Override
    int countCells(RecordColumn column) {
        return countCells(column.kind());
    }

    @Override
    SectionLayout describeLayout() {
        return new SectionLayout(
                id, isLast ? SectionLayout.Kind.LAST : SectionLayout.Kind.FIRST, cellCount, baseBytes, acceptsBackfill);
    }

    @Override
    boolean tryMergeRow(Rows rows, long time, boolean isSnapshot) {
        long bucketStart = isLast ? 0 : window.getBucketStart(time);
        int row = isLast ? 0 : rows.findUniqueRowAfter(bucketStart - 1);
        boolean hasRow =
                row < rows.getRowCount() && (isLast || window.getBucketStart(rows.getTime(row)) == bucketStart);

        if (hasRow) {
            long storedTime = rows.getTime(row);
            boolean followsStored = !(acceptsBackfill && isBackfilled) || isBackfilled(rows, row);
            if (time == storedTime ? isLast != followsStored && !isSnapshot : isLast != (time > storedTime)) {
                return true;
            }
        }
        if (isSnapshot) {
            // The snapshots of the other columns replace their cells, if these are of another event.
            for (int cell = 1; cell < cellCount; cell++) {
                cells[cell] = hasRow ? rows.getCell(row, cell) : 0;
            }
        }
        for (RecordColumn column : columns) {
            if ((stagedCells & 1 << column.cell()) != 0 && !tryLoadStagedCells(column, time)) {
                return false;
            }
        }
        cells[RowFormat.TIME_CELL] = time;
        if (acceptsBackfill) {
            cells[cellCount - 1] = isBackfilled ? 1 : 0;
        }
        rows.replaceRows(row, hasRow ? row + 1 : row, cells);
        return true;
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        snapshot.writeVarLong(rows.getTime(row) | (isBackfilled(rows, row) ? FirstLastTable.BACKFILLED_TIME_BIT : 0));
        if (column.kind() == ValueKind.TEXT) {
            writeText(rows.getRowAddress(row), rows.getWidths(), column.cell(), snapshot);
        } else {
            snapshot.writeSignedVarLong(getNumber(rows, row, column));
        }
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long encodedTime = snapshot.readVarLong();
        isBackfilled = acceptsBackfill && (encodedTime & FirstLastTable.BACKFILLED_TIME_BIT) != 0;
        if (column.kind() == ValueKind.TEXT) {
            int offset = snapshot.getOffset();
            PackedText.validate(snapshot);
            stageText(column.cell(), snapshot.getArray(), offset, snapshot.getOffset() - offset);
        } else {
            stageNumber(column.cell(), snapshot.readSignedVarLong(), 0);
        }
        return isBackfilled ? encodedTime & ~FirstLastTable.BACKFILLED_TIME_BIT : encodedTime;
    }

    private boolean isBackfilled(Rows rows, int row) {
        return acceptsBackfill && rows.getCell(row, cellCount - 1) != 0;
    }

    private boolean tryLoadStagedCells(RecordColumn column, long time) {
        long low = operands[2 * column.cell()];
        if (column.kind() != ValueKind.TEXT) {
            cells[column.cell()] = low - (column.kind() == ValueKind.TIME ? time : 0);
            return true;
        }
        int length = (int) operands[2 * column.cell() + 1];
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            cells[column.cell() + word] = readTextWord(textArray, (int) low, length, word);
        }
        return length <= TEXT_CELL_COUNT * Long.BYTES;
    }

    private static long getNumber(Rows rows, int row, RecordColumn column) {
        return rows.getCell(row, column.cell()) + (column.kind() == ValueKind.TIME ? rows.getTime(row) : 0);
    }

    private static long readTextWord(byte[] array, int offset, int length, int word) {
        return Words.readWord(array, offset + word * Long.BYTES, length - word * Long.BYTES);
    }
}
