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

    @Override
    int countCells(RecordColumn column) {
        return countCells(column.kind());
    }

    /** Handles an event that is not before the latest row, unless it begins a bucket of {@code first}. */
    @Override
    boolean tryAddEvent(Rows rows, long time, EventOperands event, long valueIndexes, long logTime) {
        if (rows.getRowCount() == 0 || time < rows.getLatestTime()) {
            return false;
        }
        if (!isLast) {
            return window.getBucketStart(time) <= rows.getLatestTime();
        }
        if (!hasRoom(rows)) {
            return false;
        }
        for (int cell = 1; valueIndexes != 0; cell++, valueIndexes >>>= EventOperands.INDEX_BITS) {
            int index = (int) valueIndexes & EventOperands.INDEX_MASK;
            long value = event.values[index];
            if ((textCells & 1 << cell) != 0) {
                if (!tryLoadText(cell, event.texts, EventOperands.getOffset(value), EventOperands.getLength(value))) {
                    return false;
                }
            } else if (index != EventOperands.ZERO_INDEX) {
                loadNumber(cell, value, time);
            }
        }
        replaceRows(rows, 0, 1, time);
        return true;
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
        replaceRows(rows, row, hasRow ? row + 1 : row, time);
        return true;
    }

    @Override
    void computeResult(Rows rows, int firstRow, int cell, long[] results, int resultIndex) {
        results[resultIndex + 1] = 1;
        if ((textCells & 1 << cell) == 0) {
            results[resultIndex] = getNumber(rows, firstRow, cell);
            return;
        }
        int index = 0;
        while (columns[index].cell() != cell) {
            index++;
        }
        ByteWriter text = ((FirstLastTable) columns[index].table()).getResultText();
        text.clear();
        writeText(rows, firstRow, cell, text);
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        snapshot.writeVarLong(rows.getTime(row) | (isBackfilled(rows, row) ? FirstLastTable.BACKFILLED_TIME_BIT : 0));
        if (column.kind() == ValueKind.TEXT) {
            writeText(rows, row, column.cell(), snapshot);
        } else {
            snapshot.writeSignedVarLong(getNumber(rows, row, column.cell()));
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

    private void replaceRows(Rows rows, int fromRow, int toRow, long time) {
        cells[Rows.TIME_CELL] = time;
        if (acceptsBackfill) {
            cells[cellCount - 1] = isBackfilled ? 1 : 0;
        }
        rows.replaceRows(fromRow, toRow, cells);
    }

    private boolean tryLoadStagedCells(RecordColumn column, long time) {
        long low = operands[2 * column.cell()];
        if (column.kind() == ValueKind.TEXT) {
            return tryLoadText(column.cell(), textArray, (int) low, (int) operands[2 * column.cell() + 1]);
        }
        loadNumber(column.cell(), low, time);
        return true;
    }

    private void loadNumber(int cell, long number, long time) {
        cells[cell] = number - ((timeCells & 1 << cell) == 0 ? 0 : time);
    }

    private boolean tryLoadText(int cell, byte[] array, int offset, int length) {
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            int start = word * Long.BYTES;
            cells[cell + word] = Words.readWord(array, offset + start, length - start);
        }
        return length <= TEXT_CELL_COUNT * Long.BYTES;
    }

    private long getNumber(Rows rows, int row, int cell) {
        return rows.getCell(row, cell) + ((timeCells & 1 << cell) == 0 ? 0 : rows.getTime(row));
    }

    private void writeText(Rows rows, int row, int cell, ByteWriter writer) {
        int start = writer.getSize();
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            writer.writeLong(rows.getCell(row, cell + word));
        }
        PackedText.skip(textReader.wrap(writer.getArray(), start, TEXT_CELL_COUNT * Long.BYTES));
        writer.truncate(textReader.getOffset());
    }
}
